package io.lepanto.execution.dataflow;

import io.lepanto.execution.catalog.RelationVersion;
import io.lepanto.execution.function.StatementContext;
import io.lepanto.sql.plan.Plan;
import java.util.List;

/**
 * A statement to run as a dataflow.
 *
 * @param relations what the plan assumes of the catalog
 * @param returnsRows false for a write without RETURNING, whose root is the Write node
 */
public record QueryRequest(
    Plan plan,
    StatementContext context,
    List<RelationVersion> relations,
    QueryOptions options,
    boolean returnsRows) {}
