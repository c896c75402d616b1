package io.lepanto.keyed;

import io.lepanto.catalog.SessionFence;
import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.ProcedureResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs keyed statements at the primaries of one node, on its event loop. It caches programs under
 * the hash of their content, so those that one gateway has sent serve all others.
 */
public final class KeyedProcedures implements ProcedureHandler {
  /** The total encoded size of the cached programs; the least recently used ones are dropped. */
  private static final int MAX_CACHED_BYTES = 1 << 20;

  private static final int RESULT_COUNT_OFFSET = 1;

  /** Lets a long batch of cheap statements complete. The gateway limits its length. */
  private static final int BUDGET_UNITS_PER_STATEMENT = 2048;

  private static final int PARALLEL_BUDGET_FACTOR = 8;

  private final LinkedHashMap<ProgramId, CompiledProgram> programs =
      new LinkedHashMap<>(16, 0.75f, true);
  private long cachedBytes;

  @Override
  public ProcedureResult runProcedure(ProcedureContext fragment, byte[] requestBytes) {
    return runLeadingStatements(fragment, requestBytes, Integer.MAX_VALUE);
  }

  /** Declines the statement at {@code declinedIndex}, or an earlier one that exceeds the budget. */
  private ProcedureResult runLeadingStatements(
      ProcedureContext fragment, byte[] requestBytes, int declinedIndex) {
    BinaryReader request = new BinaryReader(requestBytes);
    Messages.Mode mode = Messages.MODES.get(request.readByte());
    List<CompiledProgram> statements = readPrograms(request);
    BinaryWriter response = new BinaryWriter(32);
    response.writeByte(0);
    response.writeInt(0);
    if (statements == null) {
      return finishResponse(response, Messages.Status.UNKNOWN_PROGRAM, mode);
    }
    FragmentRun run = new FragmentRun(fragment, mode == Messages.Mode.READ_BEFORE_UPDATE);
    int index = 0;
    try (var _ = WorkMeter.openBudget(computeBudget(mode, statements.size()))) {
      if (request.readBoolean()) {
        new SessionFence(ByteString.wrap(request.readBytes())).lockRow(fragment);
      }
      for (; index < Math.min(statements.size(), declinedIndex); index++) {
        CompiledProgram program = statements.get(index);
        if (index == 0 || !program.equals(statements.get(index - 1))) {
          program.getRelations().forEach(run::checkVersion);
        }
        program.runStatement(request, run, response);
        response.overwriteInt(RESULT_COUNT_OFFSET, index + 1);
      }
    } catch (WorkMeter.BudgetExceededException _) {
      if (mode == Messages.Mode.LOCKED || mode == Messages.Mode.LOCKED_IN_PARALLEL) {
        // The transaction continues, with the writes of the earlier statements only.
        fragment.discardWrites();
        return runLeadingStatements(fragment, requestBytes, index);
      }
    } catch (DatabaseException failure) {
      if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
        throw failure; // It aborts the attempt, and is no result of the statement.
      }
      Messages.ERROR_CODEC.write(response, failure.getReport());
      return finishResponse(response, Messages.Status.FAILED, mode);
    }
    return finishResponse(
        response,
        index == statements.size() ? Messages.Status.COMPLETE : Messages.Status.DECLINED,
        mode);
  }

  private static long computeBudget(Messages.Mode mode, int statementCount) {
    int factor = mode == Messages.Mode.LOCKED_IN_PARALLEL ? PARALLEL_BUDGET_FACTOR : 1;
    return WorkMeter.EVENT_LOOP_BUDGET_UNITS * factor
        + (long) BUDGET_UNITS_PER_STATEMENT * statementCount;
  }

  private static ProcedureResult finishResponse(
      BinaryWriter response, Messages.Status status, Messages.Mode mode) {
    response.getBuffer()[0] = (byte) status.ordinal();
    boolean isFailed =
        mode == Messages.Mode.AUTOCOMMIT
            ? status != Messages.Status.COMPLETE
            : status == Messages.Status.FAILED;
    return new ProcedureResult(response.toByteArray(), isFailed);
  }

  /** Returns the program of each statement, or null if one is neither attached nor cached. */
  private @Nullable List<CompiledProgram> readPrograms(BinaryReader request) {
    int statementCount = request.readVarInt();
    List<CompiledProgram> statements = new ArrayList<>(statementCount);
    for (int index = 0; index < statementCount; index++) {
      ProgramId id = ProgramId.read(request);
      byte[] encodedProgram = request.readBoolean() ? request.readBytes() : null;
      CompiledProgram program = programs.get(id);
      if (program == null && encodedProgram != null) {
        program = new CompiledProgram(encodedProgram);
        programs.put(id, program);
        cachedBytes += encodedProgram.length;
      }
      if (program != null) {
        statements.add(program);
      }
    }
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= programs.pollFirstEntry().getValue().getEncodedLength();
    }
    return statements.size() == statementCount ? statements : null;
  }
}
