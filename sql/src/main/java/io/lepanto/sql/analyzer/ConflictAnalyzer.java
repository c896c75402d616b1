package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.query.ExpressionAnalyzer;
import io.lepanto.sql.analyzer.query.FunctionAnalyzer;
import io.lepanto.sql.analyzer.query.WindowPlanner;
import io.lepanto.sql.analyzer.query.WindowUse;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.security.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lowers ON CONFLICT to joins of the proposed rows with the existing ones. Under serializable
 * isolation that is exact: a concurrent insert of the same key makes one transaction retry.
 */
final class ConflictAnalyzer {
  /** A unique key: {@code columns} of the target are the primary key of {@code keyTable}. */
  private record Arbiter(List<Integer> columns, TableDescriptor keyTable) {}

  private final Scope scope;
  private final AnalysisContext context;
  private final WritePlanner writes;
  private final FunctionAnalyzer functions;
  private final TableDescriptor table;
  private final boolean isSingleRow;
  private final List<Column> proposedRow;
  private final List<Ordering> sourceOrder = new ArrayList<>();

  /** A proposed row that violates one of these conflicts with nothing, so the write reports it. */
  private final List<Expression> rowConstraints;

  private PlanNode plan;
  private List<Column> oldRow = List.of();

  ConflictAnalyzer(
      Scope scope, WritePlanner writes, QueryResult source, Map<Integer, Expression> values) {
    this.scope = scope;
    this.writes = writes;
    context = scope.getContext();
    functions = new FunctionAnalyzer(scope, new ExpressionAnalyzer(scope));
    table = writes.getTable();
    isSingleRow = isSingleRow(source.input());
    List<Output> sortOutputs =
        source.ordering().stream()
            .map(
                key ->
                    new Output(
                        "sort_key", new ColumnReference(key.column()), AnalysisErrors.NO_POSITION))
            .toList();
    plan = writes.completeRow(source.input(), values, sortOutputs);
    List<Column> columns = plan.getOutputs();
    proposedRow = columns.subList(0, table.columns().size());
    rowConstraints = writes.listRowConstraints(proposedRow);
    for (SortKey key : source.ordering()) {
      Column column = columns.get(proposedRow.size() + sourceOrder.size());
      sourceOrder.add(
          new Ordering(new ColumnReference(column), key.isDescending(), key.nullsFirst()));
    }
  }

  private static boolean isSingleRow(PlanNode source) {
    return switch (source) {
      case PlanNode.Values values -> values.rows().size() == 1;
      case PlanNode.Project project -> isSingleRow(project.input());
      default -> false;
    };
  }

  /** Returns the columns of the row that DO UPDATE replaces, and none for DO NOTHING. */
  List<Column> getOldRow() {
    return oldRow;
  }

  PlanNode.Write analyzeOnConflict(DataStatement.OnConflict clause, String targetName) {
    List<Arbiter> arbiters = resolveArbiters(clause);
    if (clause.constraint() != null || !clause.columns().isEmpty()) {
      writes.requirePrivilege(Privilege.SELECT, arbiters.getFirst().columns());
    }
    return clause.assignments().isEmpty()
        ? planDoNothing(arbiters)
        : planDoUpdate(clause, arbiters.getFirst(), targetName);
  }

  private List<Arbiter> resolveArbiters(DataStatement.OnConflict clause) {
    List<Arbiter> arbiters = new ArrayList<>();
    if (table.hasPrimaryKey()) {
      arbiters.add(new Arbiter(table.schema().keyColumns(), table));
    }
    table.listValidIndexes().stream()
        .filter(IndexDescriptor::isUnique)
        .filter(
            index -> clause.constraint() == null || index.kind() == IndexDescriptor.Kind.CONSTRAINT)
        .forEach(index -> arbiters.add(new Arbiter(index.columns(), index.table())));
    Identifier constraint = clause.constraint();
    if (constraint != null) {
      arbiters.removeIf(arbiter -> !arbiter.keyTable().primaryKeyName().equals(constraint.name()));
      if (arbiters.isEmpty()) {
        throw createError(
            SqlState.UNDEFINED_OBJECT,
            "constraint \"%s\" for table \"%s\" does not exist"
                .formatted(constraint.name(), table.name()));
      }
    } else if (!clause.columns().isEmpty()) {
      Set<Integer> columns =
          clause.columns().stream().map(writes::resolveColumn).collect(Collectors.toSet());
      arbiters.removeIf(arbiter -> !Set.copyOf(arbiter.columns()).equals(columns));
      if (arbiters.isEmpty()) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification");
      }
    } else if (!clause.assignments().isEmpty()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name",
          clause.position());
    }
    return arbiters;
  }

  private PlanNode.Write planDoNothing(List<Arbiter> arbiters) {
    for (Arbiter arbiter : arbiters) {
      PlanNode.Scan scan = context.createScan(arbiter.keyTable());
      joinExistingRows(JoinType.ANTI, scan, arbiter, arbiter.keyTable().schema().keyColumns());
    }
    // A row that displaced others under one key must not itself be displaced under a later key,
    // because which of those rows then remain depends on processing the rows one at a time.
    List<Expression> displacedNone = new ArrayList<>();
    for (int index = 0; index < arbiters.size() && !isSingleRow; index++) {
      Arbiter arbiter = arbiters.get(index);
      Expression isKept = addCounterTest("row_number", arbiter, sourceOrder);
      if (!displacedNone.isEmpty()) {
        Expression refusal =
            functions.createFailure(
                SqlState.FEATURE_NOT_SUPPORTED,
                "ON CONFLICT DO NOTHING without a conflict target is not supported for proposed rows"
                    + " that conflict with each other under several constraints");
        List<When> branches =
            List.of(
                new When(isKept, Constant.TRUE),
                new When(Expressions.combineOperands(true, displacedNone), Constant.FALSE));
        isKept = new Case(branches, refusal, DataType.BOOLEAN);
      }
      if (index < arbiters.size() - 1) {
        displacedNone.add(addCounterTest("count", arbiter, List.of()));
      }
      plan = new PlanNode.Filter(plan, isKept);
    }
    return writes.createWrite(plan, List.of(), proposedRow);
  }

  /**
   * Returns whether a counter over the proposed rows with an equal key is 1, or the key is NULL.
   */
  private Expression addCounterTest(String functionName, Arbiter arbiter, List<Ordering> order) {
    return acceptNonConflictingRows(
        arbiter, Expressions.createBigintEquality(addCounter(functionName, arbiter, order), 1));
  }

  /** Returns whether no later proposed row has an equal key. */
  private Expression addLastRowTest(Arbiter arbiter) {
    Expression number = new ColumnReference(addCounter("row_number", arbiter, sourceOrder));
    Expression count = new ColumnReference(addCounter("count", arbiter, List.of()));
    return acceptNonConflictingRows(
        arbiter, new Comparison(ComparisonOperator.EQUAL, number, count));
  }

  private Column addCounter(String functionName, Arbiter arbiter, List<Ordering> order) {
    List<Expression> key = Expressions.selectReferences(proposedRow, arbiter.columns());
    plan =
        WindowPlanner.addCounter(context, plan, functionName, new WindowUse.Definition(key, order));
    return plan.getOutputs().getLast();
  }

  /** Makes {@code test} also true for a row that has a NULL key or violates a constraint. */
  private Expression acceptNonConflictingRows(Arbiter arbiter, Expression test) {
    List<Expression> alternatives = new ArrayList<>();
    Expressions.selectReferences(proposedRow, arbiter.columns())
        .forEach(value -> alternatives.add(new IsNull(value)));
    alternatives.add(test);
    rowConstraints.forEach(constraint -> alternatives.add(new Not(constraint)));
    return Expressions.combineOperands(false, alternatives);
  }

  /** Returns the failure for a proposed row whose key an earlier one has written. */
  private Expression createSecondWriteFailure(Arbiter arbiter, List<Expression> updatedRow) {
    boolean keepsKey =
        arbiter.columns().stream()
            .allMatch(
                index ->
                    Expressions.createReferences(List.of(oldRow.get(index), proposedRow.get(index)))
                        .contains(updatedRow.get(index)));
    return keepsKey
        ? functions.createFailure(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time")
        : functions.createFailure(
            SqlState.FEATURE_NOT_SUPPORTED,
            "ON CONFLICT DO UPDATE that changes the conflict key is not supported for proposed rows with equal keys");
  }

  private void joinExistingRows(
      JoinType type, PlanNode.Scan scan, Arbiter arbiter, List<Integer> scanKey) {
    List<Expression> conditions = new ArrayList<>(rowConstraints);
    for (int index = 0; index < scanKey.size(); index++) {
      Expression proposed = new ColumnReference(proposedRow.get(arbiter.columns().get(index)));
      conditions.remove(new Not(new IsNull(proposed))); // The equality implies it.
      conditions.add(
          new Comparison(
              ComparisonOperator.EQUAL,
              proposed,
              new ColumnReference(scan.columns().get(scanKey.get(index)))));
    }
    plan = RowSource.createJoin(type, plan, scan, Expressions.combineOperands(true, conditions));
  }

  private PlanNode.Write planDoUpdate(
      DataStatement.OnConflict clause, Arbiter arbiter, String targetName) {

    PlanNode.Scan scan = context.createScan(table);
    oldRow = scan.columns();

    Scope updateScope =
        scope.withVariables(
            RangeVariable.concatenate(
                List.of(writes.createTarget(targetName, oldRow)),
                List.of(writes.createTarget("excluded", proposedRow))));
    List<Expression> updatedRow =
        writes.analyzeAssignments(updateScope, clause.assignments(), oldRow);
    Expression failure = createSecondWriteFailure(arbiter, updatedRow);
    if (!isSingleRow && clause.where() == null) {
      Expression isFirst = addCounterTest("row_number", arbiter, List.of());
      plan = new PlanNode.Filter(plan, Expressions.createChoice(isFirst, Constant.TRUE, failure));
    }
    joinExistingRows(JoinType.LEFT, scan, arbiter, arbiter.columns());
    Expression isNew = new IsNull(new ColumnReference(oldRow.get(arbiter.columns().getFirst())));
    if (clause.where() != null) {
      Expression condition =
          new ExpressionAnalyzer(updateScope.withClause(Clause.WHERE))
              .analyzeCondition(clause.where(), "WHERE");
      Expression isWritten = Expressions.createChoice(isNew, Constant.TRUE, condition);
      if (!isSingleRow) {
        isWritten =
            Expressions.createOptional(
                isWritten,
                Expressions.createChoice(addLastRowTest(arbiter), Constant.TRUE, failure));
      }
      plan = new PlanNode.Filter(plan, isWritten);
    }
    List<Expression> newValues =
        IntStream.range(0, proposedRow.size())
            .mapToObj(
                index ->
                    Expressions.createChoice(
                        isNew, new ColumnReference(proposedRow.get(index)), updatedRow.get(index)))
            .toList();
    return writes.createUpdate(plan, oldRow, newValues);
  }
}
