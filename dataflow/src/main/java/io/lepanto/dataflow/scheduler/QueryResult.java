package io.lepanto.dataflow.scheduler;

import io.lepanto.catalog.StatementSequences;
import io.lepanto.dataflow.profile.QueryProfile;

/**
 * The summary of a completed statement.
 *
 * @param writtenRowCount the rows inserted, updated or deleted
 */
public record QueryResult(
    long writtenRowCount, QueryProfile profile, StatementSequences.Effects sequenceEffects) {}
