package io.lepanto.common.io;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside the process that a node's storage, replication and transaction code may use. A
 * simulator replaces all of it, so that code must use no other thread, clock or random source.
 *
 * @param nodeId this node's position in the ring, from 0 to {@code nodeCount - 1}
 * @param logExecutor runs blocking writes on which commits wait; tasks may run concurrently
 * @param backgroundExecutor runs all other blocking work; tasks may run concurrently and must not
 *     wait for each other
 * @param random a thread-safe source
 * @param fatalErrorHandler stops the node at once, as a crash would
 */
public record NodeEnvironment(
    int nodeId,
    int nodeCount,
    Clock clock,
    EventLoop eventLoop,
    Disk disk,
    Network network,
    Executor logExecutor,
    Executor backgroundExecutor,
    AdmissionController admission,
    RandomGenerator random,
    Consumer<Throwable> fatalErrorHandler) {}
