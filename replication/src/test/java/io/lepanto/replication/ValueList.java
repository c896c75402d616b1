package io.lepanto.replication;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.ChecksummedRecord;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A state machine that appends the first eight bytes of each entry to a list. Each checkpoint adds
 * one immutable file with the new values, and replaces a manifest.
 */
final class ValueList implements StateMachine {
  private static final ChecksummedRecord FORMAT = new ChecksummedRecord(1, DiskFormat.MANIFEST);
  private static final String MANIFEST = "manifest";

  /** The content of a directory. */
  record Stored(long index, int fileCount, List<Long> values) {
    static Stored read(Disk disk, String directory) {
      if (!disk.exists(directory + "/" + MANIFEST)) {
        return new Stored(0, 0, List.of());
      }
      List<Long> manifest = readLongs(disk, directory + "/" + MANIFEST);
      List<Long> values = new ArrayList<>();
      for (String name : listFileNames(manifest.getLast().intValue())) {
        values.addAll(readLongs(disk, directory + "/" + name));
      }
      return new Stored(manifest.getFirst(), manifest.getLast().intValue(), values);
    }
  }

  private final NodeEnvironment environment;
  private final ReplicatedLog log;
  private final String directory;
  private final History history;
  private final Map<Integer, ValueList> registry;
  private final List<Long> values;
  private Stored stored;
  private CompletableFuture<?> lastCheckpoint = CompletableFuture.completedFuture(null);

  private boolean isApplyBlocked;
  private boolean needsLongTimeout;

  ValueList(
      NodeEnvironment environment,
      ReplicatedLog log,
      String directory,
      History history,
      Map<Integer, ValueList> registry) {
    this.environment = environment;
    this.log = log;
    this.directory = directory;
    this.history = history;
    this.registry = registry;
    stored = Stored.read(environment.disk(), directory);
    values = new ArrayList<>(stored.values());
  }

  ReplicatedLog getLog() {
    return log;
  }

  void setApplyBlocked(boolean isBlocked) {
    isApplyBlocked = isBlocked;
  }

  /** Asks for the timeout of a node that has only long transactions. */
  void requestLongTimeout() {
    needsLongTimeout = true;
  }

  @Override
  public boolean needsLongTimeout() {
    return needsLongTimeout;
  }

  List<Long> getValues() {
    return values;
  }

  int getValueCount() {
    return values.size();
  }

  @Override
  public long getRecoveredIndex() {
    return stored.index();
  }

  @Override
  public void start() {
    history.recordCheckpoint(values);
    registry.put(log.getFragmentId(), this);
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    long value = new BinaryReader(entry).readLong();
    history.recordValue(values.size(), value);
    values.add(value);
  }

  @Override
  public boolean canApplyEntries() {
    return !isApplyBlocked && environment.random().nextInt(50) > 0;
  }

  @Override
  public void onBecomePrimary(long epoch) {
    history.recordPrimary(epoch, environment.nodeId(), values.size());
  }

  @Override
  public void onStepDown() {}

  @Override
  public CompletableFuture<Checkpoint> createCheckpoint(long appliedIndex) {
    Stored next = new Stored(appliedIndex, stored.fileCount() + 1, List.copyOf(values));
    byte[] file = encodeLongs(values.subList(stored.values().size(), values.size()));
    byte[] manifest = encodeLongs(List.of(appliedIndex, (long) next.fileCount()));
    List<String> names = listFileNames(next.fileCount());
    CompletableFuture<Checkpoint> checkpoint = new CompletableFuture<>();
    lastCheckpoint = checkpoint;
    BlockingTasks.createForBackground(environment)
        .submitAction(
            () -> {
              Disk disk = environment.disk();
              disk.replaceFile(directory + "/" + names.getLast(), file, IoPriority.BACKGROUND);
              disk.replaceFile(directory + "/" + MANIFEST, manifest, IoPriority.BACKGROUND);
            },
            () -> {
              stored = next;
              checkpoint.complete(new Checkpoint(names, Map.of(MANIFEST, manifest), () -> {}));
            },
            checkpoint::completeExceptionally);
    return checkpoint;
  }

  @Override
  public CompletableFuture<?> close() {

    registry.remove(log.getFragmentId(), this);
    return lastCheckpoint;
  }

  @Override
  public CompletableFuture<?> verifyFiles(Duration duration) {
    try {
      Stored.read(environment.disk(), directory);
    } catch (DatabaseException damage) {
      log.reportDamage(damage);
    }
    return CompletableFuture.allOf();
  }

  private static List<String> listFileNames(int fileCount) {
    return IntStream.range(0, fileCount).mapToObj(number -> "values-" + number).toList();
  }

  private static byte[] encodeLongs(List<Long> numbers) {
    return FORMAT.encode(writer -> numbers.forEach(writer::writeLong));
  }

  private static List<Long> readLongs(Disk disk, String path) {
    BinaryReader reader = FORMAT.decode(disk.readFile(path, IoPriority.BACKGROUND));
    if (reader == null) {
      throw new DatabaseException(SqlState.DATA_CORRUPTED, "invalid checksum: path=" + path);
    }
    List<Long> numbers = new ArrayList<>();
    while (reader.getRemainingBytes() > 0) {
      numbers.add(reader.readLong());
    }
    return numbers;
  }
}
