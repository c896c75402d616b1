package io.lepanto.keyed;

import io.lepanto.catalog.SessionFence;
import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The statements of a batch that run at one fragment, and the fragment's response to them. */
final class FragmentCall {
  private record Part(int statementIndex, RoutedStatement statement, RoutedStatement.Share share) {
    boolean isIndexWrite() {
      return !share.statement().equals(statement.getStatement());
    }
  }

  private static final BinaryReader NO_RESPONSE = new BinaryReader(new byte[0]);

  private final int fragmentId;
  private final List<Part> parts = new ArrayList<>();
  private boolean changesRows;
  private BinaryReader response = NO_RESPONSE;
  private Messages.Status status = Messages.Status.UNKNOWN_PROGRAM;
  private int resultCount;

  FragmentCall(int fragmentId) {
    this.fragmentId = fragmentId;
  }

  int getFragmentId() {
    return fragmentId;
  }

  /** Returns whether one of its statements updates or deletes rows. */
  boolean changesRows() {
    return changesRows;
  }

  Messages.Status getStatus() {
    return status;
  }

  boolean lacksProgram() {
    return status == Messages.Status.UNKNOWN_PROGRAM;
  }

  void addStatement(int statementIndex, RoutedStatement statement, RoutedStatement.Share share) {
    parts.add(new Part(statementIndex, statement, share));
    changesRows |= share.statement().getTraits().changesRows();
  }

  ProcedureCall encodeRequest(Messages.Mode mode, boolean attachesPrograms, BinaryWriter writer) {
    writer.truncate(0);
    writer.writeByte(mode.ordinal());
    writer.writeVarInt(parts.size());
    Set<KeyedStatement> attached = attachesPrograms ? new HashSet<>() : null;
    for (Part part : parts) {
      KeyedStatement statement = part.share().statement();
      statement.writeProgram(writer, attached != null && attached.add(statement));
    }
    writeFence(writer);
    for (Part part : parts) {
      Invocation invocation = part.statement().invocation();
      part.share().statement().writeArguments(writer, invocation.context(), part.share().rows());
    }
    return new ProcedureCall(fragmentId, writer.toByteArray());
  }

  void setResponse(ProcedureResult result) {
    response = new BinaryReader(result.response());
    status = Messages.STATUSES.get(response.readByte());
    resultCount = response.readInt();
  }

  /** Returns the batch's index of the statement at which an incomplete call stopped. */
  int getStoppedIndex() {
    return parts.get(resultCount).statementIndex();
  }

  boolean hasStoppedAtIndexWrite() {
    return parts.get(resultCount).isIndexWrite();
  }

  /** Returns the batch's index of the last statement that has a result, or -1. */
  int getLastCompletedIndex() {
    return resultCount == 0 ? -1 : parts.get(resultCount - 1).statementIndex();
  }

  /** Adds the results to {@code results}, by statement index, and returns the error, if any. */
  @Nullable DatabaseException readResults(List<ResultBuilder> results) {
    for (int index = 0; index < resultCount; index++) {
      Part part = parts.get(index);
      if (part.isIndexWrite()) {
        response.readVarInt(); // The number of entries is no part of the result.
      } else {
        results.get(part.statementIndex()).readPart(response);
      }
    }
    return status == Messages.Status.FAILED
        ? new DatabaseException(Messages.ERROR_CODEC.read(response))
        : null;
  }

  private void writeFence(BinaryWriter writer) {
    for (Part part : parts) {
      SessionFence fence = part.statement().invocation().fence();
      if (fence != null) {
        writer.writeBoolean(true);
        writer.writeBytes(fence.rowName().getBytes());
        return;
      }
    }
    writer.writeBoolean(false);
  }
}
