package io.lepanto.sql.analyzer.result;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.security.Requirement;
import java.util.List;

/**
 * A resolved and type-checked statement, ready for the optimizer.
 *
 * @param root emits the result rows. For a write it emits one row for each affected row, with the
 *     RETURNING columns or with no columns.
 * @param columnNames the name of each output of {@code root}, except for those of {@code actions}
 * @param relations every relation that the plan depends on; it is stale once one of them changes
 * @param requirements the privileges that it needs
 * @param locksRows whether a query has FOR UPDATE or a similar clause
 * @param nextId the lowest id that no column or WITH query of {@code root} has
 */
public record AnalyzedStatement(
    Command command,
    PlanNode root,
    List<String> columnNames,
    List<ColumnOrigin> columnOrigins,
    List<DataType> parameterTypes,
    List<Relation> relations,
    List<Requirement> requirements,
    boolean locksRows,
    List<ReferentialAction> actions,
    int nextId) {

  /** The kind of statement, under the name that its command tag has. */
  public enum Command {
    SELECT,
    INSERT,
    UPDATE,
    DELETE
  }

  /** Returns whether the client receives rows, as opposed to only their number. */
  public boolean returnsRows() {
    return command == Command.SELECT || !columnNames.isEmpty();
  }

  public List<DataType> listColumnTypes() {
    return root.getOutputs().stream().limit(columnNames.size()).map(Column::type).toList();
  }
}
