package io.lepanto.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lepanto.server.pgwire.LoopbackClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * Creates a table, fills it with COPY and drops it, while short transactions run. Both pass through
 * the compiled code of the event loop, which the JVM would otherwise discard at a node's first DDL
 * or bulk load (journal/bulk-load.md).
 */
final class WarmUpLoad {
  /** Enough for a staged segment of two chunks in each fragment. */
  private static final int ROW_COUNT = 9_000;

  private static final int PAYLOAD_BYTES = 48;
  private static final int MAX_ROW_BYTES = 128;
  private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);

  private WarmUpLoad() {}

  static void loadTable(LoopbackClient client, RandomGenerator random) throws IOException {
    client.runQuery("CREATE TABLE loaded (id bigint PRIMARY KEY, size integer, data bytea)");
    ByteBuffer data = ByteBuffer.allocate(ROW_COUNT * MAX_ROW_BYTES);
    data.put(SIGNATURE).putLong(0);
    byte[] payload = new byte[PAYLOAD_BYTES];
    for (long id = 0; id < ROW_COUNT; id++) {
      random.nextBytes(payload);
      data.putShort((short) 3).putInt(Long.BYTES).putLong(id);
      data.putInt(Integer.BYTES).putInt(random.nextInt(1000)).putInt(PAYLOAD_BYTES).put(payload);
    }
    client.runCopy("COPY loaded FROM STDIN (FORMAT binary)", data.flip());
    client.runQuery("DROP TABLE loaded");
  }
}
