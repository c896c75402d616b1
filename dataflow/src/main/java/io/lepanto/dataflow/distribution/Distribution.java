package io.lepanto.dataflow.distribution;

import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which nodes hold which rows of a stream. All nodes of a query derive the same value. */
public sealed interface Distribution {
  /** The distributions that do not depend on any column. */
  enum Fixed implements Distribution {
    /** Each row is on exactly one node. */
    ARBITRARY,
    /** Every node has all rows. */
    REPLICATED,
    /** The gateway has all rows. */
    GATEWAY
  }

  /** A mapping to nodes of the hash partitions, of which there is one for each slice. */
  enum Layout {
    /** Each partition is on the node that is assigned its slice. */
    SLICES,
    /** Some partitions of slow nodes are on faster ones; see {@link PartitionBalancer}. */
    BALANCED
  }

  /**
   * Each row is on the owner of the partition that its key hashes to.
   *
   * @param key for each position of the key, columns that are equal in every row
   */
  record Hashed(List<Set<Column>> key, Layout layout) implements Distribution {
    public static Hashed createOn(List<Column> columns, Layout layout) {
      return new Hashed(columns.stream().map(Set::of).toList(), layout);
    }

    /** Returns whether the key is {@code columns}, in this order. */
    public boolean isOn(List<Column> columns) {
      return columns.size() == key.size()
          && IntStream.range(0, key.size())
              .allMatch(index -> key.get(index).contains(columns.get(index)));
    }

    /** Returns the candidate whose column is at each position of the key, or null if one lacks. */
    public <T> @Nullable List<T> matchKey(Collection<T> candidates, Function<T, Column> getColumn) {
      List<T> matches = new ArrayList<>();
      for (Set<Column> equalColumns : key) {
        candidates.stream()
            .filter(candidate -> equalColumns.contains(getColumn.apply(candidate)))
            .findFirst()
            .ifPresent(matches::add);
      }
      return matches.size() == key.size() ? matches : null;
    }

    /** Replaces each key column with the columns that {@code mapping} says are equal to it. */
    Distribution mapColumns(Function<Column, Stream<Column>> mapping) {
      List<Set<Column>> mappedKey = new ArrayList<>();
      for (Set<Column> equalColumns : key) {
        mappedKey.add(new LinkedHashSet<>(equalColumns.stream().flatMap(mapping).toList()));
      }
      return mappedKey.contains(Set.<Column>of()) ? Fixed.ARBITRARY : new Hashed(mappedKey, layout);
    }
  }

  /** Returns the distribution in which a table is stored. */
  static Distribution deriveForScan(PlanNode.Scan scan) {
    TableSchema schema = scan.table().schema();
    return schema.isReplicated()
        ? Fixed.REPLICATED
        : Hashed.createOn(
            schema.distributionColumns().stream().map(scan.tableColumns()::get).toList(),
            Layout.SLICES);
  }

  /** Returns the distribution of a join whose inputs need no further exchange. */
  static Distribution deriveForJoin(PlanNode.Join join, Distribution left, Distribution right) {
    JoinType type = join.type();
    if (type == JoinType.FULL) {
      return left == Fixed.GATEWAY ? left : Fixed.ARBITRARY;
    }
    Distribution placement = type.tracksRightMatches() || left == Fixed.REPLICATED ? right : left;
    if (type != JoinType.INNER || !(placement instanceof Hashed hashed)) {
      return placement;
    }
    return hashed.mapColumns(
        column -> Stream.concat(Stream.of(column), findEqualColumns(join.keys(), column)));
  }

  /**
   * Returns where an aggregate's groups are completed. Replicated input is aggregated only once,
   * because floating-point sums could otherwise differ between the nodes.
   *
   * @param layout is called only if the groups are repartitioned
   */
  static Distribution deriveForAggregate(
      PlanNode.Aggregate aggregate, Distribution input, Supplier<Layout> layout) {
    List<Column> groupColumns = aggregate.groupColumns();
    if (input == Fixed.REPLICATED) {
      return aggregate.aggregates().isEmpty() ? input : Fixed.GATEWAY;
    } else if (input.groupsBy(groupColumns)) {
      return input;
    }
    return groupColumns.isEmpty() ? Fixed.GATEWAY : Hashed.createOn(groupColumns, layout.get());
  }

  /** Returns the columns that {@code keys} equate with {@code column}. */
  static Stream<Column> findEqualColumns(List<JoinKey> keys, Column column) {
    return Stream.concat(
        keys.stream().filter(key -> key.left().equals(column)).map(JoinKey::right),
        keys.stream().filter(key -> key.right().equals(column)).map(JoinKey::left));
  }

  /** Returns whether rows that agree in {@code columns} are on one node, and only there. */
  default boolean groupsBy(List<Column> columns) {
    return this == Fixed.GATEWAY
        || (this instanceof Hashed hashed && hashed.matchKey(columns, column -> column) != null);
  }

  /** Returns the distribution after computing {@code columns} as {@code expressions}. */
  default Distribution project(List<Column> columns, List<Expression> expressions) {
    return rename(
        column -> {
          Stream.Builder<Column> copies = Stream.builder();
          for (int index = 0; index < columns.size(); index++) {
            if (expressions.get(index).equals(new ColumnReference(column))) {
              copies.add(columns.get(index));
            }
          }
          return copies.build();
        });
  }

  /** Returns the distribution after {@code oldColumns} become {@code newColumns}, by position. */
  default Distribution renameColumns(List<Column> oldColumns, List<Column> newColumns) {
    return project(newColumns, oldColumns.stream().<Expression>map(ColumnReference::new).toList());
  }

  private Distribution rename(Function<Column, Stream<Column>> mapping) {
    return this instanceof Hashed hashed ? hashed.mapColumns(mapping) : this;
  }
}
