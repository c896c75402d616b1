package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;

/** Evaluates a value once for each row, and then a body that reads it through variables. */
final class LetNode extends Node {
  private final Binding binding;
  private final Node value;
  private final Node body;

  /** The values of one variable in the rows that are being evaluated. */
  static final class Binding {
    private final Representation representation;

    /** Indexed by the row of the batch. */
    private final ColumnVector values;

    Binding(Representation representation, BufferAllocator buffers) {
      this.representation = representation;
      values = buffers.allocateVector(representation);
    }

    Node createVariable(BufferAllocator buffers) {
      ColumnVector selectedValues = buffers.allocateVector(representation);
      return new Node() {
        @Override
        ColumnVector evaluate(Frame frame, int[] rows, int count) {
          selectedValues.gather(values, rows, count);
          return selectedValues;
        }
      };
    }
  }

  LetNode(Binding binding, Node value, Node body) {
    this.binding = binding;
    this.value = value;
    this.body = body;
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    binding.values.reset(frame.batch().getRowCount());
    binding.values.scatter(value.evaluate(frame, rows, count), rows);
    return body.evaluate(frame, rows, count);
  }
}
