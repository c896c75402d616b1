package io.lepanto.storage.engine;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.StoreDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifetime of a store's files, and the background tasks that use them. Confined to the event
 * loop.
 *
 * <p>A file is retired once neither the durable manifest nor the current state refers to it. Every
 * view, pinned checkpoint and background task holds a lease, and a retired file is deleted when all
 * leases that began before its retirement have ended. A discarded staged segment does not wait for
 * the views that read no staged segments, so a long query does not keep a failed statement's space.
 */
final class StoreFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreFiles.class);

  private final StoreDirectory directory;
  private final NavigableMap<Long, DataFile> liveFiles = new TreeMap<>();
  private final ArrayDeque<RetiredFile> retiredFiles = new ArrayDeque<>();
  private final ArrayDeque<RetiredFile> retiredDiscardedFiles = new ArrayDeque<>();
  private final Set<Long> discardedFileIds = new HashSet<>();
  private final TreeSet<Long> openLeases = new TreeSet<>();

  /** The open leases whose holders may read staged segments. */
  private final TreeSet<Long> stagedLeases = new TreeSet<>();

  private final FileDeleter deleter = new FileDeleter(this, true);
  private final FileDeleter discardDeleter = new FileDeleter(this, false);
  private long nextLease;
  private int runningTaskCount;
  private @Nullable CompletableFuture<Void> closed;

  private record RetiredFile(DataFile file, long firstLaterLease) {}

  StoreFiles(StoreDirectory directory) {
    this.directory = directory;
  }

  StoreDirectory getDirectory() {
    return directory;
  }

  void addFile(DataFile file) {
    liveFiles.put(file.getFileId(), file);
  }

  boolean isLive(DataFile file) {
    return liveFiles.containsKey(file.getFileId());
  }

  List<DataFile> getLiveFiles() {
    return List.copyOf(liveFiles.values());
  }

  long getTotalBytes() {
    return liveFiles.values().stream().mapToLong(DataFile::getSize).sum()
        + streamRetiredFiles().mapToLong(DataFile::getSize).sum();
  }

  /** Retires every file whose id is not in {@code referencedIds}. */
  void retireFilesExcept(Set<Long> referencedIds) {
    for (DataFile file : getLiveFiles()) {
      if (!referencedIds.contains(file.getFileId())) {
        liveFiles.remove(file.getFileId());
        (discardedFileIds.remove(file.getFileId()) ? retiredDiscardedFiles : retiredFiles)
            .add(new RetiredFile(file, nextLease));
      }
    }
    releaseUnusedFiles();
  }

  /** Records that a staged segment's file will never belong to a table. */
  void markDiscarded(DataFile file) {
    discardedFileIds.add(file.getFileId());
  }

  long acquireLease() {
    stagedLeases.add(nextLease);
    return acquireLeaseOnTables();
  }

  /** Acquires a lease that does not keep discarded segments. */
  long acquireLeaseOnTables() {
    openLeases.add(nextLease);
    return nextLease++;
  }

  void releaseLease(long lease) {
    openLeases.remove(lease);
    stagedLeases.remove(lease);
    releaseUnusedFiles();
  }

  DatabaseException createClosedError() {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW, "store is closed: directory=" + directory.path());
  }

  boolean isClosed() {
    return closed != null;
  }

  /**
   * Runs {@code task} on the background executor under a lease, and then one of the two callbacks
   * on the event loop. A defect in the task is fatal to the node.
   */
  <T> void runTask(Supplier<T> task, Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    NodeEnvironment environment = directory.environment();
    long lease = acquireLease();
    runningTaskCount++;
    environment
        .backgroundExecutor()
        .execute(
            () -> {
              try {
                T result = task.get();
                environment
                    .eventLoop()
                    .execute(() -> finishTask(lease, () -> onSuccess.accept(result)));
              } catch (DatabaseException failure) {
                environment
                    .eventLoop()
                    .execute(() -> finishTask(lease, () -> onFailure.accept(failure)));
              } catch (RuntimeException defect) {
                environment.fatalErrorHandler().accept(defect);
              }
            });
  }

  /** Runs a task that writes, and whose failure needs no action beyond {@link #reportFailure}. */
  void runWriteTask(Runnable task) {
    runTask(
        () -> {
          task.run();
          return true;
        },
        _ -> {},
        this::reportFailure);
  }

  /**
   * Handles the failure of a task that writes. An I/O error may be a failed sync, so it is fatal.
   */
  void reportFailure(DatabaseException failure) {
    if (failure.getSqlState() == SqlState.IO_ERROR) {
      directory.environment().fatalErrorHandler().accept(failure);
    } else {
      LOGGER.warn("A storage task failed in {}: {}", directory.path(), failure.getMessage());
    }
  }

  /** Stops deleting files, and closes them once the last lease ends. */
  CompletableFuture<Void> close() {
    if (closed == null) {
      closed = new CompletableFuture<>();
      liveFiles.values().forEach(DataFile::markStoreClosed);
      streamRetiredFiles().forEach(DataFile::markStoreClosed);
    }
    CompletableFuture<Void> result = closed;
    releaseUnusedFiles();
    return result;
  }

  private void finishTask(long lease, Runnable callback) {
    callback.run();
    runningTaskCount--;
    releaseLease(lease);
  }

  private Stream<DataFile> streamRetiredFiles() {
    return Stream.concat(retiredFiles.stream(), retiredDiscardedFiles.stream())
        .map(RetiredFile::file);
  }

  private List<DataFile> takeUnusedFiles(Deque<RetiredFile> retired, SortedSet<Long> leases) {
    List<DataFile> unused = new ArrayList<>();
    long oldestLease = leases.isEmpty() ? nextLease : leases.first();
    while (!retired.isEmpty() && retired.getFirst().firstLaterLease() <= oldestLease) {
      unused.add(retired.removeFirst().file());
    }
    return unused;
  }

  private void releaseUnusedFiles() {
    List<DataFile> unused = takeUnusedFiles(retiredFiles, openLeases);
    List<DataFile> discarded = takeUnusedFiles(retiredDiscardedFiles, stagedLeases);
    if (closed == null) {
      deleter.deleteFiles(unused);
      discardDeleter.deleteFiles(discarded);
      return;
    }
    unused.addAll(discarded);
    unused.addAll(discardDeleter.takePendingFiles());
    unused.addAll(deleter.takePendingFiles());
    if (openLeases.isEmpty()) {
      unused.addAll(liveFiles.values());
      liveFiles.clear();
    }
    if (!unused.isEmpty()) {
      directory.environment().backgroundExecutor().execute(() -> unused.forEach(DataFile::close));
    }
    if (runningTaskCount == 0) {
      closed.complete(null);
    }
  }
}
