package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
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
  private @Nullable StatementContext cachedContext;
  private @Nullable Object value;

  ScalarNode(Representation representation, Source source) {
    this.source = source;
    repeatedValue = ColumnVector.create(representation);
  }

  /** Returns the scalar of {@code node}, which reads no column and is not volatile. */
  static ScalarNode wrap(Representation representation, Node node) {
    return new ScalarNode(
        representation,
        context -> {
          Frame frame = Frame.createSingleRow(context);
          return node.evaluate(frame, frame.getAllRows(), 1).getValue(0);
        });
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
    if (repeatedValue.getSize() != count) {
      if (scalar instanceof Long number) {
        ((LongVector) repeatedValue).fillConstant(number, count);
      } else {
        repeatedValue.fill(scalar, count);
      }
    }
    return repeatedValue;
  }
}
