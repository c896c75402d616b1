package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.plan.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Records which relations and columns a statement names directly, as a new view must store. */
public final class DependencyTracker {
  private record RelationRead(String relationName, List<Column> columns) {}

  private final List<RelationRead> reads = new ArrayList<>();
  private final Set<Column> referencedColumns = new HashSet<>();

  /** Records a read of {@code relation}, whose columns the plan calls {@code columns}. */
  public void addRead(Relation relation, List<Column> columns) {
    reads.add(new RelationRead(relation.name(), columns));
  }

  public void addReference(Column column) {
    referencedColumns.add(column);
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
