package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Keeps a process off the one CPU that handles most of the machine's device interrupts, as it does
 * for a disk with a single queue. Linux may count that work as the interrupted thread's own, and
 * then leaves a saturated event loop there while other CPUs are idle. See
 * journal/failover-latency.md.
 */
public final class InterruptAvoidance {
  private static final Path INTERRUPTS_FILE = Path.of("/proc/interrupts");

  /** With fewer, queries would lose too large a share of the machine. */
  private static final int MIN_CPU_COUNT = 16;

  /** The size of {@code cpu_set_t}, in longs. */
  private static final int MASK_LONG_COUNT = 16;

  private InterruptAvoidance() {}

  /** Returns the CPU that this process's present and future threads now avoid, if there is one. */
  public static OptionalInt avoidInterruptCpu() {
    OptionalInt cpuId;
    try {
      cpuId = findInterruptCpu(Files.readAllLines(INTERRUPTS_FILE, ISO_8859_1));
    } catch (IOException _) {
      return OptionalInt.empty();
    }
    if (cpuId.isEmpty()) {
      return cpuId;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_LONG_COUNT);
      // A failed call leaves the mask empty.
      invokeFunction(linkFunction("sched_getaffinity"), 0, mask);
      BitSet cpuIds = BitSet.valueOf(mask.toArray(JAVA_LONG));
      if (cpuIds.cardinality() < MIN_CPU_COUNT || !cpuIds.get(cpuId.getAsInt())) {
        return OptionalInt.empty();
      }
      cpuIds.clear(cpuId.getAsInt());
      mask.copyFrom(MemorySegment.ofArray(Arrays.copyOf(cpuIds.toLongArray(), MASK_LONG_COUNT)));
      MethodHandle setAffinity = linkFunction("sched_setaffinity");
      ThreadPriority.listThreadIds("").forEach(id -> invokeFunction(setAffinity, id, mask));
    }
    return cpuId;
  }

  /** Returns the CPU with over half of the numbered interrupts in {@code /proc/interrupts}. */
  static OptionalInt findInterruptCpu(List<String> lines) {
    String[] cpuNames = lines.isEmpty() ? new String[0] : lines.getFirst().strip().split(" +", -1);
    long[] counts = new long[cpuNames.length];
    for (String line : lines) {
      String[] fields = line.strip().split(" +", -1);
      if (fields[0].matches("\\d+:") && fields.length > counts.length) {
        Arrays.setAll(counts, column -> counts[column] + Long.parseLong(fields[column + 1]));
      }
    }
    long totalCount = Arrays.stream(counts).sum();
    return IntStream.range(0, counts.length)
        .filter(column -> 2 * counts[column] > totalCount)
        .map(column -> Integer.parseInt(cpuNames[column].substring("CPU".length())))
        .findFirst();
  }

  private static void invokeFunction(MethodHandle function, int threadId, MemorySegment mask) {
    try {
      function.invokeExact(threadId, mask.byteSize(), mask);
    } catch (Throwable failure) {
      throw new IllegalStateException(
          "could not access an affinity: threadId=" + threadId, failure);
    }
  }

  /** The result is dropped, because an affinity is only a hint. */
  @SuppressWarnings("restricted") // Nodes and commands run with --enable-native-access.
  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
