package io.lepanto.dataflow;

import io.lepanto.catalog.CatalogTable;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.catalog.SequenceScope;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.ReadTarget;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement to run as a dataflow.
 *
 * @param relations what the plan assumes of the catalog
 * @param returnsRows false for a write without RETURNING, whose root is the Write node
 * @param target the only fragment that the statement may write, or null for all
 * @param repeatedFragmentIds if not null, the only fragments whose distributed tables are scanned
 */
public record QueryRequest(
    Plan plan,
    StatementContext context,
    List<RelationVersion> relations,
    QueryOptions options,
    boolean returnsRows,
    @Nullable TargetFragment target,
    @Nullable List<Integer> repeatedFragmentIds,
    @Nullable SequenceScope sequences) {

  /** Returns the request that repeats this one's work on {@code fragmentIds}. */
  public QueryRequest repeatOn(List<Integer> fragmentIds) {
    return new QueryRequest(
        plan, context, relations, options, returnsRows, target, fragmentIds, sequences);
  }

  /**
   * The fragment of all rows of a statement that scans no table.
   *
   * @param endsTransaction whether no statement follows in the transaction
   */
  public record TargetFragment(int fragmentId, boolean endsTransaction) {}

  /** Lists the catalog rows whose versions the statement checks, and the tables that it scans. */
  public List<ReadTarget> listReadTargets() {
    Set<ReadTarget> targets = new LinkedHashSet<>();
    relations.forEach(
        relation -> targets.add(new ReadTarget(CatalogTable.SCHEMA.tableId(), relation.key())));
    for (PlanNode node : PlanNodes.listNodes(plan)) {
      if (node instanceof PlanNode.Scan scan) {
        targets.add(ReadTarget.createForTable(scan.table().schema().tableId()));
      }
    }
    return List.copyOf(targets);
  }
}
