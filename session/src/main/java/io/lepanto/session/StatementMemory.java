package io.lepanto.session;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.HeapBudget;
import java.util.function.Supplier;

/**
 * The memory of one text with its syntax trees and plans. It is charged once while any session has
 * prepared the text, and otherwise to each worker that plans or runs it.
 */
final class StatementMemory {
  private final HeapBudget budget;
  private final long byteCount;

  /** The prepared statements of this text. Only the event loop changes it. */
  private volatile int referenceCount;

  StatementMemory(HeapBudget budget, long byteCount) {
    this.budget = budget;
    this.byteCount = byteCount;
  }

  /** Runs a worker's {@code task} with an account for what it allocates. */
  <T> T callWithAccount(Supplier<T> task) {
    return budget.callWithAccount(
        () -> {
          AllocationMeter.reserveBytes(this, referenceCount == 0 ? byteCount : 0);
          return task.get();
        });
  }

  /** Fails with 53200 if {@link #addReference} would need memory that the node lacks. */
  void checkRetainable() {
    if (referenceCount == 0) {
      HeapAccount account = budget.getSessionAccount();
      account.reserveWithoutWait(byteCount);
      account.addBytes(-byteCount);
    }
  }

  long getByteCount() {
    return byteCount;
  }

  void addReference() {
    setReferenceCount(referenceCount + 1);
  }

  void removeReference() {
    setReferenceCount(referenceCount - 1);
  }

  private void setReferenceCount(int newCount) {
    if (newCount == 0 || referenceCount == 0) {
      budget.getSessionAccount().addBytes(newCount == 0 ? -byteCount : byteCount);
    }
    referenceCount = newCount;
  }
}
