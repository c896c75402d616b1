package io.lepanto.storage.engine;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NativeMemory;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.StorageConfiguration;
import io.lepanto.storage.file.BlockCache;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileDescription;
import io.lepanto.storage.file.OpenFiles;
import io.lepanto.storage.file.StoreDirectory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A node's storage: the block cache and limits that its stores share. Thread-safe. */
public final class StorageEngine {
  private final NodeEnvironment environment;
  private final StorageConfiguration configuration;
  private final BlockCache blockCache;
  private final OpenFiles openFiles;

  public StorageEngine(NodeEnvironment environment, StorageConfiguration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    openFiles = new OpenFiles(configuration.blockCacheBytes());
    blockCache = new BlockCache(configuration.blockCacheBytes(), configuration.scanCacheBytes());
  }

  /**
   * Opens the latest checkpoint in the existing {@code directory}, or an empty store. Blocks. Fails
   * with XX001 if files are damaged; {@code damageListener} hears of later damage on the event
   * loop.
   */
  public FragmentStore openStore(String directory, Consumer<DatabaseException> damageListener) {
    AtomicBoolean isOpen = new AtomicBoolean();
    Consumer<DatabaseException> listener =
        damage -> {
          if (isOpen.get()) {
            environment.eventLoop().execute(() -> damageListener.accept(damage));
          }
        };
    FragmentStore store =
        new LocalFragmentStore(
            new StoreDirectory(environment, directory, blockCache, openFiles, listener),
            configuration);
    isOpen.set(true);
    populateScanCache(store.getMetrics().fileBytes());
    return store;
  }

  /** Verifies all files of the checkpoint in {@code directory}, or fails with XX001. Blocks. */
  public void verifyStore(String directory) {
    StoreDirectory storeDirectory =
        new StoreDirectory(environment, directory, blockCache, openFiles, _ -> {});
    for (FileDescription description : Manifest.readFile(storeDirectory).files()) {
      DataFile file = DataFile.open(storeDirectory, description);
      try {
        file.verifyContent();
      } finally {
        file.close();
      }
    }
  }

  /**
   * Touches up to {@code byteCount} more bytes of the scan cache, in the background and with
   * pauses. In a virtual machine the first touch of a page costs more than a scan of it.
   */
  private void populateScanCache(long byteCount) {
    long startNanos = environment.clock().getNanos();
    if (byteCount >= NativeMemory.HUGE_PAGE_BYTES) {
      BlockingTasks.createForBackground(environment)
          .submitTask(
              blockCache.getScanCache()::populateNextPage,
              hadPage ->
                  environment
                      .eventLoop()
                      .schedule(
                          Duration.ofNanos(environment.clock().getNanos() - startNanos),
                          () ->
                              populateScanCache(
                                  hadPage ? byteCount - NativeMemory.HUGE_PAGE_BYTES : 0)),
              environment.fatalErrorHandler()::accept);
    }
  }

  /** Returns the most bytes that a bulk writer should buffer for one staged segment. */
  public long getStagedSegmentBytes() {
    return configuration.memtableBytes() / 2;
  }

  /** Returns the heap bytes that cached blocks take. */
  public long getCachedBytes() {
    return blockCache.getUsedBytes();
  }
}
