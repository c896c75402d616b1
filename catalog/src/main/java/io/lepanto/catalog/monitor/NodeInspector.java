package io.lepanto.catalog.monitor;

import io.lepanto.storage.TableSize;
import io.lepanto.transaction.LockStatus;
import java.util.List;
import java.util.Map;

/** What a node tells {@link ClusterMonitor} about itself. Thread-safe; methods may block. */
public interface NodeInspector {
  NodeSample getSample();

  /** Returns the first {@code maxCount} sessions from {@code firstProcessId} on, in that order. */
  List<SessionStatus> listSessions(int firstProcessId, int maxCount);

  /** Returns the oldest {@code maxCount} queries of which this node is the gateway. */
  List<QueryStatus> listQueries(int maxCount);

  List<LockStatus> listLocks();

  /** Returns the sizes of the tables in each copy here, by fragment. */
  Map<Integer, List<TableSize>> measureTables();

  /** Cancels the statement of a session here, or ends it. Returns whether the session exists. */
  boolean signalSession(int processId, boolean terminates);
}
