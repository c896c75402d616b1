package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;

/** A unit of a session's work: a client's request, or a part into which the session divides one. */
sealed interface Step permits Request, Step.BindSimple, Step.Continuation {
  /** Binds one statement of a simple query to the unnamed portal, and describes its rows. */
  record BindSimple(ParsedStatement statement) implements Step {}

  /** The remainder of an earlier step. A retry repeats that step instead. */
  sealed interface Continuation extends Step {}

  /** Continues an Execute request, when the portal has more output. */
  record Deliver(Portal portal) implements Continuation {}

  /** Reports an error, once the keyed statements that precede it have run. */
  record Fail(DatabaseException error) implements Continuation {}

  /** Runs a keyed statement that turned out to be too large for a procedure. */
  record RunAsDataflow(Portal portal) implements Continuation {}

  /** Returns a keyed statement to the pipeline, after an earlier one has run as a dataflow. */
  record Requeue(Portal portal) implements Continuation {}

  /** Restores what the session had done after queueing a keyed statement. */
  record Restore(ResponseQueue.Tail tail) implements Continuation {}
}
