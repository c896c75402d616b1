package io.lepanto.catalog.system;

import io.lepanto.catalog.monitor.ClusterMonitor;
import io.lepanto.catalog.monitor.CursorStatus;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the system tables of one statement describe. The catalog is read only when a table needs it,
 * so that the state of the cluster stays visible while no fragment is available. Thread-safe.
 */
public final class SystemContext {
  /** The relations and the roles of one state of the catalog. */
  public interface CatalogState extends Catalog {
    AccessPolicy getPolicy();
  }

  private final Supplier<CatalogState> catalogReader;
  private final Map<String, String> settings;
  private final ClusterMonitor monitor;
  private final SessionRole role;
  private final List<CursorStatus> cursors;
  private final DatabaseState state = new DatabaseState(this);
  private @Nullable CatalogState catalog;

  public SystemContext(
      Supplier<CatalogState> catalogReader,
      Map<String, String> settings,
      ClusterMonitor monitor,
      SessionRole role,
      List<CursorStatus> cursors) {
    this.cursors = cursors;
    this.catalogReader = catalogReader;
    this.settings = settings;
    this.monitor = monitor;
    this.role = role;
  }

  DatabaseState getState() {
    return state;
  }

  synchronized CatalogState getCatalog() {
    if (catalog == null) {
      catalog = catalogReader.get();
    }
    return catalog;
  }

  Map<String, String> getSettings() {
    return settings;
  }

  List<CursorStatus> getCursors() {
    return cursors;
  }

  Principal getPrincipal() {
    return role.isAdministrator()
        ? Principal.ADMINISTRATOR
        : getCatalog().getPolicy().resolvePrincipal(role.id());
  }

  /** Returns the monitor for a table that filters its rows by {@link #getPrincipal}. */
  ClusterMonitor getMonitor() {
    return monitor;
  }

  /** Returns the monitor, or fails with 42501 unless the session may see the whole cluster. */
  ClusterMonitor getPrivilegedMonitor() {
    if (!getPrincipal().canMonitor()) {
      throw new DatabaseException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"%s\" is not a member of pg_monitor".formatted(role.name()));
    }
    return monitor;
  }
}
