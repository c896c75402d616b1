package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A maximal tree of inner joins, as a set of leaves and the conjuncts between them. Equalities of
 * columns form equivalence classes, so that {@code a = b AND b = c} also lets a join with c.
 */
final class JoinGraph {
  /** A conjunct that is not an equality of two columns, and the leaves that it uses. */
  private record Residual(Expression conjunct, BitSet leaves) {}

  private final List<PlanNode> leaves = new ArrayList<>();
  private final Map<Column, Integer> leafIndexes = new HashMap<>();
  private final List<List<Column>> classes = new ArrayList<>();
  private final Map<Column, List<Column>> classesByMember = new HashMap<>();
  private final List<Residual> residuals = new ArrayList<>();
  private final List<Expression> topConjuncts = new ArrayList<>();

  /** {@code leafMapper} optimizes each leaf, and keeps its outputs. */
  JoinGraph(Join root, UnaryOperator<PlanNode> leafMapper) {
    List<Expression> conjuncts = new ArrayList<>();
    collectLeaves(root, conjuncts, leafMapper);
    for (Expression conjunct : conjuncts) {
      BitSet used = new BitSet();
      Expressions.listColumns(List.of(conjunct)).forEach(column -> used.set(getLeafIndex(column)));
      if (used.cardinality() < 2 || Expressions.isVolatile(conjunct)) {
        topConjuncts.add(conjunct);
      } else if (!(conjunct
              instanceof
              Comparison(ComparisonOperator operator, ColumnReference left, ColumnReference right))
          || operator != ComparisonOperator.EQUAL
          || !mergeClasses(left.column(), right.column())) {
        residuals.add(new Residual(conjunct, used));
      }
    }
  }

  private void collectLeaves(
      PlanNode node, List<Expression> conjuncts, UnaryOperator<PlanNode> leafMapper) {
    PlanNode core = node;
    while (core instanceof Project project && Plans.isPassThrough(project)) {
      core = project.input();
    }
    if (core instanceof Join join && join.type() == JoinType.INNER) {
      collectLeaves(join.left(), conjuncts, leafMapper);
      collectLeaves(join.right(), conjuncts, leafMapper);
      conjuncts.addAll(Expressions.splitConjuncts(join.condition()));
    } else {
      node.getOutputs().forEach(column -> leafIndexes.put(column, leaves.size()));
      leaves.add(leafMapper.apply(node));
    }
  }

  private int getLeafIndex(Column column) {
    return Objects.requireNonNull(leafIndexes.get(column));
  }

  /** Returns false, and changes nothing, if the merged class would have two columns of one leaf. */
  private boolean mergeClasses(Column first, Column second) {
    List<Column> firstClass = getClassOf(first);
    List<Column> secondClass = getClassOf(second);
    List<Column> merged = Plans.concatenate(firstClass, secondClass).stream().distinct().toList();
    if (merged.stream().map(this::getLeafIndex).distinct().count() < merged.size()) {
      return false;
    }
    classes.removeAll(List.of(firstClass, secondClass));
    classes.add(merged);
    merged.forEach(member -> classesByMember.put(member, merged));
    return true;
  }

  /** Returns the columns that equal {@code column} in the result, including itself. */
  List<Column> getClassOf(Column column) {
    return classesByMember.getOrDefault(column, List.of(column));
  }

  /** Returns, for each leaf, the leaves with which it shares an equality or another conjunct. */
  List<BitSet> findNeighbors() {
    List<BitSet> edges = new ArrayList<>(residuals.stream().map(Residual::leaves).toList());
    for (List<Column> members : classes) {
      BitSet edge = new BitSet();
      members.forEach(member -> edge.set(getLeafIndex(member)));
      edges.add(edge);
    }
    List<BitSet> neighbors = leaves.stream().map(_ -> new BitSet()).toList();
    edges.forEach(edge -> edge.stream().forEach(leaf -> neighbors.get(leaf).or(edge)));
    return neighbors;
  }

  List<PlanNode> getLeaves() {
    return leaves;
  }

  /** Returns the conjuncts that belong above all joins. */
  List<Expression> getTopConjuncts() {
    return topConjuncts;
  }

  /**
   * Returns the conjuncts of a join of two disjoint sets of leaves. Where a side has a choice of
   * key columns, the one of its largest leaf is used, because that scan gains most from a filter.
   */
  List<Expression> listConjuncts(BitSet left, BitSet right, double[] leafRowCounts) {
    List<Expression> conjuncts = new ArrayList<>();
    for (List<Column> members : classes) {
      Column leftKey = chooseMember(members, left, leafRowCounts);
      Column rightKey = chooseMember(members, right, leafRowCounts);
      if (leftKey != null && rightKey != null) {
        conjuncts.add(
            new Comparison(
                ComparisonOperator.EQUAL,
                new ColumnReference(leftKey),
                new ColumnReference(rightKey)));
      }
    }
    for (Residual residual : residuals) {
      if (residual.leaves().intersects(left)
          && residual.leaves().intersects(right)
          && residual.leaves().stream().allMatch(leaf -> left.get(leaf) || right.get(leaf))) {
        conjuncts.add(residual.conjunct());
      }
    }
    return conjuncts;
  }

  private @Nullable Column chooseMember(List<Column> members, BitSet side, double[] leafRowCounts) {
    Column best = null;
    for (Column member : members) {
      int leaf = getLeafIndex(member);
      if (side.get(leaf)
          && (best == null || leafRowCounts[leaf] > leafRowCounts[getLeafIndex(best)])) {
        best = member;
      }
    }
    return best;
  }

  /** Returns {@code conjunct} as a join key whose right operand is on {@code right}, or null. */
  @Nullable Equality matchKey(Expression conjunct, BitSet right) {
    List<Column> rightColumns =
        Plans.selectMatching(
            Expressions.listColumns(List.of(conjunct)), column -> right.get(getLeafIndex(column)));
    return Equality.matchConjunct(conjunct, rightColumns);
  }
}
