package io.lepanto.transaction.replica;

import io.lepanto.transaction.replica.Ledger.Row;
import io.lepanto.transaction.replica.Ledger.RowId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;

/** What clients sent and received, and the check of that record against the final rows. */
final class History {
  enum Status {
    /** Never asked to commit, or reported as not applied. */
    ABORTED,
    UNKNOWN,
    COMMITTED
  }

  /** One transaction, whose {@code number} is what it appends to rows. */
  final class Entry {
    final int number = entries.size();
    final Set<RowId> writtenRows = new LinkedHashSet<>();
    private final List<Row> reads = new ArrayList<>();
    private final List<Row> snapshotReads = new ArrayList<>();

    /** The numbers of the transactions that precede it in every serial order, and its own. */
    private final BitSet ancestors = new BitSet();

    private final Set<Entry> successors = new LinkedHashSet<>();
    private final long startNanos = clock.getAsLong();
    private Status status = Status.ABORTED;

    /** When a client first learned that it had committed. */
    private long knownNanos = Long.MAX_VALUE;

    private int predecessorCount;

    /** Records a read, which must show this transaction's write exactly if it has made one. */
    void recordRead(Row row, boolean hasWritten) {
      List<Integer> writers = row.writers();
      boolean showsOwnWrite = !writers.isEmpty() && writers.getLast() == number;
      Invariant.OWN_WRITES.check(showsOwnWrite == hasWritten, "number=%d, row=%s", number, row);
      List<Integer> others = writers.subList(0, writers.size() - (showsOwnWrite ? 1 : 0));
      reads.add(new Row(row.id(), 0, others));
      others.forEach(writer -> entries.get(writer).recordKnown());
    }

    void recordSnapshotRead(Row row, boolean hasWritten) {
      recordRead(row, hasWritten);
      snapshotReads.add(reads.getLast());
    }

    void setStatus(Status newStatus) {
      status = newStatus;
      if (newStatus == Status.COMMITTED) {
        recordKnown();
      }
    }

    private void recordKnown() {
      knownNanos = Math.min(knownNanos, clock.getAsLong());
    }

    private void addSuccessor(Entry successor) {
      if (!successor.equals(this) && successors.add(successor)) {
        successor.predecessorCount++;
      }
    }
  }

  private final LongSupplier clock;
  private final List<Entry> entries = new ArrayList<>();

  History(LongSupplier clock) {
    this.clock = clock;
  }

  Entry beginEntry() {
    Entry entry = new Entry();
    entries.add(entry);
    return entry;
  }

  int getEntryCount() {
    return entries.size();
  }

  /** Checks the history, given the writers of every row that exists at the end. */
  void checkAgainst(Map<RowId, List<Integer>> finalWriters) {
    finalWriters.forEach(this::checkWriters);
    List<Entry> uncommitted = new ArrayList<>();
    for (Entry entry : entries) {
      boolean isCommitted = checkOutcome(entry, finalWriters);
      if (!isCommitted) {
        uncommitted.add(entry);
      }
      for (Row read : entry.reads) {
        checkRead(entry, isCommitted, read, finalWriters.getOrDefault(read.id(), List.of()));
      }
    }
    checkAcyclic();
    uncommitted.forEach(entry -> checkOpacity(entry, finalWriters));
    entries.forEach(entry -> checkCommitPoint(entry, finalWriters));
  }

  private void checkOpacity(Entry reader, Map<RowId, List<Integer>> finalWriters) {
    checkPrefix(
        Invariant.OPACITY,
        reader,
        reader.reads,
        finalWriters,
        (missed, seen) -> seen.ancestors.get(missed.number));
  }

  private void checkCommitPoint(Entry reader, Map<RowId, List<Integer>> finalWriters) {
    checkPrefix(
        Invariant.COMMIT_POINT,
        reader,
        reader.snapshotReads,
        finalWriters,
        (missed, seen) -> missed.knownNanos < seen.startNanos);
  }

  /** Checks that no writer that {@code reads} miss {@code precedes} one that they show. */
  private void checkPrefix(
      Invariant invariant,
      Entry reader,
      List<Row> reads,
      Map<RowId, List<Integer>> finalWriters,
      BiPredicate<Entry, Entry> precedes) {
    Set<Integer> seenWriters = new LinkedHashSet<>();
    Set<Integer> missedWriters = new LinkedHashSet<>();
    for (Row read : reads) {
      List<Integer> writers = finalWriters.getOrDefault(read.id(), List.of());
      seenWriters.addAll(read.writers());
      missedWriters.addAll(writers.subList(read.writers().size(), writers.size()));
    }
    for (int seen : seenWriters) {
      for (int missed : missedWriters) {
        invariant.check(
            !precedes.test(entries.get(missed), entries.get(seen)),
            "number=%d, seenWriter=%d, missedWriter=%d, reads=%s",
            reader.number,
            seen,
            missed,
            reads);
      }
    }
  }

  private void checkWriters(RowId id, List<Integer> writers) {
    Invariant.ATOMICITY.check(
        Set.copyOf(writers).size() == writers.size(), "row=%s, writers=%s", id, writers);
    for (int index = 1; index < writers.size(); index++) {
      entries.get(writers.get(index - 1)).addSuccessor(entries.get(writers.get(index)));
    }
  }

  /** Returns whether the transaction committed. */
  private static boolean checkOutcome(Entry entry, Map<RowId, List<Integer>> finalWriters) {
    List<RowId> applied =
        entry.writtenRows.stream()
            .filter(id -> finalWriters.getOrDefault(id, List.of()).contains(entry.number))
            .toList();
    boolean isWhole = applied.size() == entry.writtenRows.size();
    Invariant invariant =
        entry.status == Status.COMMITTED ? Invariant.DURABILITY : Invariant.ATOMICITY;
    boolean isValid =
        switch (entry.status) {
          case COMMITTED -> isWhole;
          case UNKNOWN -> isWhole || applied.isEmpty();
          case ABORTED -> applied.isEmpty();
        };
    invariant.check(
        isValid,
        "number=%d, status=%s, written=%s, applied=%s",
        entry.number,
        entry.status,
        entry.writtenRows,
        applied);
    return entry.status == Status.COMMITTED || !applied.isEmpty();
  }

  private void checkRead(Entry reader, boolean isCommitted, Row read, List<Integer> writers) {
    int count = read.writers().size();
    Invariant.COMMITTED_READS.check(
        count <= writers.size() && writers.subList(0, count).equals(read.writers()),
        "number=%d, read=%s, finalWriters=%s",
        reader.number,
        read,
        writers);
    for (int missed : writers.subList(count, writers.size())) {
      Invariant.FRESHNESS.check(
          entries.get(missed).knownNanos >= reader.startNanos,
          "number=%d, read=%s, missedWriter=%d",
          reader.number,
          read,
          missed);
    }
    if (isCommitted && count > 0) {
      entries.get(writers.get(count - 1)).addSuccessor(reader);
    }
    if (isCommitted && count < writers.size()) {
      reader.addSuccessor(entries.get(writers.get(count)));
    }
  }

  /** Collects ancestors in topological order; transactions that remain are in or behind a cycle. */
  private void checkAcyclic() {
    Deque<Entry> ready = new ArrayDeque<>();
    entries.stream().filter(entry -> entry.predecessorCount == 0).forEach(ready::add);
    while (!ready.isEmpty()) {
      Entry entry = ready.remove();
      entry.ancestors.set(entry.number);
      for (Entry successor : entry.successors) {
        successor.ancestors.or(entry.ancestors);
        if (--successor.predecessorCount == 0) {
          ready.add(successor);
        }
      }
    }
    List<String> remaining =
        entries.stream()
            .filter(entry -> entry.predecessorCount > 0)
            .limit(8)
            .map(entry -> entry.number + "->" + listNumbers(entry.successors))
            .toList();
    Invariant.SERIALIZABILITY.check(remaining.isEmpty(), "dependencies=%s", remaining);
  }

  private static List<Integer> listNumbers(Set<Entry> entries) {
    return entries.stream().map(entry -> entry.number).toList();
  }
}
