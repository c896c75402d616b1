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

  /**
   * Whether the session's last block with a keyed read wrote. One that never writes never locks.
   */
  private boolean isWritingSession;

  /** Ends a transaction whose client has sent all its statements. */
  public void finishTransaction(boolean hasWritten, boolean hasRunDataflow) {
    for (Read read : reads) {
      isWritingSession = hasWritten;
      if (hasRunDataflow || reads.size() >= (hasWritten ? MAX_READ_COUNT : 2)) {
        read.prediction.recordQuery();
      } else if (hasWritten) {
        read.prediction.recordWrite(read.isUpdated);
      } else {
        read.prediction.recordSingleRead();
      }
    }
    clearStatements();
  }

  /** Ends a transaction that an error has interrupted. */
  public void discardTransaction(boolean hasWritten) {
    isWritingSession |= hasWritten;
    clearStatements();
  }

  private void clearStatements() {
    reads.clear();
    lastFragmentId = RoutedStatement.ANY_FRAGMENT;
  }

  /** Adds a read, and returns whether it should take locks. */
  boolean addRead(RoutedStatement statement, WritePrediction prediction) {
    int fragmentId = recordFragment(statement);
    if (reads.size() == MAX_READ_COUNT) {
      return false;
    }
    reads.add(new Read(prediction, statement.getStatement().getOnlyReadTableId(), fragmentId));
    return isWritingSession && prediction.predictsWrite();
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
