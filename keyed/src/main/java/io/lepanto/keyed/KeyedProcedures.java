package io.lepanto.keyed;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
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

  private final LinkedHashMap<ProgramId, CompiledProgram> programs =
      new LinkedHashMap<>(16, 0.75f, true);
  private long cachedBytes;

  @Override
  public ProcedureResult runProcedure(ProcedureContext fragment, byte[] requestBytes) {
    BinaryReader request = new BinaryReader(requestBytes);
    Messages.Mode mode = Messages.MODES.get(request.readByte());
    List<CompiledProgram> statements = readPrograms(request);
    FragmentRun run = new FragmentRun(fragment, mode);
    BinaryWriter response = new BinaryWriter(32);
    response.writeByte(0);
    response.writeInt(0);
    Messages.Status status =
        statements == null
            ? Messages.Status.UNKNOWN_PROGRAM
            : runStatements(statements, request, run, response);
    response.getBuffer()[0] = (byte) status.ordinal();
    boolean isFailed =
        mode == Messages.Mode.AUTOCOMMIT
            ? status != Messages.Status.COMPLETE
            : status == Messages.Status.FAILED;
    return new ProcedureResult(response.toByteArray(), isFailed);
  }

  private static Messages.Status runStatements(
      List<CompiledProgram> statements,
      BinaryReader request,
      FragmentRun run,
      BinaryWriter response) {
    try {
      for (int index = 0; index < statements.size(); index++) {
        CompiledProgram program = statements.get(index);
        if (index == 0 || !program.equals(statements.get(index - 1))) {
          program.getRelations().forEach(run::checkVersion);
        }
        program.runStatement(request, run, response);
        response.overwriteInt(RESULT_COUNT_OFFSET, index + 1);
      }
      return Messages.Status.COMPLETE;
    } catch (FragmentRun.RowLimitException _) {
      return Messages.Status.DECLINED;
    } catch (DatabaseException failure) {
      if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
        throw failure; // It aborts the attempt, and is no result of the statement.
      }
      Messages.ERROR_CODEC.write(response, failure.getReport());
      return Messages.Status.FAILED;
    }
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
