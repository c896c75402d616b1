package io.lepanto.session;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.operator.memory.SpillFile;
import io.lepanto.operator.memory.SpillSpace;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a worker's responses to the event loop, a few at a time, so that a slow client or a
 * suspended portal pauses the query. Once the query must run to its end, the rows beyond the window
 * go to a temporary file.
 */
final class ResponseWindow {
  private static final int WINDOW_SIZE = 4;

  private final Supplier<SpillSpace> spaceFactory;
  private final Consumer<Response> receiver;

  /** The responses beyond the window. They and their file are confined to the worker. */
  private final Queue<Supplier<Response>> overflow = new ArrayDeque<>(0);

  private @Nullable SpillSpace space;
  private @Nullable SpillFile file;
  private int permitCount = WINDOW_SIZE;
  private boolean isSpillAllowed;

  ResponseWindow(Supplier<SpillSpace> spaceFactory, Consumer<Response> receiver) {
    this.spaceFactory = spaceFactory;
    this.receiver = receiver;
  }

  /** Runs {@code task} with a blocking sink, and returns once the receiver has all responses. */
  <T> T runProducer(Function<Consumer<Response>, T> task) {
    try {
      T result = task.apply(this::addResponse);
      while (!overflow.isEmpty() && acquirePermit(false)) {
        receiver.accept(overflow.remove().get());
      }
      return result;
    } finally {
      if (space != null) {
        space.close();
      }
    }
  }

  /** Returns, on the worker, whether {@link #runProducer} will outlast its task. */
  boolean hasOverflow() {
    return !overflow.isEmpty();
  }

  /** Declares that one response has left the receiver's queue. */
  synchronized void releasePermit() {
    permitCount++;
    notifyAll();
  }

  /** Lets the producer run to its end without waiting. */
  synchronized void allowSpill() {
    isSpillAllowed = true;
    notifyAll();
  }

  private void addResponse(Response response) {
    if (overflow.isEmpty() && acquirePermit(true)) {
      receiver.accept(response);
    } else {
      overflow.add(
          response instanceof Response.DataRows(RowChunk rows) ? spillRows(rows) : () -> response);
    }
  }

  /** Waits for a permit, or returns false once the caller should spill instead. */
  private synchronized boolean acquirePermit(boolean canSpill) {
    while (permitCount == 0) {
      if (canSpill && isSpillAllowed) {
        return false;
      }
      try {
        wait();
      } catch (InterruptedException _) {
        throw Worker.createCancellation();
      }
    }
    permitCount--;
    return true;
  }

  private Supplier<Response> spillRows(RowChunk rows) {
    if (file == null) {
      space = spaceFactory.get();
      file = space.createFile();
    }
    SpillFile target = file;
    BinaryWriter writer = new BinaryWriter();
    rows.write(writer);
    SpillFile.Block block = target.appendBlock(writer.getBuffer(), writer.getSize());
    return () -> {
      byte[] bytes = new byte[block.length()];
      target.readBlock(block, bytes);
      return new Response.DataRows(RowChunk.read(new BinaryReader(bytes)));
    };
  }
}
