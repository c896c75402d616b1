package io.lepanto.dataflow.task;

import io.lepanto.common.io.Disk;
import io.lepanto.operator.memory.SpillSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The spill spaces of one task: one for each operator that spills, so each is counted apart. */
public final class SpillDirectories implements AutoCloseable {
  private final Disk disk;
  private final String pathPrefix;
  private final LongAdder nodeSpilledBytes;
  private final List<SpillSpace> spaces = new ArrayList<>();

  /** Creates the set; {@link #close} adds its bytes to {@code nodeSpilledBytes}. */
  public SpillDirectories(Disk disk, String pathPrefix, LongAdder nodeSpilledBytes) {
    this.disk = disk;
    this.pathPrefix = pathPrefix;
    this.nodeSpilledBytes = nodeSpilledBytes;
  }

  synchronized SpillSpace createSpace() {
    spaces.add(new SpillSpace(disk, pathPrefix + "-" + spaces.size()));
    return spaces.getLast();
  }

  @Override
  public synchronized void close() {
    for (SpillSpace space : spaces) {
      nodeSpilledBytes.add(space.getSpilledBytes());
      space.close();
    }
  }
}
