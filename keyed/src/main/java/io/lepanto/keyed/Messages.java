package io.lepanto.keyed;

import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.ErrorReport;
import java.util.List;

/**
 * The format of the requests and responses of keyed procedures.
 *
 * <pre>
 * request  = mode:u8 count (programId hasProgram program?)* hasFence fence? arguments*
 * response = status:u8 resultCount:i32 result* error?
 * result   = rowCount (ordinal value*)*, without the rows if the statement has no outputs
 * </pre>
 */
final class Messages {
  /** How the transaction layer runs a request, which decides what counts as a failure. */
  enum Mode {
    /** As a whole transaction: anything but completion must abort it. */
    AUTOCOMMIT,
    /** Under locks in an open transaction, which only an error aborts. */
    LOCKED,
    /**
     * The same while other fragments may be writing, so that declining can cost the transaction.
     */
    LOCKED_IN_PARALLEL,
    /** As a read in an open transaction. The transaction layer records or locks the keys. */
    READ,
    /** The same with exclusive locks, if it takes any. */
    READ_BEFORE_UPDATE
  }

  /** Why a procedure ended. */
  enum Status {
    COMPLETE,
    /** The statement after the last result failed. */
    FAILED,
    /** The statement after the last result is too much work, and has written nothing. */
    DECLINED,
    /** The node lacks a program, and has run nothing. */
    UNKNOWN_PROGRAM
  }

  static final List<Mode> MODES = List.of(Mode.values());
  static final List<Status> STATUSES = List.of(Status.values());
  static final Codec<ErrorReport> ERROR_CODEC = RecordCodec.of(ErrorReport.class);

  private Messages() {}
}
