package io.lepanto.sql.analyzer;

import io.lepanto.sql.analyzer.query.FromClauseAnalyzer;
import io.lepanto.sql.analyzer.query.SelectAnalyzer;
import io.lepanto.sql.analyzer.query.WindowPlanner;
import io.lepanto.sql.analyzer.query.WindowUse;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.security.Privilege;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Analyzes UPDATE and DELETE, which both write the rows that a join with their target finds. */
final class UpdateAnalyzer {
  private final WritePlanner writes;
  private final String targetName;
  private final List<Column> oldRow;
  private final Scope scope;
  private final PlanNode matchingRows;

  private UpdateAnalyzer(
      Scope outerScope,
      FromItem.Table target,
      List<FromItem> from,
      @Nullable ValueExpression where) {
    AnalysisContext context = outerScope.getContext();
    TableDescriptor table = context.getWritableTable(target.name());
    writes = new WritePlanner(context, table);
    targetName = WritePlanner.getVariableName(target);
    PlanNode.Scan scan = context.createScan(table);
    oldRow = scan.columns();
    Scope fromScope = outerScope.createChild();
    RowSource source = new RowSource(scan, List.of(writes.createTarget(targetName, oldRow)));
    if (!from.isEmpty()) {
      source = source.crossJoin(new FromClauseAnalyzer(fromScope).analyzeFromList(from));
    }
    scope = fromScope.withVariables(source.variables());
    PlanNode matches = SelectAnalyzer.applyWhere(scope, source.plan(), where);
    // A row that has several join partners is written once, with an arbitrary one of them.
    List<Expression> key = Expressions.selectReferences(oldRow, table.schema().keyColumns());
    matchingRows =
        from.isEmpty()
            ? matches
            : WindowPlanner.keepFirstRows(
                context, matches, new WindowUse.Definition(key, List.of()));
  }

  static QueryResult analyzeUpdate(Scope scope, DataStatement.Update update) {
    return new UpdateAnalyzer(scope, update.target(), update.from(), update.where())
        .planUpdate(update);
  }

  static QueryResult analyzeDelete(Scope scope, DataStatement.Delete delete) {
    return new UpdateAnalyzer(scope, delete.target(), delete.using(), delete.where())
        .planDelete(delete);
  }

  private QueryResult planUpdate(DataStatement.Update update) {
    PlanNode.Write write =
        writes.createUpdate(
            matchingRows, oldRow, writes.analyzeAssignments(scope, update.assignments(), oldRow));
    List<RangeVariable> variables = new ArrayList<>(scope.variables());
    variables.set(0, writes.createTarget(targetName, write.newRow()));
    return writes.analyzeReturning(
        scope.withVariables(variables), writes.addIndexWrites(write, oldRow), update.returning());
  }

  private QueryResult planDelete(DataStatement.Delete delete) {
    writes.requirePrivilege(Privilege.DELETE, List.of());
    PlanNode.Write write = writes.createWrite(matchingRows, oldRow, List.of());
    return writes.analyzeReturning(scope, writes.addIndexWrites(write, oldRow), delete.returning());
  }
}
