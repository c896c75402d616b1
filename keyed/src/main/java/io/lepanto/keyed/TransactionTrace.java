package io.lepanto.keyed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * The keyed statements of a session's current transaction block, from which each {@link
 * WritePrediction} learns. Confined to the event loop.
 */
public final class TransactionTrace {
  /** A transaction with more reads is a batch job, whose locks could delay short ones. */
  private static final int MAX_READ_COUNT = 16;

  private static final int MAX_WRITER_CREDIT = 4;

  private static final class Read {
    final WritePrediction prediction;
    final long tableId;
    final int fragmentId;
    boolean isUpdated;

    Read(WritePrediction prediction, long tableId, int fragmentId) {
      this.prediction = prediction;
      this.tableId = tableId;
      this.fragmentId = fragmentId;
    }
  }

  private final List<Read> reads = new ArrayList<>(0);
  private int lastFragmentId = RoutedStatement.ANY_FRAGMENT;

  /** The blocks with a keyed read for which the session still counts as a writer. */
  private int writerCredit;

  /** Whether a statement ran as a dataflow only because it is not yet known to be frequent. */
  private boolean isDataflowTemporary;

  /** Ends a transaction whose client has sent all its statements. */
  public void finishTransaction(boolean hasWritten, boolean hasRunDataflow) {
    boolean isLong = (hasRunDataflow && !isDataflowTemporary) || reads.size() == MAX_READ_COUNT;
    // A rejected purchase has only reads that usually precede a write.
    boolean isQuery =
        !hasWritten
            && reads.size() > 1
            && (writerCredit == 0
                || !reads.stream().allMatch(read -> read.prediction.hasPrecededWrites()));
    for (Read read : reads) {
      if (isLong || isQuery) {
        read.prediction.recordQuery();
      } else if (hasWritten) {
        read.prediction.recordWrite(read.isUpdated);
      } else {
        read.prediction.recordRejection();
      }
    }
    if (!reads.isEmpty()) {
      writerCredit = hasWritten ? MAX_WRITER_CREDIT : isQuery ? 0 : Math.max(0, writerCredit - 1);
    }
    clearStatements();
  }

  /** Ends a transaction that an error has interrupted. */
  public void discardTransaction(boolean hasWritten) {
    if (hasWritten) {
      writerCredit = MAX_WRITER_CREDIT;
    }
    clearStatements();
  }

  void markDataflowTemporary() {
    isDataflowTemporary = true;
  }

  private void clearStatements() {
    reads.clear();
    isDataflowTemporary = false;
    lastFragmentId = RoutedStatement.ANY_FRAGMENT;
  }

  /** Adds a read, and returns whether it should take locks. */
  boolean addRead(RoutedStatement statement, WritePrediction prediction) {
    int fragmentId = recordFragment(statement);
    if (reads.size() == MAX_READ_COUNT) {
      return false;
    }
    reads.add(new Read(prediction, statement.getStatement().getOnlyReadTableId(), fragmentId));
    return writerCredit > 0 && prediction.predictsWrite();
  }

  void addWrite(RoutedStatement statement) {
    int fragmentId = recordFragment(statement);
    for (Read read : reads) {
      read.isUpdated |=
          read.fragmentId == fragmentId && statement.getStatement().writesTable(read.tableId);
    }
  }

  /** Returns a fragment that the transaction has used, or else {@code defaultFragment}. */
  int selectFragment(IntSupplier defaultFragment) {
    return lastFragmentId == RoutedStatement.ANY_FRAGMENT
        ? defaultFragment.getAsInt()
        : lastFragmentId;
  }

  private int recordFragment(RoutedStatement statement) {
    int fragmentId = statement.shares()[0].fragmentId();
    if (fragmentId != RoutedStatement.ANY_FRAGMENT) {
      lastFragmentId = fragmentId;
    }
    return fragmentId;
  }
}
