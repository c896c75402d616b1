package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A session's portals by name. Closing a portal stops its query. */
final class Portals {
  private static final int MAX_PORTAL_COUNT = 1000;

  private final Map<String, Portal> portalsByName = new HashMap<>(2);

  /** Portals with a worker, which may have been closed before their statement began. */
  private final List<Portal> runningPortals = new ArrayList<>();

  @Nullable Portal findPortal(String name) {
    return portalsByName.get(name);
  }

  Portal getPortal(String name) {
    Portal portal = portalsByName.get(name);
    if (portal == null) {
      throw new DatabaseException(
          SqlState.INVALID_CURSOR_NAME, "portal \"%s\" does not exist".formatted(name));
    }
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
          "a transaction can have at most %d open portals".formatted(MAX_PORTAL_COUNT));
    }
    stopQuery(portalsByName.put(name, portal));
  }

  void closePortal(String name) {
    stopQuery(portalsByName.remove(name));
  }

  /** Registers the worker that {@code portal} has just started. */
  void addWorker(Portal portal) {
    runningPortals.removeIf(other -> !other.output().isRunning());
    runningPortals.add(portal);
  }

  void closePortals() {
    portalsByName.clear();
    while (!runningPortals.isEmpty()) {
      stopQuery(runningPortals.removeLast());
    }
  }

  /** Runs the suspended queries that read the transaction's writes to their end. */
  CompletableFuture<Void> materializePortals() {
    CompletableFuture<Void> all = Session.DONE;
    for (Portal portal : runningPortals) {
      if (portal.output().isReadingOwnWrites()) {
        all = CompletableFuture.allOf(all, portal.output().materializeRows());
      }
    }
    return all;
  }

  private static void stopQuery(@Nullable Portal portal) {
    if (portal != null && portal.output().isRunning()) {
      portal.output().failOutput(Worker.createCancellation());
    }
  }
}
