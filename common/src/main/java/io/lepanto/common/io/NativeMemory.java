package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;

/** Memory outside the heap, in huge pages, that takes no physical memory until it is used. */
public final class NativeMemory {
  public static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  private NativeMemory() {}

  /**
   * Returns memory with any content, which is freed once it is unreachable. A huge page or more is
   * aligned to one.
   */
  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  public static MemorySegment allocateMemory(long byteCount) {
    if (byteCount < HUGE_PAGE_BYTES) {
      return Arena.ofAuto().allocate(byteCount);
    }
    long alignedBytes = Math.ceilDiv(byteCount, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    // An arena would fill it with zeros, and so touch every page.
    MemorySegment memory =
        (MemorySegment)
            callFunction(
                "aligned_alloc",
                FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG),
                (long) HUGE_PAGE_BYTES,
                alignedBytes);
    if (memory.address() == 0) {
      throw new OutOfMemoryError("could not allocate native memory: byteCount=" + byteCount);
    }
    SystemCall.MADVISE.invoke(memory.address(), byteCount, MADV_HUGEPAGE);
    return memory.reinterpret(
        byteCount,
        Arena.ofAuto(),
        address -> callFunction("free", FunctionDescriptor.ofVoid(ADDRESS), address));
  }

  /** Backs a part of such memory with physical pages. Other threads may be using it. */
  public static void populatePages(MemorySegment memory) {
    try {
      SystemCall.MADVISE.invoke(memory.address(), memory.byteSize(), MADV_POPULATE_WRITE);
    } finally {
      Reference.reachabilityFence(memory);
    }
  }

  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  private static Object callFunction(
      String name, FunctionDescriptor signature, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
          .invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call a C function: name=" + name, failure);
    }
  }
}
