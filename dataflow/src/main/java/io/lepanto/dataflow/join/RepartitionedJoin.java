package io.lepanto.dataflow.join;

import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.aggregate.AggregationSpecification;
import io.lepanto.operator.aggregate.HashAggregation;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Joins two repartitioned inputs without letting a frequent key flood its owner. After the
 * exchanges, the nodes add up what their {@link HotRowDiverter}s held back. For each key that is
 * hot overall, the side with more rows stays where it is and the other is broadcast.
 *
 * <p>The result is the union of up to three joins over disjoint sets of keys: the cold keys, those
 * whose probe rows stay, and those whose build rows stay. Each is complete for its keys, so every
 * join type is exact. See journal/skew.md.
 */
final class RepartitionedJoin {
  /** The counts of both sides, which travel in one message. */
  record Counts(KeyCounts probe, KeyCounts build) {
    static Counts combine(List<Counts> parts) {
      return new Counts(
          KeyCounts.combine(parts.stream().map(Counts::probe).toList()),
          KeyCounts.combine(parts.stream().map(Counts::build).toList()));
    }
  }

  private final TaskState task;
  private final LocalJoins joins;
  private final JoinCriteria criteria;
  private final PartitionedSide probe;
  private final PartitionedSide build;

  /** For each hot key by hash, whether its probe rows stay. Equal on all nodes. */
  private final SortedMap<Long, Boolean> probeStaysByHash = new TreeMap<>();

  RepartitionedJoin(
      TaskState task,
      LocalJoins joins,
      JoinCriteria criteria,
      PartitionedSide probe,
      PartitionedSide build) {
    this.task = task;
    this.joins = joins;
    this.criteria = criteria;
    this.probe = probe;
    this.build = build;
  }

  /** Returns the join of the sides, which have been repartitioned. It is collective. */
  RowSource joinRows(List<Column> outputs, NodeStatistics statistics) {
    if (probe.divertsRows() || build.divertsRows()) {
      Counts counts =
          task.getExchange()
              .combineValues(
                  new Counts(probe.getCounts(), build.getCounts()), Counts.class, Counts::combine);
      chooseHotKeys(counts);
      separateHotRows(counts);
      if (hasHotKeys()) {
        statistics.addDecision(
            "keep the rows of %d hot keys in place (%d probe rows and %d build rows held back)"
                .formatted(
                    probeStaysByHash.size(),
                    counts.probe().divertedRowCount(),
                    counts.build().divertedRowCount()));
      }
    }
    List<RowSource> parts = new ArrayList<>();
    parts.add(joins.joinRows(criteria, probe.getColdRows(), build.getColdRows(), outputs));
    if (probeStaysByHash.containsValue(true)) {
      parts.add(joinHotRows(criteria, probe, build, outputs));
    }
    if (probeStaysByHash.containsValue(false)) {
      parts.add(joinHotRows(criteria.swapSides(), build, probe, outputs));
    }
    return LocalJoins.concatenate(parts);
  }

  /** Returns whether some rows of the result are not on the owners of their keys. */
  boolean hasHotKeys() {
    return !probeStaysByHash.isEmpty();
  }

  private void chooseHotKeys(Counts counts) {
    Set<Long> candidates = new HashSet<>(counts.probe().divertedRowCounts().keySet());
    candidates.addAll(counts.build().divertedRowCounts().keySet());
    for (long hash : candidates) {
      long probeCount = probe.countHotRows(counts.probe(), hash);
      long buildCount = build.countHotRows(counts.build(), hash);
      if (probeCount + buildCount == 0) {
        continue;
      }
      boolean probeMayStay = probeCount > 0 && criteria.canBroadcastRight();
      boolean buildMayStay = buildCount > 0 && criteria.canBroadcastLeft();
      // A side of which only the keys matter shrinks to one row for each key and node.
      if (criteria.needsOnlyRightKeys()) {
        probeStaysByHash.put(hash, true);
      } else if (criteria.canSwapSides() && criteria.swapSides().needsOnlyRightKeys()) {
        probeStaysByHash.put(hash, false);
      } else if (probeMayStay || buildMayStay) {
        probeStaysByHash.put(hash, probeMayStay && (!buildMayStay || probeCount >= buildCount));
      }
    }
  }

  private void separateHotRows(Counts counts) {
    KeyHashSet hotKeys =
        new KeyHashSet(probeStaysByHash.keySet().stream().mapToLong(Long::longValue).toArray());
    boolean[] probeStays = new boolean[hotKeys.getSize()];
    boolean[] buildStays = new boolean[hotKeys.getSize()];
    for (int position = 0; position < hotKeys.getSize(); position++) {
      probeStays[position] =
          Objects.requireNonNull(probeStaysByHash.get(hotKeys.getHash(position)));
      buildStays[position] = !probeStays[position];
    }
    if (probeStaysByHash.keySet().stream().anyMatch(probe::ownsHash)) {
      // If the owner has every partner and does not report them, it can join its hot rows itself.
      boolean keepsProbe =
          !probeStaysByHash.containsValue(false) && isCopyHarmless(criteria, counts.build());
      boolean keepsBuild =
          !probeStaysByHash.containsValue(true)
              && isCopyHarmless(criteria.swapSides(), counts.probe());
      if (!keepsProbe) {
        probe.extractHotRows(hotKeys, probeStays, keepsBuild);
      }
      if (!keepsBuild) {
        build.extractHotRows(hotKeys, buildStays, keepsProbe);
      }
    }
    if (counts.probe().divertedRowCount() > 0) {
      probe.placeDivertedRows(hotKeys, probeStays);
    }
    if (counts.build().divertedRowCount() > 0) {
      build.placeDivertedRows(hotKeys, buildStays);
    }
  }

  private static boolean isCopyHarmless(JoinCriteria oriented, KeyCounts rightCounts) {
    return !oriented.type().tracksRightMatches() && rightCounts.divertedRowCount() == 0;
  }

  private RowSource joinHotRows(
      JoinCriteria oriented, PartitionedSide staying, PartitionedSide other, List<Column> outputs) {
    JoinInput partners = other.getBroadcastRows();
    if (oriented.needsOnlyRightKeys()) {
      List<Column> keyColumns = oriented.keys().stream().map(JoinKey::right).distinct().toList();
      HashAggregation distinct =
          new HashAggregation(
              task.getContext(),
              AggregationSpecification.resolve(partners.columns(), keyColumns, List.of()));
      partners = JoinInput.of(keyColumns, distinct.aggregateSingle(partners.rows()));
    }
    return new BroadcastJoin(task, joins)
        .joinRows(oriented, staying.getStayingRows(), partners, outputs);
  }
}
