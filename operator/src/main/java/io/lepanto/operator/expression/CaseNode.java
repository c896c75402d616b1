package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.List;

/** CASE. Each condition and result sees only the rows that reach it. */
final class CaseNode extends Node {
  private final List<Node> conditions;
  private final List<Node> results;
  private final Node otherwise;
  private final ColumnVector result;
  private final RowSubset pending = new RowSubset();
  private final RowSubset matched = new RowSubset();

  CaseNode(
      List<Node> conditions, List<Node> results, Node otherwise, Representation representation) {
    this.conditions = conditions;
    this.results = results;
    this.otherwise = otherwise;
    result = ColumnVector.create(representation);
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    result.reset(count);
    pending.setRows(rows, count);
    for (int branch = 0; branch < conditions.size() && !pending.isEmpty(); branch++) {
      pending.removeEqual((LongVector) pending.evaluate(conditions.get(branch), frame), 1, matched);
      evaluateBranch(results.get(branch), frame, matched);
    }
    evaluateBranch(otherwise, frame, pending);
    return result;
  }

  @Override
  List<ColumnVector> getResultVectors() {
    return List.of(result);
  }

  private void evaluateBranch(Node branch, Frame frame, RowSubset subset) {
    if (!subset.isEmpty()) {
      scatter(subset.evaluate(branch, frame), subset.getPositions(), result);
    }
  }
}
