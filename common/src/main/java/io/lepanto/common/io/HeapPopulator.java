package io.lepanto.common.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Backs the JVM's heap with physical pages in the background, where {@code -XX:+AlwaysPreTouch}
 * would delay the start. In a virtual machine a gibibyte can take 4 s, which must not fall into the
 * collector's pauses. See journal/garbage-collector.md.
 */
public final class HeapPopulator {
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

  private HeapPopulator() {}

  /**
   * Starts a thread that uses at most half of a core, and ends with the last page. It has no effect
   * before Linux 5.14.
   */
  public static void startThread(MemorySegment heap) {
    Thread.ofPlatform().daemon().name("heap-populator").start(() -> populateHeap(heap));
  }

  /** Returns the heap's addresses, unless another mapping could be mistaken for them. */
  public static Optional<MemorySegment> findHeap() {
    try {
      return findMapping(
          Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1),
          Runtime.getRuntime().maxMemory());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the only anonymous, writable mapping that has at least {@code minBytes}. */
  @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
  static Optional<MemorySegment> findMapping(List<String> mapsLines, long minBytes) {
    List<MemorySegment> mappings =
        mapsLines.stream()
            .map(ANONYMOUS_MAPPING::matcher)
            .filter(Matcher::matches)
            .map(
                match -> {
                  long start = Long.parseLong(match.group(1), 16);
                  return MemorySegment.ofAddress(start)
                      .reinterpret(Long.parseLong(match.group(2), 16) - start);
                })
            .filter(mapping -> mapping.byteSize() >= minBytes)
            .toList();
    return mappings.size() == 1 ? Optional.of(mappings.getFirst()) : Optional.empty();
  }

  /** G1 takes old regions from the low end and young ones from the high end, so those go first. */
  private static void populateHeap(MemorySegment heap) {
    ThreadPriority.AUXILIARY.applyToCurrentThread();
    int pageBytes = NativeMemory.HUGE_PAGE_BYTES;
    long pageCount = heap.byteSize() / pageBytes;
    for (long step = 0; step < pageCount; step++) {
      long pageIndex = step % 2 == 0 ? step / 2 : pageCount - 1 - step / 2;
      long startNanos = System.nanoTime();
      NativeMemory.populatePages(heap.asSlice(pageIndex * pageBytes, pageBytes));
      LockSupport.parkNanos(System.nanoTime() - startNanos);
    }
  }
}
