package io.lepanto.operator.join;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.sql.plan.JoinType;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link HashJoin} computes. The probe side is the left input and the build side the right.
 *
 * <p>A <em>combined index</em> counts the probe columns, then the build columns, and then the mark
 * column, whether or not the join type emits them.
 *
 * @param outputColumns the combined indexes of the columns to emit
 */
public record JoinSpecification(
    JoinType type,
    List<Representation> probeRepresentations,
    List<Key> keys,
    @Nullable Condition condition,
    int[] outputColumns) {

  int[] getProbeKeyColumns() {
    return keys.stream().mapToInt(Key::probeColumn).toArray();
  }

  int[] getBuildKeyColumns() {
    return keys.stream().mapToInt(Key::buildColumn).toArray();
  }

  /** An equality between columns of one representation, each by its index in its own input. */
  public record Key(int probeColumn, int buildColumn, boolean nullsAreEqual) {}

  /**
   * A residual condition.
   *
   * @param columns the combined indexes of the columns in the batches that a predicate receives
   * @param predicates creates one predicate for each driver
   * @param constraints creates, for one thread, the function from the values of {@code columns} in
   *     a build row to a constraint on its partners, with indexes into {@code columns}. It ignores
   *     the values of probe columns.
   */
  public record Condition(
      int[] columns,
      Supplier<RowPredicate> predicates,
      Supplier<Function<List<@Nullable Object>, ScanConstraint>> constraints) {
    public Condition(int[] columns, Supplier<RowPredicate> predicates) {
      this(columns, predicates, () -> (List<@Nullable Object> _) -> ScanConstraint.ALL_ROWS);
    }
  }

  /** Evaluates a condition over a batch. */
  @FunctionalInterface
  public interface RowPredicate {
    /** Stores the ascending indexes of the rows for which it is true; returns their count. */
    int selectRows(RowBatch batch, int[] selection);
  }
}
