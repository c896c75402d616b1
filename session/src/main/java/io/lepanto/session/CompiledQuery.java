package io.lepanto.session;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.catalog.security.PlanPermits;
import io.lepanto.keyed.KeyedStatement;
import io.lepanto.sql.analyzer.result.AnalyzedStatement.Command;
import io.lepanto.sql.analyzer.result.ReferentialAction;
import io.lepanto.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The executable form of a query or a write. Immutable, and shared by all sessions of a node.
 *
 * @param shape what the client sees, which for EXPLAIN is the text of the plan
 * @param relations the plan is valid as long as these are unchanged
 * @param keyed the form that runs as procedures, if the statement touches known keys only
 * @param compiledNanos when the statistics of the plan were read
 */
record CompiledQuery(
    Command command,
    boolean locksRows,
    StatementShape shape,
    Plan plan,
    PlanFeatures features,
    List<RelationVersion> relations,
    PlanPermits permits,
    List<ReferentialAction> actions,
    @Nullable KeyedStatement keyed,
    long compiledNanos) {
  boolean isWrite() {
    return command != Command.SELECT;
  }

  /** Fails unless {@code transaction} may run this statement. */
  void beginStatement(SessionTransaction transaction) {
    transaction.beginStatement(
        locksRows && !isWrite() ? "SELECT FOR UPDATE" : command.name(), isWrite() || locksRows);
  }

  /** Returns the command tag. If the statement returns rows, its portal appends their number. */
  String formatTag(long writtenRowCount) {
    String prefix = command == Command.INSERT ? "INSERT 0" : command.name();
    return shape.returnsRows() ? prefix : prefix + " " + writtenRowCount;
  }
}
