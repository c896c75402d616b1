package io.lepanto.dataflow.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.ExchangeMessage.Partial;
import io.lepanto.dataflow.exchange.ExchangeMessage.Total;
import io.lepanto.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in combining a value from every node and giving all of them the result. The
 * thread that supplies the last input takes the next step, so no driver has to be woken between the
 * hops. Thread-safe.
 */
final class TreeReduction {
  private final ExchangeId id;
  private final NodeTree tree;
  private final Rpc rpc;
  private final List<byte[]> inputs = new ArrayList<>();
  private final CompletableFuture<byte[]> total = new CompletableFuture<>();
  private @Nullable Function<List<byte[]>, byte[]> combiner;

  TreeReduction(ExchangeId id, NodeTree tree, Rpc rpc) {
    this.id = id;
    this.tree = tree;
    this.rpc = rpc;
  }

  /**
   * Supplies this node's value, and returns the future total.
   *
   * @param valueCombiner must be associative and commutative, and must not block
   */
  CompletableFuture<byte[]> start(byte[] value, Function<List<byte[]>, byte[]> valueCombiner) {
    synchronized (this) {
      combiner = valueCombiner;
    }
    addInput(value);
    return total;
  }

  void addInput(byte[] value) {
    Function<List<byte[]>, byte[]> readyCombiner;
    synchronized (this) {
      inputs.add(value);
      if (inputs.size() <= tree.childIds().size()) {
        return;
      }
      readyCombiner = Objects.requireNonNull(combiner);
    }
    try {
      byte[] combined = inputs.size() == 1 ? value : readyCombiner.apply(inputs);
      if (tree.isRoot()) {
        distributeTotal(combined);
      } else {
        rpc.sendMessage(tree.parentId(), ExchangeMessage.TYPE, new Partial(id, combined));
      }
    } catch (RuntimeException failure) {
      abort(DatabaseException.fromThrowable(failure));
    }
  }

  void distributeTotal(byte[] value) {
    for (int childId : tree.childIds()) {
      rpc.sendMessage(childId, ExchangeMessage.TYPE, new Total(id, value));
    }
    total.complete(value);
  }

  void abort(DatabaseException cause) {
    total.completeExceptionally(cause);
  }
}
