package io.lepanto.sql.analyzer.scope;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.OrderedPlan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.SortKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One element of a WITH clause, and the scans that read it. */
public final class CommonTable {
  private final AnalysisContext context;
  private final PlanNode definition;
  private final List<String> columnNames;
  private final boolean isMaterialized;
  private final int id;
  private int scanCount;
  private @Nullable Supplier<DatabaseException> scanError;

  public CommonTable(
      AnalysisContext context,
      PlanNode definition,
      List<String> columnNames,
      boolean isMaterialized) {
    this.isMaterialized = isMaterialized;
    this.context = context;
    this.definition = definition;
    this.columnNames = columnNames;
    id = context.allocateId();
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  /** Returns a table for a name that is in scope, but whose use fails with {@code error}. */
  public static CommonTable createUnreadable(
      AnalysisContext context, Supplier<DatabaseException> error) {
    CommonTable table = new CommonTable(context, RowSource.SINGLE_ROW, List.of(), false);
    table.scanError = error;
    return table;
  }

  public int getId() {
    return id;
  }

  public int getScanCount() {
    return scanCount;
  }

  public PlanNode createScan() {
    if (scanError != null) {
      throw scanError.get();
    }
    scanCount++;
    return new CteScan(id, context.copyColumns(definition.getOutputs()));
  }

  /**
   * Supplies the definition to the scans in {@code body}. As in PostgreSQL, it is inlined if there
   * is only one, unless it is volatile or declared MATERIALIZED.
   */
  public PlanNode bindScans(PlanNode body) {
    if (scanCount == 0) {
      return body;
    }
    OrderedPlan ordered = OrderedPlan.exposeKeys(definition);
    PlanNode plan;
    if (scanCount > 1) {
      plan = new With(id, ordered.plan(), replaceScans(body, scan -> sortScan(scan, ordered)));
    } else if (isMaterialized || Trees.isVolatile(new ExistsSubquery(definition))) {
      plan = replaceScans(body, scan -> new With(id, ordered.plan(), sortScan(scan, ordered)));
    } else {
      List<Expression> values = Expressions.createReferences(definition.getOutputs());
      plan = replaceScans(body, scan -> new Project(definition, scan.columns(), values));
    }
    Trees.checkHeight(plan);
    return plan;
  }

  private PlanNode replaceScans(PlanNode body, Function<CteScan, PlanNode> replacer) {
    return Trees.replaceLeaves(
        body,
        leaf -> leaf instanceof CteScan scan && scan.cteId() == id ? replacer.apply(scan) : leaf);
  }

  /** Stored rows have no order, so each scan restores that of the definition. */
  private PlanNode sortScan(CteScan scan, OrderedPlan ordered) {
    if (ordered.keys().isEmpty()) {
      return scan;
    }
    List<Column> stored = ordered.plan().getOutputs();
    List<Column> visible = definition.getOutputs();
    List<Column> columns =
        stored.stream()
            .map(
                column ->
                    visible.contains(column)
                        ? scan.columns().get(visible.indexOf(column))
                        : context.createColumn(column.name(), column.type()))
            .toList();
    List<SortKey> keys =
        ordered.keys().stream()
            .map(key -> key.withColumn(columns.get(stored.indexOf(key.column()))))
            .toList();
    return new Project(
        new Sort(new CteScan(id, columns), keys),
        scan.columns(),
        Expressions.createReferences(scan.columns()));
  }
}
