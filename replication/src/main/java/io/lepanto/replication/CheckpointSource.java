package io.lepanto.replication;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.replication.ReplicaProtocol.CheckpointListing;
import io.lepanto.replication.ReplicaProtocol.Chunk;
import io.lepanto.replication.ReplicaProtocol.ChunkRequest;
import io.lepanto.replication.ReplicaProtocol.FileInfo;
import io.lepanto.replication.StateMachineDriver.PinnedCheckpoint;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a checkpoint of the local state to replicas that rebuild. The checkpoint's files, and the
 * log after it, are kept until nobody has asked for them for a while.
 */
final class CheckpointSource {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private record Offer(PinnedCheckpoint pinned, long sourceId, String directory) {}

  private final ReplicaContext context;
  private final ReplicaStore store;
  private final Disk disk;
  private @Nullable Offer offer;
  private long lastUseNanos;

  CheckpointSource(ReplicaContext context) {
    this.context = context;
    store = context.store();
    disk = context.environment().disk();
  }

  /** Returns the index after which a rebuilding replica will need the log. */
  long getPinnedIndex() {
    return offer == null ? Long.MAX_VALUE : offer.pinned().position().index();
  }

  void retainOffer() {
    lastUseNanos = context.getNanos();
  }

  /** Checks the local files now rather than at the next scrub, and stops offering the old ones. */
  void verifyState() {
    replaceOffer(null);
    if (store.hasState()) {
      store.getDriver().getStateMachine().verifyFiles(Duration.ZERO);
    }
  }

  void onTick() {
    if (offer != null && context.hasElapsed(lastUseNanos, IDLE_TIMEOUT)) {
      replaceOffer(null);
    }
  }

  CompletableFuture<CheckpointListing> listCheckpoint(long minimumIndex) {
    long requiredIndex = Math.max(minimumIndex, store.getLog().getBaseIndex());
    if (!store.hasState() || store.getAppliedIndex() < requiredIndex) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    StateMachineDriver driver = store.getDriver();
    if (offer != null
        && offer.sourceId() == driver.getInstanceId()
        && getPinnedIndex() >= requiredIndex) {
      return describeOffer(offer);
    }
    CompletableFuture<Offer> created = new CompletableFuture<>();
    driver.startCheckpoint(
        pinned -> {
          if (pinned == null) {
            created.completeExceptionally(createUnavailableError());
          } else {
            Offer newOffer = new Offer(pinned, driver.getInstanceId(), driver.getDirectory());
            replaceOffer(newOffer);
            created.complete(newOffer);
          }
        });
    return created.thenCompose(this::describeOffer);
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    if (offer == null
        || !store.hasState()
        || store.getDriver().getInstanceId() != request.sourceId()
        || offer.sourceId() != request.sourceId()
        || !offer.pinned().checkpoint().immutableFileNames().contains(request.fileName())) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    String path = offer.directory() + "/" + request.fileName();
    return readInBackground(
        () -> {
          byte[] bytes = new byte[request.length()];
          try (DiskFile file = disk.openFile(path)) {
            file.read(request.offset(), ByteBuffer.wrap(bytes), IoPriority.BACKGROUND);
          }
          return new Chunk(bytes);
        });
  }

  private CompletableFuture<CheckpointListing> describeOffer(Offer described) {
    Checkpoint checkpoint = described.pinned().checkpoint();
    return readInBackground(
        () -> {
          List<FileInfo> files = new ArrayList<>();
          for (String name : checkpoint.immutableFileNames()) {
            try (DiskFile file = disk.openFile(described.directory() + "/" + name)) {
              files.add(new FileInfo(name, file.getSize()));
            }
          }
          return new CheckpointListing(
              described.sourceId(), described.pinned().position(), files, checkpoint.inlineFiles());
        });
  }

  private <T> CompletableFuture<T> readInBackground(Supplier<T> read) {
    retainOffer();
    CompletableFuture<T> result = new CompletableFuture<>();
    BlockingTasks.createForBackground(context.environment())
        .submitTask(read, result::complete, result::completeExceptionally);
    return result;
  }

  private void replaceOffer(@Nullable Offer newOffer) {
    if (offer != null) {
      offer.pinned().checkpoint().releaseAction().run();
    }
    offer = newOffer;
  }

  private DatabaseException createUnavailableError() {
    return new DatabaseException(
        SqlState.CANNOT_CONNECT_NOW,
        "no checkpoint is available: fragmentId=%d, nodeId=%d"
            .formatted(context.getFragmentId(), context.self().nodeId()));
  }
}
