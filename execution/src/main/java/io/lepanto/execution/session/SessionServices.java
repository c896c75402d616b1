package io.lepanto.execution.session;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.execution.backup.BackupService;
import io.lepanto.execution.catalog.CatalogCache;
import io.lepanto.execution.catalog.CatalogWriter;
import io.lepanto.execution.dataflow.QueryCoordinator;
import io.lepanto.execution.keyed.KeyedExecutor;
import io.lepanto.execution.monitor.ClusterMonitor;
import io.lepanto.transaction.TransactionManager;

/** The components of a node that all its sessions share. */
record SessionServices(
    NodeEnvironment environment,
    TransactionManager transactions,
    CatalogCache catalogCache,
    CatalogWriter catalogWriter,
    StatementCompiler compiler,
    KeyedExecutor keyedExecutor,
    QueryCoordinator coordinator,
    BackupService backup,
    ClusterMonitor monitor,
    SessionMetrics metrics,
    OverloadRefusal overloadRefusal) {}
