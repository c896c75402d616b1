package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPopulatorTest {
  private static final List<String> MAPS_LINES =
      List.of(
          "80000000-100000000 rw-p 00000000 00:00 0 ",
          "7f0000000000-7f0100000000 ---p 00000000 00:00 0 ",
          "7f0100000000-7f0200000000 rw-p 00000000 fe:01 1234    /data/file",
          "7f0200000000-7f0204000000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

  @Test
  void findsTheOnlyLargeAnonymousMapping() {
    MemorySegment heap = HeapPopulator.findMapping(MAPS_LINES, 2L << 30).orElseThrow();

    assertThat(heap.address()).isEqualTo(0x8000_0000L);
    assertThat(heap.byteSize()).isEqualTo(2L << 30);
  }

  @Test
  void findsNothingIfNoneOrSeveralAreLargeEnough() {
    assertThat(HeapPopulator.findMapping(MAPS_LINES, 3L << 30)).isEmpty();
    assertThat(HeapPopulator.findMapping(MAPS_LINES, 64 << 20)).isEmpty();
  }
}
