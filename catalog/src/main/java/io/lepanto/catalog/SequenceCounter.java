package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogRequest.ClaimIndexes;
import io.lepanto.catalog.CatalogRequest.CounterState;
import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.TransactionManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable counter of a sequence, which grants each index at most once. It has a copy in three
 * fragments, any two of which suffice, so an unavailable fragment does not stop the inserts on
 * others. Each step is a transaction of one fragment, which cannot be in doubt. No method blocks.
 *
 * <p>One copy, the <em>source</em>, proposes the range that follows all it knows, and a second copy
 * must accept that. Two granted ranges thus have a copy in common. The ranges of one source are
 * disjoint, and a copy accepts a range only above all that it has from other sources.
 */
record SequenceCounter(TransactionManager transactions, int fragmentCount, long counterId) {
  private static final int COPY_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final long TABLE_ID = CatalogTable.SCHEMA.tableId();

  /** Runs at a fragment. A claim of no indexes only reads. */
  static CounterState runClaim(ProcedureContext context, ClaimIndexes claim) {
    ByteString name = CatalogTable.encodeUnlistedName("counter " + claim.counterId());
    ByteString key = RowKeys.encodeKey(CatalogTable.SCHEMA, List.of(name));
    List<@Nullable Object> row = context.getRow(TABLE_ID, key, LockMode.EXCLUSIVE);
    BinaryReader stored =
        new BinaryReader(
            row == null ? new byte[3] : ((ByteString) requireNonNull(row.getLast())).getBytes());
    long end = stored.readVarLong();
    // All ranges that other sources than the last one have proposed end at or before this.
    long otherSourcesEnd = stored.readVarInt() == claim.sourceId() ? stored.readVarLong() : end;
    long start =
        claim.sourceId() == context.getFragmentId() ? Math.max(end, claim.start()) : claim.start();
    if (claim.count() == 0 || start < otherSourcesEnd) {
      return new CounterState(false, end);
    }
    end = Math.max(end, start + claim.count());
    BinaryWriter writer = new BinaryWriter();
    writer.writeVarLong(end);
    writer.writeVarInt(claim.sourceId());
    writer.writeVarLong(otherSourcesEnd);
    List<@Nullable Object> newRow = List.of(name, 0L, ByteString.wrap(writer.toByteArray()));
    if (!context.insertRow(TABLE_ID, key, newRow)) {
      context.updateRow(TABLE_ID, key, newRow);
    }
    return new CounterState(true, end);
  }

  /** Returns the first of {@code count} consecutive indexes. */
  CompletableFuture<Long> claimIndexes(long count) {
    return attemptClaim(count, 0, 0, 1);
  }

  /** Returns an index above all that have been granted. */
  CompletableFuture<Long> readEnd() {
    return collectAnswers(
            listFragments(), new ClaimIndexes(counterId, 0, 0, 0), answers -> answers.size() == 2)
        .thenApply(
            answers -> {
              if (answers.size() < 2) {
                throw createUnavailableError();
              }
              return getMaxEnd(answers);
            });
  }

  private CompletableFuture<Long> attemptClaim(
      long count, long minStart, int sourceIndex, int attempt) {
    if (attempt > MAX_ATTEMPT_COUNT) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    List<Integer> otherIds = new ArrayList<>(listFragments());
    int sourceId = otherIds.remove(/* index */ sourceIndex % otherIds.size());
    return sendClaim(sourceId, new ClaimIndexes(counterId, sourceId, minStart, count))
        .handle(
            (proposal, failure) -> {
              if (failure != null) {
                SqlState state = DatabaseException.fromThrowable(failure).getSqlState();
                return state == SqlState.DISK_FULL && attempt >= COPY_COUNT
                    ? CompletableFuture.<Long>failedFuture(failure)
                    : attemptClaim(
                        count,
                        minStart,
                        sourceIndex + (state == SqlState.SERIALIZATION_FAILURE ? 0 : 1),
                        attempt + 1);
              }
              long start = proposal.end() - count;
              return collectAnswers(
                      otherIds,
                      new ClaimIndexes(counterId, sourceId, start, count),
                      SequenceCounter::isAccepted)
                  .thenCompose(
                      answers ->
                          isAccepted(answers)
                              ? CompletableFuture.completedFuture(start)
                              : attemptClaim(count, getMaxEnd(answers), sourceIndex, attempt + 1));
            })
        .thenCompose(Function.identity());
  }

  /** Returns the answers once they are sufficient, or once every call has ended. Never fails. */
  private CompletableFuture<List<CounterState>> collectAnswers(
      List<Integer> fragmentIds, ClaimIndexes claim, Predicate<List<CounterState>> isSufficient) {
    List<CounterState> answers = new CopyOnWriteArrayList<>();
    AtomicInteger pendingCount = new AtomicInteger(fragmentIds.size());
    CompletableFuture<List<CounterState>> result = new CompletableFuture<>();
    for (int fragmentId : fragmentIds) {
      sendClaim(fragmentId, claim)
          .whenComplete(
              (answer, failure) -> {
                if (failure == null) {
                  answers.add(answer);
                }
                if (pendingCount.decrementAndGet() == 0 || isSufficient.test(answers)) {
                  result.complete(List.copyOf(answers));
                }
              });
    }
    return result;
  }

  private CompletableFuture<CounterState> sendClaim(int fragmentId, ClaimIndexes claim) {
    ProcedureCall call = new ProcedureCall(fragmentId, CatalogProcedures.encodeRequest(claim));
    return (claim.count() == 0
            ? transactions.readLatest(call)
            : transactions.executeAndCommit(List.of(call)).thenApply(List::getFirst))
        .thenApply(result -> RecordCodec.of(CounterState.class).decode(result.response()));
  }

  /** On six or more nodes, no node holds two of the copies. */
  private List<Integer> listFragments() {
    int stride = fragmentCount < 5 ? 1 : 2;
    return IntStream.range(0, Math.min(COPY_COUNT, fragmentCount))
        .mapToObj(index -> Math.floorMod(counterId + (long) stride * index, fragmentCount))
        .toList();
  }

  private static boolean isAccepted(List<CounterState> answers) {
    return answers.stream().anyMatch(CounterState::isAccepted);
  }

  private static long getMaxEnd(List<CounterState> answers) {
    return answers.stream().mapToLong(CounterState::end).max().orElse(0);
  }

  private DatabaseException createUnavailableError() {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "a sequence needs two available fragments among " + listFragments());
  }
}
