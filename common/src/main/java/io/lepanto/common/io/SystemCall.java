package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The Linux system calls that the JDK does not expose. Each is an optimization that its caller can
 * do without, so on another platform it fails like any call that the kernel refuses.
 */
enum SystemCall {
  CACHESTAT(451, 451),
  CLOSE(3, 57),
  FADVISE64(221, 223),
  IO_GETEVENTS(208, 4),
  IO_SETUP(206, 0),
  IO_SUBMIT(209, 2),
  MADVISE(28, 233),
  OPENAT(257, 56),
  PREADV2(327, 286),
  SCHED_GETATTR(315, 275),
  SCHED_SETATTR(314, 274);

  static final int FAILED = -1;

  private static final String PLATFORM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");
  private static final boolean IS_ARM = PLATFORM.equals("Linux aarch64");
  private static final boolean IS_SUPPORTED = IS_ARM || PLATFORM.equals("Linux amd64");

  static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;

  private static final int O_CLOEXEC = 0x80000;
  private static final int AT_FDCWD = -100;
  private static final MethodHandle SYSCALL = linkSyscall();

  private final int x86Number;
  private final int armNumber;

  SystemCall(int x86Number, int armNumber) {
    this.x86Number = x86Number;
    this.armNumber = armNumber;
  }

  /** Returns a descriptor, which is read-only unless {@code flags} say otherwise, or fails. */
  static int openFile(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      return (int) OPENAT.invoke(AT_FDCWD, name, flags | O_CLOEXEC);
    }
  }

  static void closeFile(int descriptor) {
    if (descriptor != FAILED) {
      CLOSE.invoke(descriptor, 0, 0);
    }
  }

  /** Returns the call's result, or {@link #FAILED}. Further arguments are zero. */
  long invoke(long first, long second, long third) {
    return invoke(first, second, third, 0, 0, 0);
  }

  long invoke(long first, long second, long third, long fourth, long fifth, long sixth) {
    if (!IS_SUPPORTED) {
      return FAILED;
    }
    long number = IS_ARM ? armNumber : x86Number;
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not make a system call: name=" + this, failure);
    }
  }

  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
