package io.lepanto.replication.membership;

/**
 * One run of a node on one disk.
 *
 * @param diskId random, and chosen when the node first starts on an empty data directory
 * @param incarnation random, and chosen at every start
 */
public record NodeIdentity(int nodeId, long diskId, long incarnation) {}
