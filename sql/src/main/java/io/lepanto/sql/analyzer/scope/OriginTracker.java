package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.analyzer.result.ColumnOrigin;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Traces the result columns of one statement to the relations that they come from. */
public final class OriginTracker {
  private final Map<Column, ColumnOrigin> origins = new HashMap<>();

  /** Records that {@code columns} are those of {@code relation}. A view hides its tables. */
  public void addRelation(Relation relation, List<Column> columns) {
    long oid =
        switch (relation) {
          case TableDescriptor table -> table.schema().tableId();
          case ViewDescriptor view -> view.version();
          case SequenceDescriptor sequence -> sequence.id();
          case SystemTable _ -> 0;
        };
    for (int index = 0; oid != 0 && index < columns.size(); index++) {
      origins.put(columns.get(index), new ColumnOrigin(oid, index + 1));
    }
  }

  /** Returns the origin of each output of {@code root}. */
  List<ColumnOrigin> traceOutputs(PlanNode root) {
    addCopies(root);
    return root.getOutputs().stream()
        .map(column -> origins.getOrDefault(column, ColumnOrigin.NONE))
        .toList();
  }

  private void addCopies(PlanNode node) {
    node.getInputs().forEach(this::addCopies);
    if (node instanceof PlanNode.Project project) {
      for (int index = 0; index < project.columns().size(); index++) {
        if (project.expressions().get(index) instanceof ColumnReference(Column source)
            && origins.containsKey(source)) {
          origins.putIfAbsent(project.columns().get(index), origins.get(source));
        }
      }
    }
  }
}
