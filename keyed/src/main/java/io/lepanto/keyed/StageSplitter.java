package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a program that uses indexes into {@link Stages}. A new stage begins at each step whose
 * rows may be on another fragment than those of the preceding steps.
 */
final class StageSplitter {
  private record Stage(List<Program.Step> steps, Set<List<Expression>> distributionKeys) {
    Stage() {
      this(new ArrayList<>(), new LinkedHashSet<>());
    }

    boolean hasStep(Class<? extends Program.Step> type) {
      return steps.stream().anyMatch(type::isInstance);
    }
  }

  private final Program program;
  private final GatewayInput input;
  private final Map<Program.Step, List<List<Expression>>> keysByStep;
  private final List<Stage> stages = new ArrayList<>(List.of(new Stage()));
  private final List<PlanNode.Write> indexWrites = new ArrayList<>();
  private boolean isSingleRow;
  private boolean startsWithSingleRow;

  /** {@code input} has only the distribution keys of the init pipelines. */
  StageSplitter(
      Program program, GatewayInput input, Map<Program.Step, List<List<Expression>>> keysByStep) {
    this.program = program;
    this.input = input;
    this.keysByStep = keysByStep;
    isSingleRow = input.isSingleRow();
    startsWithSingleRow = isSingleRow;
  }

  /** Returns null if the program cannot be divided. */
  @Nullable KeyedStatement createStatement() {
    for (Program.Step step : program.root().steps()) {
      if (!assignStep(step)) {
        return null;
      }
    }
    List<Column> entryColumns =
        indexWrites.stream().flatMap(write -> listColumns(write).stream()).distinct().toList();
    boolean writesAtOnce =
        indexWrites.isEmpty()
            || (stages.size() == 1
                && input.getColumns().containsAll(entryColumns)
                && program.root().steps().stream().allMatch(StageSplitter::keepsAllRows));
    List<Column> outputs = new ArrayList<>(program.root().outputs());
    if (!writesAtOnce) {
      outputs.addAll(entryColumns);
    }
    List<Column> source = writesAtOnce ? input.getColumns() : outputs;
    List<Stages.IndexWrite> writes =
        indexWrites.stream().map(write -> createIndexWrite(write, source)).toList();
    List<KeyedStatement> successors = new ArrayList<>();
    for (int index = stages.size() - 1; index > 0; index--) {
      Stage stage = stages.get(index);
      List<Column> received = listReceivedColumns(stage, outputs);
      GatewayInput stageInput = GatewayInput.createForRows(program.parameterCount(), received);
      if (!stage.distributionKeys().stream().allMatch(stageInput::tryAddDistributionKey)) {
        return null;
      }
      successors.addFirst(
          new KeyedStatement(
              stageInput,
              program.withRoot(received, stage.steps(), outputs),
              program,
              Stages.NONE));
      outputs = received;
    }
    Stage first = stages.getFirst();
    first.distributionKeys().forEach(input::tryAddDistributionKey);
    return new KeyedStatement(
        input,
        program.withRoot(listReceivedColumns(first, outputs), first.steps(), outputs),
        program,
        new Stages(
            successors, writes, writesAtOnce, program.root().outputs().size(), isUniqueLookup()));
  }

  private boolean assignStep(Program.Step step) {
    Stage stage = stages.getLast();
    List<List<Expression>> keys = keysByStep.getOrDefault(step, List.of());
    if (step instanceof Program.Write(PlanNode.Write write)
        && write.table().isIndex()
        && !stage.distributionKeys().containsAll(keys)) {
      Stream.of(
              new PlanNode.Write(
                  write.input(), write.table(), write.oldKey(), List.of(), List.of(), null),
              new PlanNode.Write(
                  write.input(), write.table(), List.of(), write.newRow(), List.of(), null))
          .filter(part -> !listColumns(part).isEmpty())
          .forEach(indexWrites::add);
      return true;
    }
    if (!indexWrites.isEmpty() && !keepsAllRows(step)) {
      return false;
    }
    if (needsNewStage(stage, step, keys)) {
      if (stage.hasStep(Program.Write.class)
          || stage.hasStep(Program.Aggregate.class)
          || !program.initPipelines().isEmpty()
          || program.writesReplicatedTable()) {
        return false;
      }
      stage = new Stage();
      stages.add(stage);
      startsWithSingleRow = isSingleRow;
    } else if (stages.size() > 1
        && stage.hasStep(Program.Aggregate.class)
        && keysByStep.containsKey(step)) {
      return false; // Without input rows the stage runs on any fragment, and still has a row here.
    }
    stage.steps().add(step);
    stage.distributionKeys().addAll(keys);
    isSingleRow &=
        !(step instanceof Program.Lookup lookup) || lookup.access().isPoint(lookup.schema());
    return true;
  }

  private boolean needsNewStage(Stage stage, Program.Step step, List<List<Expression>> keys) {
    boolean isFirst = stages.size() == 1;
    if (step instanceof Program.AllRowsStep) {
      return !startsWithSingleRow && !stage.distributionKeys().isEmpty();
    } else if (stage.distributionKeys().containsAll(keys)) {
      return false;
    }
    // Two parameters for the keys of tables are likely to be equal, which routing checks.
    boolean comparesIndexKey =
        !stage.distributionKeys().isEmpty()
            && (isIndexLookup(step)
                || stage.steps().stream().anyMatch(StageSplitter::isIndexLookup));
    return !isFirst
        || comparesIndexKey
        || !keys.stream().flatMap(List::stream).allMatch(input::canEvaluate);
  }

  private static boolean isIndexLookup(Program.Step step) {
    return step instanceof Program.Lookup lookup && lookup.indexName() != null;
  }

  private static boolean keepsAllRows(Program.Step step) {
    return step instanceof Program.Compute
        || step instanceof Program.ComputeByOrdinal
        || step instanceof Program.Write;
  }

  private boolean isUniqueLookup() {
    List<Program.Step> first = stages.getFirst().steps();
    List<Program.Step> last = stages.getLast().steps();
    return stages.size() == 2
        && input.isSingleRow()
        && first.size() == 1
        && first.getFirst() instanceof Program.Lookup lookup
        && lookup.access().isPoint(lookup.schema())
        && last.size() > 1
        && last.get(1) instanceof Program.Verify;
  }

  /** Returns the columns that {@code stage} reads or returns, and does not set itself. */
  private static List<Column> listReceivedColumns(Stage stage, List<Column> outputs) {
    Set<Column> columns = new LinkedHashSet<>(outputs);
    stage.distributionKeys().forEach(key -> columns.addAll(Expressions.listColumns(key)));
    stage.steps().forEach(step -> columns.addAll(listReadColumns(step)));
    stage.steps().forEach(step -> listSetColumns(step).forEach(columns::remove));
    return List.copyOf(columns);
  }

  private static List<Column> listReadColumns(Program.Step step) {
    return switch (step) {
      case Program.Compute compute -> Expressions.listColumns(List.of(compute.expression()));
      case Program.ComputeByOrdinal compute -> Expressions.listColumns(compute.expressions());
      case Program.Filter filter -> Expressions.listColumns(List.of(filter.condition()));
      case Program.Verify verify -> Expressions.listColumns(List.of(verify.condition()));
      case Program.Lookup lookup -> Expressions.listColumns(lookup.access().listExpressions());
      case Program.Write write -> listColumns(write.write());
      case Program.Sort sort -> sort.keys().stream().map(SortKey::column).toList();
      case Program.Limit _ -> List.of();
      case Program.Aggregate aggregate ->
          Stream.concat(
                  aggregate.groupColumns().stream(),
                  aggregate.calls().stream().flatMap(call -> call.listInputs().stream()))
              .toList();
    };
  }

  private static List<Column> listSetColumns(Program.Step step) {
    return switch (step) {
      case Program.Compute compute -> List.of(compute.column());
      case Program.ComputeByOrdinal compute -> List.of(compute.column());
      case Program.Lookup lookup ->
          Stream.concat(lookup.columns().stream(), Stream.ofNullable(lookup.mark())).toList();
      case Program.Aggregate aggregate ->
          aggregate.calls().stream().map(AggregateCall::output).toList();
      default -> List.of();
    };
  }

  private static List<Column> listColumns(PlanNode.Write write) {
    return Stream.concat(write.oldKey().stream(), write.newRow().stream()).toList();
  }

  private Stages.IndexWrite createIndexWrite(PlanNode.Write write, List<Column> source) {
    TableSchema schema = write.table().schema();
    List<Column> columns = listColumns(write);
    GatewayInput entries = GatewayInput.createForRows(0, columns);
    entries.tryAddDistributionKey(
        Expressions.selectReferences(columns, schema.distributionColumns()));
    Program writer =
        new Program(
            program.relations(),
            entries.getColumns(),
            0,
            List.of(),
            columns,
            false,
            false,
            List.of(),
            new Program.Pipeline(List.of(new Program.Write(write)), List.of()));
    return new Stages.IndexWrite(
        new KeyedStatement(entries, writer, writer, Stages.NONE),
        Rows.findIndexes(source, columns),
        schema.keyColumns().size());
  }
}
