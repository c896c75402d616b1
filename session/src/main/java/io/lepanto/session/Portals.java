package io.lepanto.session;

import io.lepanto.catalog.monitor.CursorStatus;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A session's portals by name, including its cursors. Closing a portal stops its query. */
final class Portals {
  private static final int MAX_PORTAL_COUNT = 1000;

  private final ReplayLog replayLog;
  private final Map<String, Portal> portalsByName = new HashMap<>(2);

  /** The portals that DECLARE has created. */
  private final Map<String, CursorStatus> cursorsByName = new HashMap<>(0);

  /** Portals with a worker, which may have been closed before their statement began. */
  private final List<PortalOutput> runningOutputs = new ArrayList<>();

  private long createdCount;

  /** Portals with a lower sequence number are cursors that have outlasted their transaction. */
  private long heldLimit;

  /** Completes once the threads of all stopped workers have ended. */
  private CompletableFuture<Void> workerExits = Session.DONE;

  Portals(ReplayLog replayLog) {
    this.replayLog = replayLog;
  }

  @Nullable Portal findPortal(String name) {
    return portalsByName.get(name);
  }

  Portal getPortal(String name) {
    Portal portal = portalsByName.get(name);
    if (portal == null) {
      throw new DatabaseException(
          SqlState.INVALID_CURSOR_NAME, "portal \"%s\" does not exist".formatted(name));
    }
    recordUse(portal);
    return portal;
  }

  /** Adds a portal. Only the unnamed portal can be replaced. */
  void addPortal(String name, Portal portal) {
    if (!name.isEmpty() && portalsByName.containsKey(name)) {
      throw new DatabaseException(
          SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
    }
    if (!name.isEmpty() && portalsByName.size() >= MAX_PORTAL_COUNT) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most %d open portals".formatted(MAX_PORTAL_COUNT));
    }
    portal.output().setSequenceNumber(createdCount++);
    Portal replaced = portalsByName.put(name, portal);
    if (replaced != null) {
      stopQuery(replaced.output());
    }
  }

  void addCursor(CursorStatus cursor, Portal portal) {
    addPortal(cursor.name(), portal);
    cursorsByName.put(cursor.name(), cursor);
  }

  boolean hasCursors() {
    return !cursorsByName.isEmpty();
  }

  List<CursorStatus> listCursors() {
    return List.copyOf(cursorsByName.values());
  }

  long getCreatedCount() {
    return createdCount;
  }

  /** Registers the worker that {@code portal} has just started. */
  void addWorker(Portal portal) {
    runningOutputs.removeIf(output -> !output.isRunning());
    runningOutputs.add(portal.output());
  }

  CompletableFuture<Void> getWorkerExits() {
    return workerExits;
  }

  void closePortal(String name) {
    Portal portal = portalsByName.remove(name);
    cursorsByName.remove(name);
    if (portal != null) {
      recordUse(portal);
      stopQuery(portal.output());
    }
  }

  void closeAllPortals() {
    List.copyOf(portalsByName.keySet()).forEach(this::closePortal);
  }

  /**
   * Closes the transaction's portals but the session's first {@code portalCount}. An earlier one
   * fails if it is being fetched.
   */
  void closePortalsSince(long portalCount) {
    long firstNumber = Math.max(portalCount, heldLimit);
    closePortals(output -> output.getSequenceNumber() >= firstNumber);
    for (Portal portal : List.copyOf(portalsByName.values())) {
      if (portal.output().isFetching()) {
        failPortal(portal.output());
      }
    }
  }

  void closeNonHoldablePortals() {
    Set<PortalOutput> holdable = hasCursors() ? collectHoldableOutputs() : Set.of();
    closePortals(output -> !holdable.contains(output));
  }

  /** Makes the cursors that are left at the end of a transaction independent of later ones. */
  void holdRemainingCursors() {
    heldLimit = createdCount;
  }

  /** Runs the transaction's holdable cursors to their end, and fails if one of them does. */
  CompletableFuture<Void> materializeHoldableCursors() {
    Set<PortalOutput> outputs = collectHoldableOutputs();
    // One that is still marked as fetching has already reported its failure.
    outputs.removeIf(output -> output.getSequenceNumber() < heldLimit || output.isFetching());
    return materializeOutputs(outputs::contains)
        .thenRun(
            () -> {
              for (PortalOutput output : outputs) {
                DatabaseException failure = output.getFailure();
                if (failure != null) {
                  throw failure;
                }
              }
            });
  }

  /** Runs the suspended queries that read the transaction's writes to their end. */
  CompletableFuture<Void> materializePortals() {
    return materializeOutputs(PortalOutput::isReadingOwnWrites);
  }

  private CompletableFuture<Void> materializeOutputs(Predicate<PortalOutput> filter) {
    CompletableFuture<Void> all = Session.DONE;
    for (PortalOutput output : runningOutputs) {
      if (filter.test(output)) {
        all = CompletableFuture.allOf(all, output.materializeRows());
      }
    }
    return all;
  }

  private Set<PortalOutput> collectHoldableOutputs() {
    return cursorsByName.values().stream()
        .filter(CursorStatus::isHoldable)
        .map(cursor -> Objects.requireNonNull(portalsByName.get(cursor.name())).output())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void closePortals(Predicate<PortalOutput> filter) {
    portalsByName.values().removeIf(portal -> filter.test(portal.output()));
    if (hasCursors()) {
      cursorsByName.keySet().retainAll(portalsByName.keySet());
    }
    if (!runningOutputs.isEmpty()) {
      List<PortalOutput> closed = runningOutputs.stream().filter(filter).toList();
      runningOutputs.removeIf(filter);
      closed.forEach(this::stopQuery);
    }
  }

  /** A retry of the transaction could not restore a held cursor. */
  private void recordUse(Portal portal) {
    if (portal.output().getSequenceNumber() < heldLimit) {
      replayLog.preventRetry();
    }
  }

  private void stopQuery(PortalOutput output) {
    if (output.isRunning()) {
      failPortal(output);
    }
  }

  private void failPortal(PortalOutput output) {
    workerExits = CompletableFuture.allOf(workerExits, output.getWorkerExit());
    output.failOutput(Worker.createCancellation());
  }
}
