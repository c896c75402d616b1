package io.lepanto.keyed;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.optimizer.StatisticsProvider;
import io.lepanto.sql.plan.Plan;
import io.lepanto.transaction.LockMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A statement that touches only known keys, and so runs as a procedure at the fragments that hold
 * them. Sessions may share an instance.
 */
public final class KeyedStatement {
  private static final long NO_TABLE_ID = -1;

  private final GatewayInput input;
  private final Program program;
  private final byte[] encodedProgram;
  private final ProgramId programId;
  private final int[] sentColumnIndexes;
  private final Traits traits;
  private final int shapeHash;
  private final long onlyReadTableId;
  private final List<Long> writtenTableIds;
  private final Stages stages;
  private final StatementSummary summary;

  /** Not null if this stage uses no table. */
  private final @Nullable CompiledProgram gatewayProgram;

  private final boolean readsRanges;
  private volatile boolean hasBeenSent;
  private volatile boolean wasDeclined;

  /**
   * What routing needs to know about a statement.
   *
   * @param needsAllFragments whether it writes or locks every copy of a replicated table
   * @param readsAllFragments whether every fragment joins each row with its part of a table
   * @param isSplittable whether the result is the union of the results of the gateway's rows
   * @param changesRows whether it updates or deletes, and so is likely to meet other writers
   */
  record Traits(
      boolean isReadOnly,
      boolean needsAllFragments,
      boolean readsAllFragments,
      boolean isSplittable,
      boolean changesRows) {}

  /** {@code program} is one stage of the statement that {@code summary} describes. */
  KeyedStatement(GatewayInput input, Program program, StatementSummary summary, Stages stages) {
    this.stages = stages;
    this.summary = summary;
    this.input = input;
    this.program = program;
    encodedProgram = RecordCodec.of(Program.class).encode(program);
    programId = ProgramId.compute(encodedProgram);
    sentColumnIndexes = Rows.findIndexes(input.getColumns(), program.sentColumns());
    List<Program.Write> writes = program.listSteps(Program.Write.class);
    List<Program.Lookup> lookups = program.listSteps(Program.Lookup.class);
    readsRanges = program.listSteps(Program.Step.class).stream().anyMatch(Program::multipliesRows);
    shapeHash = program.computeShapeHash();
    gatewayProgram =
        lookups.isEmpty() && writes.isEmpty() && program.initPipelines().isEmpty()
            ? new CompiledProgram(program, encodedProgram.length)
            : null;
    onlyReadTableId =
        lookups.size() == 1 && !lookups.getFirst().schema().isReplicated()
            ? lookups.getFirst().schema().tableId()
            : NO_TABLE_ID;
    writtenTableIds = writes.stream().map(step -> step.write().table().schema().tableId()).toList();
    boolean readsAllFragments =
        lookups.stream().anyMatch(step -> step.getExtent().readsAllFragments());
    boolean usesOnlyReplicatedTables = !input.hasDistributionKey() && !readsAllFragments;
    traits =
        new Traits(
            summary.isReadOnly(),
            program.writesReplicatedTable()
                || (usesOnlyReplicatedTables && takesExclusiveLocks(program)),
            readsAllFragments,
            program.isSplittable(),
            writes.stream().anyMatch(step -> !step.write().oldKey().isEmpty()));
  }

  /**
   * Returns the keyed form of {@code plan}, or null if it has none.
   *
   * @param relations the tables and views whose change makes the plan stale
   * @param locksRows whether a query has FOR UPDATE
   */
  public static @Nullable KeyedStatement compile(
      Plan plan,
      List<RelationVersion> relations,
      boolean locksRows,
      StatisticsProvider statistics) {
    Map<Long, Boolean> isSmallByTableId = new HashMap<>();
    Predicate<TableDescriptor> isSmall =
        table ->
            isSmallByTableId.computeIfAbsent(
                table.schema().tableId(),
                _ -> statistics.estimateRowCount(table) <= Program.MAX_ROW_COUNT);
    return relations.isEmpty()
        ? null
        : new KeyedCompiler(plan, new KeyedPlanner.Options(relations, locksRows, isSmall))
            .compileStatement();
  }

  private static boolean takesExclusiveLocks(Program program) {
    return program.listSteps(Program.Lookup.class).stream()
        .anyMatch(step -> step.lockMode() == LockMode.EXCLUSIVE);
  }

  /** Returns the names of the indexes that the statement reads. */
  public List<String> getIndexNames() {
    return summary.indexNames();
  }

  /** Returns whether it reads a distributed table without a key. */
  public boolean readsAllFragments() {
    return summary.extent().readsAllFragments();
  }

  StatementSummary getSummary() {
    return summary;
  }

  /** Returns whether it needs a {@link StagedRun}, and so cannot travel with other statements. */
  boolean isSequential() {
    return stages.isSequential() || readsAllFragments();
  }

  boolean isSubquery() {
    return program.isSubquery();
  }

  boolean usesTables() {
    return gatewayProgram == null;
  }

  /** Runs a stage that uses no table. {@code rows} is null for the first stage. */
  KeyedOutcome runAtGateway(
      @Nullable List<List<@Nullable Object>> rows, Invocation invocation, FragmentRun run) {
    StatementContext context = invocation.context();
    try (var _ = WorkMeter.openBudget(WorkMeter.EVENT_LOOP_BUDGET_UNITS)) {
      List<List<@Nullable Object>> numberedRows =
          rows == null
              ? input.computeRows(context, invocation.sequenceValues())
              : Rows.addOrdinals(rows);
      Rows.checkRowCount(numberedRows.size());
      run.startStatement(context);
      return KeyedOutcome.createSuccess(
          Objects.requireNonNull(gatewayProgram)
              .runAtGateway(numberedRows, sentColumnIndexes, run));
    } catch (WorkMeter.BudgetExceededException _) {
      return KeyedOutcome.DECLINED;
    }
  }

  Stages getStages() {
    return stages;
  }

  /** Returns whether this stage itself writes. */
  boolean hasWrite() {
    return !writtenTableIds.isEmpty();
  }

  boolean hasGlobalAggregate() {
    return program.root().steps().stream().anyMatch(Program::isGlobalAggregate);
  }

  /** Returns whether it has been declined after some of its writes. */
  boolean needsDataflow() {
    return wasDeclined
        || (!stages.successors().isEmpty() && stages.successors().getLast().wasDeclined);
  }

  /** Returns whether the statement neither writes nor locks rows. */
  public boolean isReadOnly() {
    return traits.isReadOnly();
  }

  /**
   * Returns whether a fragment is likely to decline it: it reads ranges, or was declined before.
   */
  boolean isDeclinable() {
    return readsRanges || wasDeclined;
  }

  void markDeclinable() {
    wasDeclined = true;
  }

  /** Returns a hash that statements share if they differ only in their constants. */
  int getShapeHash() {
    return shapeHash;
  }

  /**
   * Returns the id of the only table that it reads, if that is distributed, or else of no table.
   */
  long getOnlyReadTableId() {
    return onlyReadTableId;
  }

  boolean writesTable(long tableId) {
    return writtenTableIds.contains(tableId);
  }

  Traits getTraits() {
    return traits;
  }

  GatewayInput getInput() {
    return input;
  }

  int getOutputCount() {
    return program.root().outputs().size();
  }

  /** Writes the program's id, and the program itself the first time or if {@code isRequired}. */
  void writeProgram(BinaryWriter writer, boolean isRequired) {
    programId.write(writer);
    boolean includesProgram = isRequired || !hasBeenSent;
    writer.writeBoolean(includesProgram);
    if (includesProgram) {
      hasBeenSent = true;
      writer.writeBytes(encodedProgram);
    }
  }

  /** Writes the context and the gateway's {@code rows}, as {@link CompiledProgram} reads them. */
  void writeArguments(
      BinaryWriter writer, StatementContext context, List<List<@Nullable Object>> rows) {
    for (int index : program.sentParameters()) {
      writer.writeValue(context.parameters().get(index));
    }
    writer.writeLong(context.transactionTimestamp());
    writer.writeLong(context.statementTimestamp());
    writer.writeString(context.timeZone());
    writer.writeVarInt(context.fragmentCount());
    if (program.readsSettings()) {
      writer.writeVarInt(context.settings().size());
      context
          .settings()
          .forEach(
              (name, value) -> {
                writer.writeString(name);
                writer.writeString(value);
              });
    }
    writer.writeVarInt(rows.size());
    for (List<@Nullable Object> row : rows) {
      writer.writeVarInt(Rows.getOrdinal(row));
      for (int index : sentColumnIndexes) {
        writer.writeValue(row.get(index));
      }
    }
  }
}
