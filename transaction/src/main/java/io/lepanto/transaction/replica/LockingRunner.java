package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Repeats a participant's work under locks until one run needs to wait for nothing. */
record LockingRunner(Term term, ParticipantTable participants) {
  /**
   * Passes the result of the first complete run of {@code work} to {@code next}. If a run fails, or
   * the participant ends meanwhile, its operations fail and {@code next} is never called.
   */
  <T> void runWork(Participant participant, Function<LockingContext, T> work, Consumer<T> next) {
    T result;
    try {
      LockingContext context = new LockingContext(term, participants, participant);
      result = work.apply(context);
      context.publishWrites();
    } catch (RunSuspension suspension) {
      participants.continueAfter(
          participant, suspension.getResumption(), _ -> runWork(participant, work, next));
      return;
    } catch (RuntimeException failure) {
      // The error may describe what the run read, so a deposed primary must not report it.
      DatabaseException error = DatabaseException.fromThrowable(failure);
      participants.finishParticipant(participant, () -> reportError(participant, error));
      return;
    }
    participants.withdrawLockRequest(participant);
    next.accept(result);
  }

  /** Runs {@code step} for each index below {@code stepCount}; a wait repeats only one of them. */
  void runSteps(Participant participant, int stepCount, IndexedWork step, Runnable next) {
    runSteps(participant, 0, stepCount, step, next);
  }

  /** One of a series of steps. */
  @FunctionalInterface
  interface IndexedWork {
    void runStep(LockingContext context, int stepIndex);
  }

  private void reportError(Participant participant, DatabaseException error) {
    if (participant.runsLast || !TransactionErrors.mayDependOnReads(error)) {
      participants.abortParticipant(participant, error);
    } else {
      participant.failOperations(error);
    }
  }

  private void runSteps(
      Participant participant, int index, int count, IndexedWork step, Runnable next) {
    if (index == count) {
      next.run();
      return;
    }
    int rollbackCount = participant.rollbackCount;
    runWork(
        participant,
        context -> {
          step.runStep(context, index);
          return index + 1;
        },
        nextIndex ->
            // Each step is a task of its own, so that commits are served in between.
            term.getScheduler()
                .execute(
                    () -> {
                      if (participant.canContinue(rollbackCount)) {
                        runSteps(participant, nextIndex, count, step, next);
                      }
                    }));
  }
}
