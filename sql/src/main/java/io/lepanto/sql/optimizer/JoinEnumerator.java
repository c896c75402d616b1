package io.lepanto.sql.optimizer;

import io.lepanto.common.type.Representation;
import io.lepanto.sql.optimizer.StatisticsProvider.ColumnEstimate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cheap order for the joins of a {@link JoinGraph}: exhaustively over all bushy trees for a
 * few leaves, and greedily for more. The right input of each join is its build side.
 */
final class JoinEnumerator {
  /** Enumeration takes 3 to the power of the leaf count steps. */
  private static final int MAX_EXHAUSTIVE_LEAF_COUNT = 8;

  /** A greedy step compares only this many leaves, the smallest, which bounds planning time. */
  private static final int MAX_GREEDY_CHOICE_COUNT = 16;

  // Costs are relative to that of probing a hash table with one row.
  private static final double UNIQUE_BUILD_COST = 3;

  /** Repeated build keys cost more: they form chains, and a hot one overloads a single node. */
  private static final double REPEATED_BUILD_COST = 6;

  /** What a probe row costs if the build side's runtime filter drops it in the scan. */
  private static final double SCAN_COST = 0.3;

  private static final double OUTPUT_COST = 1;
  private static final double EXPRESSION_NODE_COST = 0.1;
  private static final double REPARTITION_COST = 4;
  private static final double BROADCAST_COST = 64;

  /** Discourages joins without a key, whose cost explodes if an input was underestimated. */
  private static final double NESTED_LOOP_PAIR_COST = 100;

  /** The costs of building and moving a row are for this many bytes; half of each is per byte. */
  private static final double NOMINAL_ROW_BYTES = 32;

  private static final double STRING_BYTES = 32;

  /** A join tree over a set of leaves, whose used columns have {@code rowBytes} in all. */
  record Candidate(PlanNode plan, BitSet leaves, Estimate estimate, double rowBytes, double cost) {
    /** Returns the number of nominal rows that cost as much to copy as these rows. */
    double getVolume() {
      return estimate.rowCount() * (1 + rowBytes / NOMINAL_ROW_BYTES) / 2;
    }
  }

  private final JoinGraph graph;
  private final List<Candidate> leaves = new ArrayList<>();
  private final Map<Column, ColumnEstimate> columns = new HashMap<>();
  private final double[] leafRowCounts;

  JoinEnumerator(JoinGraph graph, CardinalityEstimator estimator, Set<Column> usedColumns) {
    this.graph = graph;
    for (PlanNode leaf : graph.getLeaves()) {
      BitSet leafSet = new BitSet();
      leafSet.set(leaves.size());
      Estimate estimate = estimator.estimatePlan(leaf);
      double rowBytes =
          leaf.getOutputs().stream()
              .filter(usedColumns::contains)
              .mapToDouble(
                  column ->
                      column.type().getRepresentation() == Representation.BYTES
                          ? STRING_BYTES
                          : Long.BYTES)
              .sum();
      leaves.add(new Candidate(leaf, leafSet, estimate, rowBytes, 0));
      columns.putAll(estimate.columns());
    }
    leafRowCounts = leaves.stream().mapToDouble(leaf -> leaf.estimate().rowCount()).toArray();
  }

  Candidate findBestOrder() {
    return leaves.size() <= MAX_EXHAUSTIVE_LEAF_COUNT ? searchExhaustively() : searchGreedily();
  }

  private Candidate searchExhaustively() {
    Candidate[] best = new Candidate[1 << leaves.size()];
    for (int subset = 1; subset < best.length; subset++) {
      if (Integer.bitCount(subset) == 1) {
        best[subset] = leaves.get(Integer.numberOfTrailingZeros(subset));
      }
      for (int right = (subset - 1) & subset; right > 0; right = (right - 1) & subset) {
        best[subset] = chooseCheaper(best[subset], createJoin(best[subset ^ right], best[right]));
      }
    }
    return best[best.length - 1];
  }

  /** Starts from the smallest leaf, and repeatedly adds the connected leaf that costs least. */
  private Candidate searchGreedily() {
    List<Candidate> remaining = new ArrayList<>(leaves);
    remaining.sort(Comparator.comparingDouble(leaf -> leaf.estimate().rowCount()));
    List<BitSet> neighbors = graph.findNeighbors();
    Candidate tree = remaining.removeFirst();
    while (!remaining.isEmpty()) {
      BitSet reachable = new BitSet();
      tree.leaves().stream().forEach(leaf -> reachable.or(neighbors.get(leaf)));
      List<Candidate> connected =
          Plans.selectMatching(remaining, leaf -> leaf.leaves().intersects(reachable));
      Candidate next = null;
      for (Candidate leaf :
          connected.isEmpty()
              ? List.of(remaining.getFirst())
              : connected.subList(0, Math.min(connected.size(), MAX_GREEDY_CHOICE_COUNT))) {
        next = chooseCheaper(chooseCheaper(next, createJoin(leaf, tree)), createJoin(tree, leaf));
      }
      BitSet joinedLeaves = Objects.requireNonNull(next).leaves();
      remaining.removeIf(leaf -> leaf.leaves().intersects(joinedLeaves));
      // The cost so far is common to all later choices, and would only drown their differences.
      tree = new Candidate(next.plan(), joinedLeaves, next.estimate(), next.rowBytes(), 0);
    }
    return tree;
  }

  private static Candidate chooseCheaper(@Nullable Candidate current, Candidate alternative) {
    return current == null || alternative.cost() < current.cost() ? alternative : current;
  }

  private Candidate createJoin(Candidate probe, Candidate build) {
    List<Expression> conjuncts = graph.listConjuncts(probe.leaves(), build.leaves(), leafRowCounts);
    List<Equality> keys = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Equality key = graph.matchKey(conjunct, build.leaves());
      if (key == null) {
        residual.add(conjunct);
      } else {
        keys.add(key);
      }
    }
    Estimate left = probe.estimate();
    Estimate right = build.estimate();
    double rowCount = CardinalityEstimator.estimateMatches(left, right, keys, residual);
    Movement movement = chooseMovement(probe, build, keys);
    double cost =
        probe.cost()
            + build.cost()
            + movement.cost()
            + SCAN_COST * left.rowCount()
            + Math.min(left.rowCount(), rowCount)
            + (hasUniqueKey(build, keys) ? UNIQUE_BUILD_COST : REPEATED_BUILD_COST)
                * build.getVolume()
            + OUTPUT_COST * rowCount
            + estimateResidualCost(left, right, keys, residual)
            + (keys.isEmpty() ? NESTED_LOOP_PAIR_COST * left.rowCount() * right.rowCount() : 0);
    BitSet joinedLeaves = (BitSet) probe.leaves().clone();
    joinedLeaves.or(build.leaves());
    return new Candidate(
        Plans.createJoin(JoinType.INNER, probe.plan(), build.plan(), conjuncts),
        joinedLeaves,
        new Estimate(
            rowCount,
            columns,
            movement.distribution(),
            left.isReplicated() && right.isReplicated()),
        probe.rowBytes() + build.rowBytes(),
        cost);
  }

  /** The other conjuncts are evaluated for every pair of rows whose keys match. */
  private static double estimateResidualCost(
      Estimate probe, Estimate build, List<Equality> keys, List<Expression> residual) {
    return residual.isEmpty()
        ? 0
        : CardinalityEstimator.estimateMatches(probe, build, keys, List.of())
            * (OUTPUT_COST
                + EXPRESSION_NODE_COST * residual.stream().mapToInt(Plans::countNodes).sum());
  }

  private static boolean hasUniqueKey(Candidate build, List<Equality> keys) {
    return build.leaves().cardinality() == 1
        && PlanProperties.isUnique(
            Expressions.listColumns(keys.stream().map(Equality::right).toList()), build.plan());
  }

  /** The cost of bringing matching rows to one node, and the placement of the join's output. */
  private record Movement(double cost, List<Column> distribution) {}

  /** Predicts the executor's run-time choice between staying, broadcasting and repartitioning. */
  private Movement chooseMovement(Candidate probeTree, Candidate buildTree, List<Equality> keys) {
    Estimate probe = probeTree.estimate();
    Estimate build = buildTree.estimate();
    if (build.isReplicated() || probe.isReplicated()) {
      return new Movement(0, build.isReplicated() ? probe.distribution() : build.distribution());
    }
    List<Integer> probeKeys = matchDistribution(probe, keys, Equality::left);
    List<Integer> buildKeys = matchDistribution(build, keys, Equality::right);
    if (!probeKeys.isEmpty()) {
      return new Movement(
          probeKeys.equals(buildKeys) ? 0 : REPARTITION_COST * buildTree.getVolume(),
          probe.distribution());
    }
    double broadcastCost = BROADCAST_COST * buildTree.getVolume();
    double repartitionCost =
        REPARTITION_COST
            * (probeTree.getVolume() + (buildKeys.isEmpty() ? buildTree.getVolume() : 0));
    if (keys.isEmpty() || broadcastCost < repartitionCost) {
      return new Movement(broadcastCost, probe.distribution());
    }
    return new Movement(
        repartitionCost,
        buildKeys.isEmpty()
            ? Expressions.listColumns(keys.stream().map(Equality::right).toList())
            : build.distribution());
  }

  /** Returns the index of the key for each distribution column, or nothing if one has no key. */
  private List<Integer> matchDistribution(
      Estimate input, List<Equality> keys, Function<Equality, Expression> side) {
    List<Expression> keyValues = keys.stream().map(side).toList();
    List<Integer> indexes = new ArrayList<>();
    for (Column column : input.distribution()) {
      int index = -1;
      for (Column member : graph.getClassOf(column)) {
        index = Math.max(index, keyValues.indexOf(new ColumnReference(member)));
      }
      if (index < 0) {
        return List.of();
      }
      indexes.add(index);
    }
    return indexes;
  }
}
