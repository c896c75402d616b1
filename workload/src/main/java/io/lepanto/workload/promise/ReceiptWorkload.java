package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.ReceiptChecker.CORRUPT;
import static io.lepanto.workload.promise.ReceiptChecker.EMPTY;

import io.lepanto.workload.promise.ReceiptChecker.Write;
import io.lepanto.workload.promise.SqlCall.Row;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Registers of wide values, which are compared byte for byte on every read. A write replaces all
 * rows of a register. Consecutive writes go to one partition, and so to one fragment, until they
 * have filled whole log files, which its store then keeps as value files.
 */
final class ReceiptWorkload implements Workload {
  private static final int WRITER_COUNT = 3;
  private static final int PARTITION_COUNT = 6;
  private static final int REGISTERS_PER_PARTITION = 128;
  private static final int REGISTER_COUNT = PARTITION_COUNT * REGISTERS_PER_PARTITION;
  private static final int WRITES_PER_BURST = 192;
  private static final int SCANNED_REGISTER_COUNT = 4;

  /** The receipts of one write: around the limits of inline, wide and logged values, and above. */
  private static final int[] RECEIPT_BYTES = {
    256, 257, 1023, 1024, 2000, 2000, 2000, 2000, 2000, 2000, 9000, 40_000, 100_000
  };

  private static final String READ_ROWS =
      "SELECT register_id, version, line_number, receipt FROM promise_receipts WHERE ";
  private static final String KEY_CONDITION = "partition_id = ? AND register_id = ?";

  private final AtomicLong writeCount = new AtomicLong();
  private final Queue<Operation<Write, Boolean>> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<Integer, Map<Integer, Long>>> reads = new ConcurrentLinkedQueue<>();
  private volatile int lastWrittenRegisterId;

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_receipts",
            """
            partition_id integer, register_id integer, version bigint, line_number integer,
            update_count integer, receipt bytea,
            PRIMARY KEY (partition_id, register_id, version, line_number)""",
            "BY (partition_id)"));
  }

  @Override
  public List<Client> getClients() {
    List<Client> clients =
        new ArrayList<>(Collections.<Client>nCopies(WRITER_COUNT, this::writeRegister));
    clients.addAll(List.of(this::readByKey, this::readByScan, this::updateNarrowColumn));
    return clients;
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Map<Integer, Long> finalVersions = new HashMap<>();
    Attempt finalRead =
        session
            .runBlock(
                "final read",
                "receipts",
                connection -> {
                  for (int first = 0; first < REGISTER_COUNT; first += REGISTERS_PER_PARTITION) {
                    finalVersions.putAll(scanRegisters(connection, first, REGISTERS_PER_PARTITION));
                  }
                  return finalVersions.size();
                })
            .attempt();
    if (finalRead.isCommitted()) {
      ReceiptChecker checker = new ReceiptChecker(writes, findings);
      finalVersions.forEach(
          (id, version) -> checker.checkRead(finalRead, id, version, Property.DURABILITY));
      for (Operation<Integer, Map<Integer, Long>> read : reads) {
        if (read.isCommitted()) {
          read.getResponse()
              .forEach(
                  (id, version) ->
                      checker.checkRead(read.attempt(), id, version, Property.REAL_TIME_ORDER));
        }
      }
    }
    return finalRead;
  }

  private void writeRegister(ClientSession session) throws InterruptedException {
    int partitionId = (int) (writeCount.getAndIncrement() / WRITES_PER_BURST % PARTITION_COUNT);
    int registerId =
        partitionId * REGISTERS_PER_PARTITION
            + session.getRandom().nextInt(REGISTERS_PER_PARTITION);
    Write write = new Write(registerId, session.createId());
    List<SqlCall> calls = new ArrayList<>();
    calls.add(createKeyedCall("DELETE FROM promise_receipts WHERE ", registerId));
    for (int line = 0; line < RECEIPT_BYTES.length; line++) {
      calls.add(
          new SqlCall(
              "INSERT INTO promise_receipts VALUES (?, ?, ?, ?, 0, ?)",
              partitionId,
              registerId,
              write.version(),
              line,
              createReceipt(write.version(), line)));
    }
    writes.add(
        session.runImplicit(
            "receipts, write",
            write,
            connection -> !SqlCall.executePipeline(connection, calls).isEmpty()));
    lastWrittenRegisterId = registerId;
  }

  /** Makes the store carry receipts over to new row versions, which must not change them. */
  private void updateNarrowColumn(ClientSession session) throws InterruptedException {
    int registerId = chooseRegister(session.getRandom());
    SqlCall update =
        createKeyedCall(
            "UPDATE promise_receipts SET update_count = update_count + 1 WHERE ", registerId);
    session.runImplicit("receipts, update", registerId, update::fetchLong);
    Thread.sleep(session.getRandom().nextInt(400));
  }

  private void readByKey(ClientSession session) throws InterruptedException {
    int registerId = chooseRegister(session.getRandom());
    SqlCall query = createKeyedCall(READ_ROWS, registerId);
    reads.add(
        session.runImplicit(
            "receipts, read by key",
            registerId,
            connection -> identifyVersions(query.fetchRows(connection), registerId, 1)));
  }

  private void readByScan(ClientSession session) throws InterruptedException {
    int firstId = chooseRegister(session.getRandom());
    reads.add(
        session.runImplicit(
            "receipts, read by scan",
            firstId,
            connection -> scanRegisters(connection, firstId, SCANNED_REGISTER_COUNT)));
    Thread.sleep(session.getRandom().nextInt(200));
  }

  private int chooseRegister(Random random) {
    return random.nextInt(4) == 0 ? lastWrittenRegisterId : random.nextInt(REGISTER_COUNT);
  }

  private static SqlCall createKeyedCall(String prefix, int registerId) {
    return new SqlCall(prefix + KEY_CONDITION, registerId / REGISTERS_PER_PARTITION, registerId);
  }

  private static Map<Integer, Long> scanRegisters(Connection connection, int firstId, int count)
      throws SQLException {
    SqlCall query =
        new SqlCall(READ_ROWS + "register_id >= ? AND register_id < ?", firstId, firstId + count);
    return identifyVersions(query.fetchRows(connection), firstId, count);
  }

  /** Returns the version of each requested register, and of any other that has rows. */
  private static Map<Integer, Long> identifyVersions(List<Row> rows, int firstId, int count) {
    Map<Integer, Long> versions = new HashMap<>();
    IntStream.range(firstId, firstId + count).forEach(id -> versions.put(id, EMPTY));
    rows.stream()
        .collect(Collectors.groupingBy(row -> (int) row.getLong(0)))
        .forEach((id, registerRows) -> versions.put(id, identifyVersion(registerRows)));
    return versions;
  }

  private static long identifyVersion(List<Row> rows) {
    long version = rows.getFirst().getLong(1);
    Set<Long> intactLines =
        rows.stream()
            .filter(row -> row.getLong(1) == version)
            .filter(
                row ->
                    ByteBuffer.wrap(createReceipt(version, (int) row.getLong(2)))
                        .equals(row.values().get(3)))
            .map(row -> row.getLong(2))
            .collect(Collectors.toSet());
    return rows.size() == RECEIPT_BYTES.length && intactLines.size() == rows.size()
        ? version
        : CORRUPT;
  }

  private static byte[] createReceipt(long version, int line) {
    byte[] receipt = new byte[RECEIPT_BYTES[line]];
    new Random(version * 1_000_003 + line).nextBytes(receipt);
    return receipt;
  }
}
