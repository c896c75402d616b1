package io.lepanto.storage.engine;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.StorageConfiguration;
import java.util.function.Consumer;

/** A node's storage: the block cache and limits that its stores share. Thread-safe. */
public class StorageEngine {
  public StorageEngine(NodeEnvironment environment, StorageConfiguration configuration) {}

  /**
   * Opens the latest checkpoint in the existing {@code directory}, or an empty store. Blocks. Fails
   * with XX001 if files are damaged; {@code damageListener} hears of later damage on the event
   * loop.
   */
  public FragmentStore openStore(String directory, Consumer<DatabaseException> damageListener) {
    throw DatabaseException.createUnsupported("storage");
  }
}
