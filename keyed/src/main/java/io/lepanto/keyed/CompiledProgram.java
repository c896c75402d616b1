package io.lepanto.keyed;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.operator.function.DeferredError;
import io.lepanto.operator.function.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The executable form of a {@link Program}. It belongs to the event loop. */
final class CompiledProgram {
  private record CompiledPipeline(List<CompiledStep> steps, int[] outputIndexes) {
    List<List<@Nullable Object>> run(List<List<@Nullable Object>> inputRows, FragmentRun run) {
      List<List<@Nullable Object>> rows = inputRows;
      for (CompiledStep step : steps) {
        rows = step.apply(rows, run);
      }
      return rows;
    }
  }

  /** The budget of the event loop thus bounds a response, and a larger result is streamed. */
  private static final int RESULT_BYTES_PER_WORK_UNIT = 2;

  private final Program program;
  private final int encodedLength;
  private final int[] sentColumnIndexes;
  private final List<CompiledPipeline> initPipelines;
  private final CompiledPipeline root;

  CompiledProgram(byte[] encodedProgram) {
    this(RecordCodec.of(Program.class).decode(encodedProgram), encodedProgram.length);
  }

  CompiledProgram(Program program, int encodedLength) {
    this.program = program;
    this.encodedLength = encodedLength;
    sentColumnIndexes = Rows.findIndexes(program.layout(), program.sentColumns());
    initPipelines = program.initPipelines().stream().map(this::compilePipeline).toList();
    root = compilePipeline(program.root());
  }

  int getEncodedLength() {
    return encodedLength;
  }

  List<RelationVersion> getRelations() {
    return program.relations();
  }

  /** Runs one statement on the arguments that {@code request} holds next, and writes its result. */
  void runStatement(BinaryReader request, FragmentRun run, BinaryWriter response) {
    run.startStatement(readContext(request));
    List<List<@Nullable Object>> inputRows = readRows(request);
    for (int index = 0; index < initPipelines.size(); index++) {
      // No expression reads this parameter earlier, so none has cached its previous value.
      run.getContext()
          .parameters()
          .set(
              program.parameterCount() + index,
              evaluateInitPipeline(initPipelines.get(index), run));
    }
    try {
      writeResult(root.run(inputRows, run), response);
    } catch (DatabaseException error) {
      throw program.isSubquery() && DeferredError.isDeferrable(error)
          ? new WorkMeter.BudgetExceededException()
          : error;
    }
  }

  /** Runs a root that uses no table, on the columns of {@code gatewayRows} at the given indexes. */
  synchronized KeyedResult runAtGateway(
      List<List<@Nullable Object>> gatewayRows, int[] columnIndexes, FragmentRun run) {
    List<List<@Nullable Object>> rows = new ArrayList<>(gatewayRows.size());
    for (List<@Nullable Object> gatewayRow : gatewayRows) {
      List<@Nullable Object> row =
          Rows.createRow(program.layout().size(), Rows.getOrdinal(gatewayRow));
      for (int index = 0; index < columnIndexes.length; index++) {
        row.set(sentColumnIndexes[index], gatewayRow.get(columnIndexes[index]));
      }
      rows.add(row);
    }
    List<List<@Nullable Object>> output = new ArrayList<>();
    for (List<@Nullable Object> row : root.run(rows, run)) {
      output.add(Rows.selectValues(row, root.outputIndexes()));
      WorkMeter.addWork(Rows.countBytes(output.getLast()) / RESULT_BYTES_PER_WORK_UNIT);
    }
    return new KeyedResult(output.size(), output);
  }

  /** Returns the scalar of {@code pipeline}, or the error that is thrown if a row needs it. */
  private @Nullable Object evaluateInitPipeline(CompiledPipeline pipeline, FragmentRun run) {
    List<List<@Nullable Object>> emptyRow = new ArrayList<>(1);
    emptyRow.add(Rows.createRow(program.layout().size(), 0));
    try {
      List<List<@Nullable Object>> rows = pipeline.run(emptyRow, run);
      if (rows.size() > 1) {
        return DeferredError.createCardinalityError();
      }
      return rows.isEmpty() ? null : rows.getFirst().get(pipeline.outputIndexes()[0]);
    } catch (DatabaseException error) {
      if (!DeferredError.isDeferrable(error)) {
        throw error;
      }
      return error;
    }
  }

  private CompiledPipeline compilePipeline(Program.Pipeline pipeline) {
    return new CompiledPipeline(
        pipeline.steps().stream()
            .map(step -> CompiledStep.compile(step, program.layout()))
            .toList(),
        Rows.findIndexes(program.layout(), pipeline.outputs()));
  }

  private StatementContext readContext(BinaryReader request) {
    @Nullable Object[] parameters = new Object[program.parameterCount() + initPipelines.size()];
    for (int index : program.sentParameters()) {
      parameters[index] = request.readValue();
    }
    return new StatementContext(
        Arrays.<@Nullable Object>asList(parameters),
        request.readLong(),
        request.readLong(),
        request.readString(),
        request.readVarInt(),
        program.readsSettings() ? readSettings(request) : Map.of());
  }

  private static Map<String, String> readSettings(BinaryReader request) {
    Map<String, String> settings = new HashMap<>();
    for (int remaining = request.readVarInt(); remaining > 0; remaining--) {
      settings.put(request.readString(), request.readString());
    }
    return settings;
  }

  private List<List<@Nullable Object>> readRows(BinaryReader request) {
    int rowCount = request.readVarInt();
    List<List<@Nullable Object>> rows = new ArrayList<>(rowCount);
    while (rows.size() < rowCount) {
      List<@Nullable Object> row = Rows.createRow(program.layout().size(), request.readVarInt());
      for (int index : sentColumnIndexes) {
        row.set(index, request.readValue());
      }
      rows.add(row);
    }
    return rows;
  }

  private void writeResult(List<List<@Nullable Object>> rows, BinaryWriter response) {
    response.writeVarInt(rows.size());
    if (root.outputIndexes().length == 0) {
      return;
    }
    for (List<@Nullable Object> row : rows) {
      response.writeVarInt(Rows.getOrdinal(row));
      for (int index : root.outputIndexes()) {
        int previousSize = response.getSize();
        response.writeValue(row.get(index));
        WorkMeter.addWork((response.getSize() - previousSize) / RESULT_BYTES_PER_WORK_UNIT);
      }
    }
  }
}
