package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.plan.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Records which relations and columns a statement names directly, as a new view must store. */
public final class DependencyTracker {
  private record RelationRead(String relationName, List<Column> columns) {}

  /** A FROM item in the text of a stored view. */
  private record ViewRead(String viewName, String relationName, int position) {}

  private final List<ViewRead> viewReads = new ArrayList<>();
  private final Map<Integer, Column> checkColumnsByPosition = new HashMap<>();
  private final List<RelationRead> reads = new ArrayList<>();
  private final Set<Column> referencedColumns = new HashSet<>();
  private final Set<String> tablesGroupedByKey = new HashSet<>();

  /** Records a read of {@code relation}, whose columns the plan calls {@code columns}. */
  public void addRead(Relation relation, List<Column> columns) {
    reads.add(new RelationRead(relation.name(), columns));
  }

  public void addReference(Column column) {
    referencedColumns.add(column);
  }

  public void addViewRead(ViewDescriptor view, Relation relation, int position) {
    viewReads.add(new ViewRead(view.name(), relation.name(), position));
  }

  /** Returns the positions at which the text of {@code view} names {@code relation}. */
  public Set<Integer> listPositions(ViewDescriptor view, Relation relation) {
    return viewReads.stream()
        .filter(read -> read.viewName().equals(view.name()))
        .filter(read -> read.relationName().equals(relation.name()))
        .map(ViewRead::position)
        .collect(Collectors.toSet());
  }

  /** Returns the modifiable names of the tables whose primary keys a GROUP BY relies on. */
  public Set<String> getTablesGroupedByKey() {
    return tablesGroupedByKey;
  }

  void addCheckReference(Column column, int position) {
    checkColumnsByPosition.put(position, column);
  }

  /** Returns the columns that the text of a CHECK constraint names. */
  public Map<Integer, Column> getCheckColumnsByPosition() {
    return checkColumnsByPosition;
  }

  /** Returns one dependency for each read, so a relation can occur several times. */
  public List<Dependency> getDependencies() {
    return reads.stream().map(this::createDependency).distinct().toList();
  }

  private Dependency createDependency(RelationRead read) {
    List<Integer> usedColumns =
        IntStream.range(0, read.columns().size())
            .filter(index -> referencedColumns.contains(read.columns().get(index)))
            .boxed()
            .toList();
    return new Dependency(read.relationName(), read.columns().size(), usedColumns);
  }
}
