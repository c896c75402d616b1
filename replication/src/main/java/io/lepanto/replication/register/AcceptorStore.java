package io.lepanto.replication.register;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.register.RegisterProtocol.AcceptorState;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a node's acceptors, and the identity of its disk. The file has two slots
 * that are overwritten in turn, so a vote costs one sync and needs no free space. After {@link
 * #openStore}, it runs on the event loop.
 */
public final class AcceptorStore {
  private static final String PATH = "acceptors";
  private static final int SLOT_BYTES = 4_096;
  private static final int SLOT_COUNT = 2;

  private final NodeEnvironment environment;
  private final DiskFile file;
  private final long diskId;

  /** Indexed by this node's slot in the fragment's group. */
  private final List<AcceptorState> states;

  private long sequence;
  private boolean isClusterFormed;
  private List<Runnable> waitingCallbacks = new ArrayList<>();
  private boolean isWriting;

  private AcceptorStore(NodeEnvironment environment, AcceptorImage image) {
    this.environment = environment;
    file = environment.disk().openFile(PATH);
    // An earlier process may have left the latest image in the page cache only.
    file.rewriteAndSync(0, ByteBuffer.wrap(environment.disk().readFile(PATH, IoPriority.LOG)));
    environment.disk().syncDirectory("");
    diskId = image.diskId();
    states = new ArrayList<>(image.states());
    sequence = image.sequence();
    isClusterFormed = image.isClusterFormed();
  }

  /** Opens the file, or creates it with a new disk id if it is missing or unreadable. Blocks. */
  public static AcceptorStore openStore(NodeEnvironment environment) {
    List<FragmentGroup> groups =
        FragmentGroup.listGroupsOfNode(environment.nodeId(), environment.nodeCount());
    AcceptorImage image = readLatestImage(environment.disk());
    if (image == null) {
      image = createFile(environment, groups);
    }
    List<Integer> expectedIds = groups.stream().map(FragmentGroup::fragmentId).toList();
    List<Integer> actualIds =
        image.states().stream().map(state -> state.value().configuration().fragmentId()).toList();
    if (!actualIds.equals(expectedIds)) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "data directory belongs to another node: fragmentIds=%s, expectedFragmentIds=%s"
              .formatted(actualIds, expectedIds));
    }
    return new AcceptorStore(environment, image);
  }

  public long getDiskId() {
    return diskId;
  }

  /** Returns whether this disk's node has ever seen a configuration of every fragment. */
  public boolean isClusterFormed() {
    return isClusterFormed;
  }

  public void markClusterFormed() {
    isClusterFormed = true;
    rewriteSlots(() -> {});
  }

  /** Closes the file, after the event loop and the executors have stopped. */
  public void close() {
    file.close();
  }

  /** Overwrites both slots, which repairs any damage and costs no more than checking them. */
  public void rewriteSlots(Runnable onDurable) {
    requestWrite(() -> requestWrite(onDurable));
  }

  AcceptorState getState(FragmentGroup group) {
    return states.get(group.getSlot(environment.nodeId()));
  }

  /** Changes a state at once, and runs {@code onDurable} when the change is on disk. */
  void setState(FragmentGroup group, AcceptorState state, Runnable onDurable) {
    states.set(group.getSlot(environment.nodeId()), state);
    requestWrite(onDurable);
  }

  private void requestWrite(Runnable onDurable) {
    waitingCallbacks.add(onDurable);
    if (!isWriting) {
      isWriting = true;
      environment.eventLoop().execute(this::writeImage);
    }
  }

  private void writeImage() {
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    // A write of less than a page would first read it, if it has left the page cache.
    ByteBuffer image =
        ByteBuffer.allocate(SLOT_BYTES)
            .put(0, new AcceptorImage(++sequence, diskId, states, isClusterFormed).encode());
    long position = sequence % SLOT_COUNT * SLOT_BYTES;
    BlockingTasks.createForLog(environment)
        .submitAction(
            () -> {
              file.write(position, image, IoPriority.LOG);
              file.sync();
            },
            () -> {
              callbacks.forEach(Runnable::run);
              isWriting = !waitingCallbacks.isEmpty();
              if (isWriting) {
                writeImage();
              }
            },
            environment.fatalErrorHandler()::accept);
  }

  private static @Nullable AcceptorImage readLatestImage(Disk disk) {
    byte[] content = disk.exists(PATH) ? disk.readFile(PATH, IoPriority.LOG) : new byte[0];
    AcceptorImage latest = null;
    int validCount = 0;
    for (int start = 0; start < content.length; start += SLOT_BYTES) {
      AcceptorImage image =
          AcceptorImage.decode(Arrays.copyOfRange(content, start, start + SLOT_BYTES));
      if (image != null) {
        validCount++;
        latest = latest == null || image.sequence() > latest.sequence() ? image : latest;
      }
    }
    // An invalid slot may have held later votes, so the rest count no more than an empty disk's.
    return latest == null || validCount == SLOT_COUNT ? latest : latest.withoutRecovery();
  }

  private static AcceptorImage createFile(NodeEnvironment environment, List<FragmentGroup> groups) {
    long noBallot = RegisterProtocol.NO_BALLOT;
    List<AcceptorState> states =
        groups.stream()
            .map(
                group ->
                    new AcceptorState(
                        noBallot, noBallot, RegisterValue.createInitial(group), false))
            .toList();
    AcceptorImage image = new AcceptorImage(0, environment.random().nextLong(), states, false);
    ByteBuffer content = ByteBuffer.allocate(SLOT_COUNT * SLOT_BYTES);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      content.put(slot * SLOT_BYTES, image.encode());
    }
    environment.disk().replaceFile(PATH, content.array(), IoPriority.LOG);
    return image;
  }
}
