package io.lepanto.sql.analyzer.scope;

import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.Requirement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the privileges that a statement needs, by PostgreSQL's rules. It follows names and not
 * plan columns, so the reads of constraints and of the write path itself do not count.
 */
public final class PrivilegeTracker {
  private record Use(Relation relation, Privilege privilege, @Nullable String viewName) {}

  private record ColumnRead(Use use, int columnIndex) {}

  private final Map<Use, Set<Integer>> columnsByUse = new LinkedHashMap<>();
  private final IdentityHashMap<Field, ColumnRead> readsByField = new IdentityHashMap<>();
  private final Set<Use> scans = new LinkedHashSet<>();

  /** Records an item of a FROM clause, within {@code view} if that is not null. */
  public RangeVariable trackScan(
      RangeVariable variable, Relation relation, @Nullable ViewDescriptor view) {
    if (relation instanceof SystemTable) {
      return variable;
    }
    Use use = new Use(relation, Privilege.SELECT, view == null ? null : view.name());
    scans.add(use);
    addUse(use, List.of());
    return trackFields(variable, use);
  }

  /** Returns the variable for a row of a write's target, whose columns need SELECT if named. */
  public RangeVariable createTarget(String name, TableDescriptor table, List<Column> row) {
    return trackFields(
        RangeVariable.createForRelation(name, table, row), new Use(table, Privilege.SELECT, null));
  }

  /** Makes each of {@code aliases} stand for the field at the same index. */
  public void trackAliases(List<Field> fields, List<Field> aliases) {
    for (int index = 0; index < fields.size(); index++) {
      ColumnRead read = readsByField.get(fields.get(index));
      if (read != null) {
        readsByField.put(aliases.get(index), read);
      }
    }
  }

  public void addReference(Field field) {
    ColumnRead read = readsByField.get(field);
    if (read != null) {
      addUse(read.use(), List.of(read.columnIndex()));
    }
  }

  public void addRequirement(
      TableDescriptor table, Privilege privilege, Collection<Integer> columnIndexes) {
    addUse(new Use(table, privilege, null), columnIndexes);
  }

  /** A statement that locks rows needs UPDATE on every relation that it reads. */
  List<Requirement> listRequirements(boolean locksRows) {
    if (locksRows) {
      scans.forEach(
          scan -> addUse(new Use(scan.relation(), Privilege.UPDATE, scan.viewName()), List.of()));
    }
    List<Requirement> requirements = new ArrayList<>();
    columnsByUse.forEach(
        (use, columns) ->
            requirements.add(
                new Requirement(
                    use.relation(), use.privilege(), Set.copyOf(columns), use.viewName())));
    return List.copyOf(requirements);
  }

  private RangeVariable trackFields(RangeVariable variable, Use use) {
    Iterator<Field> fields = variable.fields().iterator();
    for (int index = 0; fields.hasNext(); index++) {
      if (!use.relation().columns().get(index).isHidden()) {
        readsByField.put(fields.next(), new ColumnRead(use, index));
      }
    }
    return variable;
  }

  private void addUse(Use use, Collection<Integer> columnIndexes) {
    columnsByUse.computeIfAbsent(use, _ -> new HashSet<>()).addAll(columnIndexes);
  }
}
