package io.lepanto.session;

import io.lepanto.catalog.AdvisoryLocks;
import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.catalog.TemporarySchemas;
import io.lepanto.catalog.audit.AuditSink;
import io.lepanto.catalog.monitor.ClusterMonitor;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.dataflow.scheduler.QueryCoordinator;
import io.lepanto.keyed.KeyedExecutor;
import io.lepanto.session.backup.BackupService;
import io.lepanto.transaction.TransactionManager;

/** The components of a node that all its sessions share. */
record SessionServices(
    NodeEnvironment environment,
    TransactionManager transactions,
    CatalogCache catalogCache,
    CatalogWriter catalogWriter,
    FenceCollector fenceCollector,
    SequenceAllocator sequences,
    TemporarySchemas temporarySchemas,
    AdvisoryLocks advisoryLocks,
    StatementCompiler compiler,
    KeyedExecutor keyedExecutor,
    QueryCoordinator coordinator,
    BackupService backup,
    ClusterMonitor monitor,
    AuditSink audit,
    SessionMetrics metrics,
    OverloadRefusal overloadRefusal) {}
