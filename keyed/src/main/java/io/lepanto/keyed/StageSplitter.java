package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a program into {@link Stages}. A new stage begins at each step whose rows may be on
 * another fragment than those of the preceding steps. A stage that uses no table runs at the
 * gateway.
 */
final class StageSplitter {
  private static final class Stage {
    final List<Program.Step> steps = new ArrayList<>();
    final Set<List<Expression>> distributionKeys = new LinkedHashSet<>();
    final boolean startsWithSingleRow;
    boolean readsAllFragments;

    /** Whether it begins or ends a join that has further stages. */
    boolean needsGateway;

    Stage(boolean startsWithSingleRow) {
      this.startsWithSingleRow = startsWithSingleRow;
    }

    boolean hasStep(Predicate<Program.Step> test) {
      return steps.stream().anyMatch(test);
    }

    Set<List<Expression>> getRoutingKeys() {
      return readsAllFragments ? Set.of() : distributionKeys;
    }
  }

  /** A step on {@code table}, whose key is in the leading {@code columns}. */
  private record RemoteStep(Program.Step step, TableSchema table, List<Column> columns) {}

  private final Program program;
  private final GatewayInput input;
  private final Map<Program.Step, List<List<Expression>>> keysByStep;
  private final List<Stage> stages = new ArrayList<>();

  /** The index writes and reference checks whose keys may be on other fragments. */
  private final List<RemoteStep> indexWrites = new ArrayList<>();

  /** The joins that span stages, so that the gateway must keep their outer rows. */
  private final Set<Column> gatewayRowIds = new HashSet<>();

  private boolean isSingleRow;
  private boolean assumesColocation;

  StageSplitter(
      Program program, GatewayInput input, Map<Program.Step, List<List<Expression>>> keysByStep) {
    this.program = program;
    this.input = input;
    this.keysByStep = keysByStep;
  }

  /**
   * Returns false if the program cannot be divided.
   *
   * @param mayAssumeColocation whether the first stage may need its keys to lie on one fragment
   */
  boolean assignSteps(boolean mayAssumeColocation) {
    List<List<Expression>> initKeys =
        program.initPipelines().stream()
            .flatMap(pipeline -> pipeline.steps().stream())
            .flatMap(step -> keysByStep.getOrDefault(step, List.of()).stream())
            .toList();
    assumesColocation = !initKeys.isEmpty() || program.hasVolatileInitPipeline();
    isSingleRow = input.isSingleRow();
    indexWrites.clear();
    stages.clear();
    stages.add(new Stage(isSingleRow));
    for (Program.Step step : program.root().steps()) {
      if (step instanceof Program.EndJoin(JoinType type, Column rowId, _)
          && !stages.getLast().steps.contains(new Program.BeginJoin(type, rowId))
          && gatewayRowIds.add(rowId)) {
        return assignSteps(mayAssumeColocation);
      } else if (!assignStep(step, mayAssumeColocation)) {
        return false;
      }
    }
    return program.initPipelines().isEmpty()
        || (stages.size() == 1
            && !stages.getFirst().readsAllFragments
            && initKeys.stream().allMatch(input::tryAddDistributionKey));
  }

  /** Returns whether routing can fail although a division into more stages could succeed. */
  boolean assumesColocation() {
    return assumesColocation;
  }

  /** Requires that {@link #assignSteps} has succeeded. */
  KeyedStatement createStatement(
      boolean isReadOnly, List<KeyedStatement> subqueries, @Nullable KeyedStatement fallback) {
    StatementSummary summary = StatementSummary.create(isReadOnly, program, subqueries);
    List<Column> entryColumns =
        indexWrites.stream().flatMap(write -> write.columns().stream()).distinct().toList();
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
        indexWrites.stream().map(write -> createIndexWrite(write, source, summary)).toList();
    List<KeyedStatement> successors = new ArrayList<>();
    for (int index = stages.size() - 1; index > 0; index--) {
      Stage stage = stages.get(index);
      List<Column> received = listReceivedColumns(stage, outputs);
      GatewayInput stageInput = GatewayInput.createForRows(program.parameterCount(), received);
      stage.getRoutingKeys().forEach(stageInput::tryAddDistributionKey);
      successors.addFirst(
          new KeyedStatement(
              stageInput, program.withRoot(received, stage.steps, outputs), summary, Stages.NONE));
      outputs = received;
    }
    Stage first = stages.getFirst();
    first.getRoutingKeys().forEach(input::tryAddDistributionKey);
    return new KeyedStatement(
        input,
        program.withRoot(listLiveColumns(first.steps, outputs), first.steps, outputs),
        summary,
        new Stages(
            subqueries,
            successors,
            writes,
            writesAtOnce,
            program.root().outputs().size(),
            subqueries.isEmpty() && isUniqueLookup(),
            fallback));
  }

  private boolean assignStep(Program.Step step, boolean mayAssumeColocation) {
    Stage stage = stages.getLast();
    List<List<Expression>> keys = keysByStep.getOrDefault(step, List.of());
    if (step instanceof Program.Write(PlanNode.Write write)
        && write.table().isIndex()
        && !stage.distributionKeys.containsAll(keys)) {
      Stream.of(
              new PlanNode.Write(
                  write.input(), write.table(), write.oldKey(), List.of(), List.of(), null),
              new PlanNode.Write(
                  write.input(), write.table(), List.of(), write.newRow(), List.of(), null))
          .filter(part -> !listColumns(part).isEmpty())
          .forEach(
              part ->
                  indexWrites.add(
                      new RemoteStep(
                          new Program.Write(part), part.table().schema(), listColumns(part))));
      return true;
    }
    if (step instanceof Program.CheckReference check
        && (!stage.distributionKeys.containsAll(keys)
            || indexWrites.stream().anyMatch(write -> write.table().equals(check.parent())))) {
      indexWrites.add(new RemoteStep(check, check.parent(), check.columns()));
      return true;
    }
    if (!indexWrites.isEmpty() && !keepsAllRows(step)) {
      return false;
    }
    boolean needsNewStage = !canAppend(stage, step, keys);
    if (!needsNewStage && needsColocation(stage, step, keys)) {
      needsNewStage = !mayAssumeColocation || stages.size() > 1 || stage.readsAllFragments;
      assumesColocation |= !needsNewStage;
    }
    if (needsNewStage) {
      if (stage.hasStep(Program.Write.class::isInstance) || program.writesReplicatedTable()) {
        return false;
      }
      stage = new Stage(isSingleRow);
      stages.add(stage);
    }
    stage.steps.add(step);
    stage.distributionKeys.addAll(keys);
    stage.readsAllFragments |= readsAllFragments(step);
    stage.needsGateway |= needsGateway(step);
    isSingleRow = Program.isGlobalAggregate(step) || (isSingleRow && !Program.multipliesRows(step));
    return true;
  }

  /** Returns whether {@code step} can continue {@code stage}, if all keys lie on one fragment. */
  private boolean canAppend(Stage stage, Program.Step step, List<List<Expression>> keys) {
    if (needsGateway(step)) {
      return !stage.hasStep(keysByStep::containsKey);
    } else if (readsAllFragments(step)) {
      return stage.steps.isEmpty();
    } else if (stage.needsGateway) {
      return !keysByStep.containsKey(step);
    } else if (keys.isEmpty()) {
      return true;
    } else if (stages.size() > 1 || stage.readsAllFragments) {
      // Without input rows a stage runs on any fragment, and a global aggregate still has a row.
      return stage.distributionKeys.containsAll(keys) && !stage.hasStep(Program::isGlobalAggregate);
    }
    // Unlike two parameters for the keys of tables, that of an index is unlikely to be equal.
    boolean comparesIndexKey =
        !stage.distributionKeys.isEmpty()
            && (isIndexLookup(step) || stage.hasStep(StageSplitter::isIndexLookup));
    return stage.distributionKeys.containsAll(keys)
        || (!comparesIndexKey && keys.stream().flatMap(List::stream).allMatch(input::canEvaluate));
  }

  /**
   * Returns whether {@code stage} would, with {@code step}, need different keys on one fragment.
   */
  private static boolean needsColocation(
      Stage stage, Program.Step step, List<List<Expression>> keys) {
    Set<List<Expression>> allKeys = new HashSet<>(stage.distributionKeys);
    if (allKeys.addAll(keys) && !stage.distributionKeys.isEmpty()) {
      return true;
    }
    boolean spansFragments =
        stage.readsAllFragments
            || (!stage.startsWithSingleRow
                && !allKeys.stream().flatMap(List::stream).allMatch(Expressions::isInvariant));
    // A fragment may decline a range after another one has written.
    return spansFragments
        && ((step instanceof Program.Write && stage.hasStep(Program::multipliesRows))
            || Program.combinesInputRows(
                Stream.concat(stage.steps.stream(), Stream.of(step)).toList()));
  }

  private boolean needsGateway(Program.Step step) {
    return (step instanceof Program.BeginJoin begin && gatewayRowIds.contains(begin.rowId()))
        || (step instanceof Program.EndJoin end && gatewayRowIds.contains(end.rowId()));
  }

  private static boolean readsAllFragments(Program.Step step) {
    return step instanceof Program.Lookup lookup && lookup.getExtent().readsAllFragments();
  }

  private static boolean isIndexLookup(Program.Step step) {
    return step instanceof Program.Lookup lookup && lookup.indexName() != null;
  }

  private static boolean keepsAllRows(Program.Step step) {
    return step instanceof Program.Compute
        || step instanceof Program.ComputeByOrdinal
        || step instanceof Program.CheckReference
        || step instanceof Program.Write;
  }

  private boolean isUniqueLookup() {
    List<Program.Step> first = stages.getFirst().steps;
    List<Program.Step> last = stages.getLast().steps;
    return stages.size() == 2
        && input.isSingleRow()
        && first.size() == 1
        && first.getFirst() instanceof Program.Lookup lookup
        && lookup.access().isPoint(lookup.schema())
        && last.size() > 1
        && last.get(1) instanceof Program.Verify;
  }

  /** Returns the columns that {@code stage} needs of the previous one, also for routing. */
  private static List<Column> listReceivedColumns(Stage stage, List<Column> outputs) {
    Set<Column> columns = new LinkedHashSet<>(listLiveColumns(stage.steps, outputs));
    stage.getRoutingKeys().forEach(key -> columns.addAll(Expressions.listColumns(key)));
    return List.copyOf(columns);
  }

  /** Returns the columns that {@code steps} read or return without having set them. */
  private static List<Column> listLiveColumns(List<Program.Step> steps, List<Column> outputs) {
    Set<Column> columns = new LinkedHashSet<>(outputs);
    for (Program.Step step : steps.reversed()) {
      List<Column> setColumns = Program.listSetColumns(step);
      columns.addAll(Expressions.listColumns(Program.listExpressions(step)));
      setColumns.forEach(columns::remove);
    }
    return List.copyOf(columns);
  }

  private static List<Column> listColumns(PlanNode.Write write) {
    return Stream.concat(write.oldKey().stream(), write.newRow().stream()).toList();
  }

  private Stages.IndexWrite createIndexWrite(
      RemoteStep write, List<Column> source, StatementSummary summary) {
    TableSchema schema = write.table();
    List<Column> columns = write.columns();
    GatewayInput entries = GatewayInput.createForRows(0, columns);
    entries.tryAddDistributionKey(
        Expressions.selectReferences(
            columns,
            schema.distributionColumns().stream().map(schema.keyColumns()::indexOf).toList()));
    Program writer =
        new Program(
            program.relations(),
            entries.getColumns(),
            0,
            List.of(),
            columns,
            false,
            false,
            false,
            List.of(),
            new Program.Pipeline(List.of(write.step()), List.of()));
    return new Stages.IndexWrite(
        new KeyedStatement(entries, writer, summary, Stages.NONE),
        Rows.findIndexes(source, columns),
        schema.keyColumns().size());
  }
}
