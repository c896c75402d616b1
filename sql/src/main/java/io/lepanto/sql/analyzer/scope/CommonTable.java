package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;

/** One element of a WITH clause, and the scans that read it. */
public final class CommonTable {
  private final AnalysisContext context;
  private final PlanNode definition;
  private final List<String> columnNames;
  private final int id;
  private int scanCount;

  public CommonTable(AnalysisContext context, PlanNode definition, List<String> columnNames) {
    this.context = context;
    this.definition = definition;
    this.columnNames = columnNames;
    id = context.allocateId();
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  public PlanNode createScan() {
    scanCount++;
    return new PlanNode.CteScan(id, context.copyColumns(definition.getOutputs()));
  }

  /** Supplies the definition to the scans in {@code body}. It is inlined if there is only one. */
  public PlanNode bindScans(PlanNode body) {
    if (scanCount == 0) {
      return body;
    }
    PlanNode plan =
        scanCount > 1
            ? new PlanNode.With(id, definition, body)
            : Trees.replaceLeaves(body, this::inlineScan);
    Trees.checkHeight(plan);
    return plan;
  }

  private PlanNode inlineScan(PlanNode leaf) {
    if (!(leaf instanceof PlanNode.CteScan scan) || scan.cteId() != id) {
      return leaf;
    }
    return new PlanNode.Project(
        definition,
        scan.columns(),
        definition.getOutputs().stream().<Expression>map(ColumnReference::new).toList());
  }
}
