package io.lepanto.dataflow.task;

import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.FragmentAccess;

/** The parts of a node that all its tasks use. */
public record NodeServices(
    NodeEnvironment environment,
    Rpc rpc,
    FragmentAccess fragments,
    PlacementMap placementMap,
    SequenceAllocator sequences) {}
