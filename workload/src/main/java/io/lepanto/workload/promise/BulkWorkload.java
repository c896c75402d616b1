package io.lepanto.workload.promise;

import io.lepanto.client.ErrorClass;
import io.lepanto.client.Fragments;
import io.lepanto.workload.promise.Attempt.Status;
import io.lepanto.workload.promise.SqlCall.Row;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/**
 * Large writes: one client adds batches of rows with COPY, to all fragments or to one, or with
 * INSERT ... SELECT, and deletes old batches. A reader requires that each batch is whole or absent,
 * as its acknowledgements imply.
 */
final class BulkWorkload implements Workload {
  private static final List<Integer> BATCH_ROW_COUNTS = List.of(100, 5_000, 50_000);
  private static final int RETAINED_BATCH_COUNT = 8;
  private static final long ROW_IDS_PER_BATCH = 1_000_000;
  private static final int MAX_DELAY_MILLIS = 1000;

  private final int fragmentCount;
  private final Queue<Operation<Batch, Long>> inserts = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<Batch, Long>> deletes = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<String, Set<Batch>>> reads = new ConcurrentLinkedQueue<>();

  /** The batches that may exist, oldest first. Only the writing client uses it. */
  private final Deque<Batch> retainedBatches = new ArrayDeque<>();

  /** The rows with one {@code batch_id}. Their values are 1 to {@code rowCount} if it is whole. */
  record Batch(long batchId, long rowCount, long valueSum) {
    static Batch createWhole(long batchId, long rowCount) {
      return new Batch(batchId, rowCount, rowCount * (rowCount + 1) / 2);
    }
  }

  /** {@code fragmentCount} is 0 for a server whose COPY lacks the option FRAGMENT. */
  BulkWorkload(int fragmentCount) {
    this.fragmentCount = fragmentCount;
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_batches",
            "row_id bigint PRIMARY KEY, batch_id bigint NOT NULL, amount bigint NOT NULL",
            "BY (row_id)"));
  }

  @Override
  public List<Client> getClients() {
    return List.of(
        this::writeBatch,
        session -> {
          readBatches(session, "bulk read");
          Thread.sleep(session.getRandom().nextInt(MAX_DELAY_MILLIS / 4));
        });
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Attempt read = readBatches(session, "final read");
    if (read.isCommitted()) {
      checkOperations(inserts, deletes, List.copyOf(reads), findings);
    }
    return read;
  }

  /** Checks the reads, which are sequential and end with the final state. */
  static void checkOperations(
      Collection<Operation<Batch, Long>> inserts,
      Collection<Operation<Batch, Long>> deletes,
      List<Operation<String, Set<Batch>>> reads,
      Findings findings) {
    List<Operation<String, Set<Batch>>> answeredReads =
        reads.stream().filter(Operation::isCommitted).toList();
    Set<Batch> sentBatches = inserts.stream().map(Operation::request).collect(Collectors.toSet());
    for (Operation<String, Set<Batch>> read : answeredReads) {
      if (!sentBatches.containsAll(read.getResponse())) {
        findings.addViolation(Property.SNAPSHOT, "a batch is incomplete: " + read);
      }
    }
    for (Operation<Batch, Long> insert : inserts) {
      List<Attempt> removals =
          deletes.stream()
              .filter(delete -> delete.request().equals(insert.request()))
              .map(Operation::attempt)
              .toList();
      boolean wasSeen = false;
      for (Operation<String, Set<Batch>> read : answeredReads) {
        Attempt attempt = read.attempt();
        boolean isSeen = read.getResponse().contains(insert.request());
        boolean mustExist =
            (wasSeen || insert.attempt().isCommittedBefore(attempt))
                && removals.stream().noneMatch(removal -> removal.mayPrecede(attempt));
        // An insert with an unknown outcome may commit after the delete.
        boolean isDeleted =
            insert.isCommitted()
                && removals.stream().anyMatch(removal -> removal.isCommittedBefore(attempt));
        if (isSeen && insert.attempt().status() == Status.NOT_APPLIED) {
          findings.addViolation(Property.NOT_APPLIED, insert + " is seen by " + read);
        } else if (isSeen ? isDeleted : mustExist) {
          findings.addViolation(
              read.equals(answeredReads.getLast()) ? Property.DURABILITY : Property.REAL_TIME_ORDER,
              "%s with the deletes %s contradicts %s".formatted(insert, removals, read));
        }
        wasSeen |= isSeen;
      }
    }
  }

  private void writeBatch(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    if (retainedBatches.size() > RETAINED_BATCH_COUNT) {
      Batch batch = retainedBatches.getFirst();
      Operation<Batch, Long> delete =
          session.runImplicit(
              "bulk delete",
              batch,
              new SqlCall("DELETE FROM promise_batches WHERE batch_id = ?", batch.batchId)
                  ::fetchLong);
      deletes.add(delete);
      if (delete.isCommitted()) {
        retainedBatches.removeFirst();
      }
      return;
    }
    long rowCount = BATCH_ROW_COUNTS.get(random.nextInt(BATCH_ROW_COUNTS.size()));
    Operation<Batch, Long> insert =
        switch (inserts.size() % (fragmentCount == 0 ? 2 : 3)) {
          case 0 -> copyToAllFragments(session, rowCount);
          case 1 -> insertSeries(session, rowCount);
          default -> copyToOneFragment(session, rowCount);
        };
    inserts.add(insert);
    if (insert.attempt().status() != Status.NOT_APPLIED) {
      retainedBatches.addLast(insert.request());
    }
    Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
  }

  private static Operation<Batch, Long> insertSeries(ClientSession session, long rowCount)
      throws InterruptedException {
    Batch batch = Batch.createWhole(session.createId(), rowCount);
    SqlCall select =
        new SqlCall(
            "INSERT INTO promise_batches SELECT ? + n, ?, n FROM generate_series(1, ?) AS n",
            batch.batchId * ROW_IDS_PER_BATCH,
            batch.batchId,
            rowCount);
    return session.runImplicit("bulk insert", batch, select::fetchLong);
  }

  private static Operation<Batch, Long> copyToAllFragments(ClientSession session, long rowCount)
      throws InterruptedException {
    return copyBatch(session, "bulk copy", "", _ -> true, rowCount);
  }

  private Operation<Batch, Long> copyToOneFragment(ClientSession session, long maxRowCount)
      throws InterruptedException {
    int fragmentId = session.getRandom().nextInt(fragmentCount);
    return copyBatch(
        session,
        "bulk fragment copy",
        " (FRAGMENT %d)".formatted(fragmentId),
        rowId -> Fragments.computeFragment(rowId, fragmentCount) == fragmentId,
        maxRowCount);
  }

  /** Copies a new batch, with the first of its row ids that {@code rowIdFilter} accepts. */
  private static Operation<Batch, Long> copyBatch(
      ClientSession session,
      String kind,
      String options,
      LongPredicate rowIdFilter,
      long maxRowCount)
      throws InterruptedException {
    long batchId = session.createId();
    long[] rowIds =
        LongStream.range(batchId * ROW_IDS_PER_BATCH + 1, (batchId + 1) * ROW_IDS_PER_BATCH)
            .filter(rowIdFilter)
            .limit(maxRowCount)
            .toArray();
    String rows =
        IntStream.range(0, rowIds.length)
            .mapToObj(index -> rowIds[index] + "\t" + batchId + "\t" + (index + 1) + "\n")
            .collect(Collectors.joining());
    return session.runImplicit(
        kind,
        Batch.createWhole(batchId, rowIds.length),
        connection -> copyRows(connection, options, rows));
  }

  private static long copyRows(Connection connection, String options, String rows)
      throws SQLException {
    try {
      return connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY promise_batches FROM STDIN" + options, new StringReader(rows));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } catch (SQLException error) {
      // pgjdbc leaves a connection open, and locked by the COPY, after its socket has failed.
      if (ErrorClass.classifyError(error) == ErrorClass.OUTCOME_UNKNOWN) {
        connection.abort(Runnable::run);
      }
      throw error;
    }
  }

  private Attempt readBatches(ClientSession session, String kind) throws InterruptedException {
    SqlCall query =
        new SqlCall(
            "SELECT batch_id, count(*), sum(amount) FROM promise_batches GROUP BY batch_id");
    Operation<String, Set<Batch>> read =
        session.runImplicit(
            kind,
            "batches",
            connection -> {
              Set<Batch> batches = new HashSet<>();
              for (Row row : query.fetchRows(connection)) {
                batches.add(new Batch(row.getLong(0), row.getLong(1), row.getLong(2)));
              }
              return batches;
            });
    reads.add(read);
    return read.attempt();
  }
}
