package io.lepanto.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanCacheTest {
  private static final int BLOCK_BYTES = 4096;

  private final ScanCache cache = new ScanCache(10 * BLOCK_BYTES + 50);
  private final byte[] output = new byte[BLOCK_BYTES];

  @Test
  void storesFastBlockAtItsSecondMiss() {
    long ticket = cache.recordMiss(0, createBlock(1), BLOCK_BYTES, false);
    assertThat(cache.tryCopyBlock(ticket, BLOCK_BYTES, output)).isFalse();
    ticket = cache.recordMiss(ticket, createBlock(1), BLOCK_BYTES, false);
    assertThat(cache.tryCopyBlock(ticket, BLOCK_BYTES, output)).isTrue();
    assertThat(output).isEqualTo(createBlock(1));
  }

  @Test
  void keepsItsBlocksDuringScansThatAreLargerThanIt() {
    long[] tickets = new long[30];
    int hitCount = 0;
    for (int index = 0; index < 3 * tickets.length; index++) {
      hitCount += readBlock(tickets, index % tickets.length) ? 1 : 0;
    }
    assertThat(hitCount).isEqualTo(20);
  }

  @Test
  void neverReturnsOverwrittenBytesToConcurrentReaders() {
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            seed -> {
              long[] tickets = new long[6];
              new Random(seed)
                  .ints(50_000, 0, tickets.length)
                  .forEach(block -> readBlock(tickets, block));
            });
  }

  /** Returns whether the block was cached, after checking its content. */
  private boolean readBlock(long[] tickets, int block) {
    byte[] data = new byte[BLOCK_BYTES];
    if (cache.tryCopyBlock(tickets[block], BLOCK_BYTES, data)) {
      assertThat(data).isEqualTo(createBlock(block));
      return true;
    }
    tickets[block] = cache.recordMiss(tickets[block], createBlock(block), BLOCK_BYTES, true);
    return false;
  }

  private static byte[] createBlock(int value) {
    byte[] block = new byte[BLOCK_BYTES];
    Arrays.fill(block, (byte) value);
    return block;
  }
}
