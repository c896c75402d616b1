package io.lepanto.operator.expression;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.operator.function.StatementContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value that is the same in every row of a statement. It is computed once for each context, when
 * the first row needs it.
 */
final class ScalarNode extends Node {
  /** Computes the value. */
  @FunctionalInterface
  interface Source {
    @Nullable Object computeValue(StatementContext context);
  }

  private final Source source;
  private final ColumnVector repeatedValue;
  private final boolean sharesVector;
  private @Nullable StatementContext cachedContext;
  private @Nullable Object value;

  ScalarNode(Representation representation, Source source, BufferAllocator buffers) {
    this.source = source;
    repeatedValue = buffers.allocateVector(representation);
    sharesVector = buffers.isSharing();
    if (representation == Representation.BYTES) {
      buffers.addReleaseAction(this::releaseLargeValue);
    }
  }

  /** Returns the scalar of {@code node}, which reads no column and is not volatile. */
  static ScalarNode wrap(Representation representation, Node node, BufferAllocator buffers) {
    return new ScalarNode(
        representation,
        context -> {
          Frame frame = Frame.createSingleRow(context);
          Object scalar = node.evaluate(frame, frame.getAllRows(), 1).getValue(0);
          if (scalar instanceof ByteString bytes) {
            AllocationMeter.reserveBytes(bytes, bytes.getLength());
          }
          return scalar;
        },
        buffers);
  }

  /** Returns the values of {@code nodes}, all of which are instances of this class. */
  static List<@Nullable Object> getValues(List<Node> nodes, StatementContext context) {
    List<@Nullable Object> values = new ArrayList<>(nodes.size());
    nodes.forEach(node -> values.add(((ScalarNode) node).getValue(context)));
    return values;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost more than it saves.
  @Nullable Object getValue(StatementContext context) {
    if (context != cachedContext) {
      Object newValue = source.computeValue(context);
      if (newValue != value) {
        value = newValue;
        repeatedValue.clear();
      }
      cachedContext = context;
    }
    return value;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    Object scalar = getValue(frame.context());
    if (sharesVector || repeatedValue.getSize() != count) {
      if (scalar instanceof Long number) {
        ((LongVector) repeatedValue).fillConstant(number, count);
      } else {
        repeatedValue.fill(scalar, count);
      }
    }
    return repeatedValue;
  }

  private void releaseLargeValue() {
    if (value instanceof ByteString bytes && bytes.getLength() > BytesVector.MAX_SMALL_DATA_BYTES) {
      value = null;
      cachedContext = null;
      repeatedValue.clear();
    }
  }
}
