package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.ColumnLimits;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.ColumnDefinition;
import io.lepanto.sql.ast.DefinitionStatement.Constraint;
import io.lepanto.sql.ast.DefinitionStatement.Distribution;
import io.lepanto.sql.ast.DefinitionStatement.KeyConstraint;
import io.lepanto.sql.ast.DefinitionStatement.SourceExpression;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TableProperties.OwnedSequence;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.KeyTypes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates and validates the definition of a new or altered table.
 *
 * <p>Columns keep their indexes for life: a dropped column only becomes hidden. A table without a
 * primary key gets a hidden, random row id as the last column of its physical key.
 */
final class TableBuilder {
  private static final ColumnDescriptor ROW_ID =
      new ColumnDescriptor("lepanto_row_id", DataType.UUID, false, "gen_random_uuid()", true);

  private final AnalysisContext context;
  private final String name;
  private final @Nullable TableDescriptor original;
  private final List<ColumnDescriptor> columns = new ArrayList<>();
  private final List<ColumnSchema> storedColumns = new ArrayList<>();
  private final List<CheckConstraint> checks = new ArrayList<>();
  private final Map<String, IndexDefinition> indexesByName = new LinkedHashMap<>();
  private final Map<String, IndexDescriptor> builtIndexes = new HashMap<>();
  private final Map<Integer, Expression> initialValues = new HashMap<>();
  private final List<OwnedSequence> ownedSequences = new ArrayList<>();
  private final List<ForeignKey> foreignKeys = new ArrayList<>();
  private final TableProperties.CommitAction commitAction;
  private String primaryKeyName = "";
  private List<Integer> primaryKey = List.of();
  private boolean isReplicated;

  /** The declared distribution key, or an empty list for the default. */
  private List<Integer> distributionKey = List.of();

  /** Whether the table needs new storage, into which existing rows must be copied. */
  private boolean needsNewStorage;

  TableBuilder(AnalysisContext context, String name, TableProperties.CommitAction commitAction) {
    this.commitAction = commitAction;
    this.context = context;
    this.name = name;
    original = null;
    needsNewStorage = true;
  }

  TableBuilder(AnalysisContext context, TableDescriptor table) {
    this.context = context;
    name = table.name();
    original = table;
    commitAction = table.properties().commitAction();
    ownedSequences.addAll(table.properties().ownedSequences());
    foreignKeys.addAll(table.withoutPendingParts(table).properties().foreignKeys());
    columns.addAll(table.columns());
    storedColumns.addAll(table.schema().columns());
    checks.addAll(table.withoutPendingParts(table).checks());
    // An unfinished index is dropped, which makes its build start again.
    for (IndexDescriptor index : table.listValidIndexes()) {
      indexesByName.put(index.getName(), IndexDefinition.fromDescriptor(index));
      builtIndexes.put(index.getName(), index);
    }
    if (table.hasPrimaryKey()) {
      primaryKeyName = table.primaryKeyName();
      primaryKey = table.schema().keyColumns();
    }
    isReplicated = table.schema().isReplicated();
    distributionKey =
        table.schema().distributionColumns().stream()
            .filter(index -> !columns.get(index).isHidden())
            .toList();
  }

  boolean needsNewStorage() {
    return needsNewStorage;
  }

  /** Returns what existing rows get in each added column, whatever its default has become since. */
  Map<Integer, Expression> getInitialValues() {
    return initialValues;
  }

  void requestNewStorage() {
    needsNewStorage = true;
  }

  /** Returns the index of the visible column {@code columnName}, or -1. */
  int findColumn(String columnName) {
    return WritePlanner.findColumn(columns, columnName);
  }

  String getName() {
    return name;
  }

  ColumnDescriptor getColumn(int index) {
    return columns.get(index);
  }

  String describeColumn(String columnName) {
    return "column \"%s\" of relation \"%s\"".formatted(columnName, name);
  }

  /** Returns a list that the caller may modify. */
  List<OwnedSequence> getOwnedSequences() {
    return ownedSequences;
  }

  @Nullable OwnedSequence findIdentity(int columnIndex) {
    return createProperties().findIdentity(columnIndex);
  }

  /** If the column is new, existing rows get values of the sequence. */
  void addIdentity(OwnedSequence identity) {
    int index = identity.columnIndex();
    ownedSequences.add(identity);
    needsNewStorage |=
        initialValues.replace(
                index, WritePlanner.createIdentityDefault(context, identity, columns.get(index)))
            != null;
  }

  private void refuseIdentity(int index) {
    if (findIdentity(index) != null) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          describeColumn(columns.get(index).name()) + " is an identity column");
    }
  }

  /** {@code evaluator} may replace a default that is not volatile by its current value. */
  void addColumn(ColumnDefinition definition, UnaryOperator<Expression> evaluator) {
    SourceExpression defaultValue = definition.defaultValue();
    ColumnDescriptor column =
        new ColumnDescriptor(
            definition.name().name(),
            TypeResolver.resolveType(definition.type()),
            !definition.isNotNull(),
            defaultValue == null ? null : defaultValue.text(),
            false);
    Expression value =
        defaultValue == null
            ? new Constant(column.type(), null)
            : WritePlanner.analyzeDefault(context, defaultValue.expression(), column);
    value = Trees.isVolatile(value) ? value : evaluator.apply(value);
    // Existing rows take a constant default from the schema, so they need no rewrite.
    Object missingValue =
        !needsNewStorage && value instanceof Constant constant ? constant.value() : null;
    needsNewStorage |= !(value instanceof Constant);
    initialValues.put(columns.size(), value);
    addColumn(column, missingValue);
  }

  void addColumn(ColumnDescriptor column, @Nullable Object missingValue) {
    if (!column.isHidden() && findColumn(column.name()) >= 0) {
      throw AnalysisErrors.createDuplicateColumn(column.name(), AnalysisErrors.NO_POSITION);
    }
    ColumnLimits.checkTableColumnCount(columns.size() + (column.isHidden() ? 0 : 1));
    if (column.type().getScalarType().kind().isObjectReference()) {
      throw DatabaseException.createUnsupported("a table column of type " + column.type());
    }
    columns.add(column);
    storedColumns.add(new ColumnSchema(column.type().getRepresentation(), missingValue));
  }

  /** Hides a column and removes the constraints and indexes that involve it. */
  void dropColumn(int index) {
    if (primaryKey.contains(index) || distributionKey.contains(index)) {
      throw DatabaseException.createUnsupported(
          "dropping a column of the primary or distribution key");
    }
    checks.removeIf(
        check -> listCheckColumns(Parser.parseExpression(check.conditionSql())).contains(index));
    indexesByName.values().removeIf(definition -> definition.usesColumn(index));
    ownedSequences.removeIf(owned -> owned.columnIndex() == index);
    foreignKeys.removeIf(key -> key.columns().contains(index));
    hideColumn(index);
  }

  private void hideColumn(int index) {
    columns.set(
        index,
        new ColumnDescriptor(
            "lepanto_dropped_" + index, columns.get(index).type(), true, null, true));
  }

  void setDefault(int index, @Nullable SourceExpression defaultValue) {
    refuseIdentity(index);
    ColumnDescriptor column = columns.get(index);
    if (defaultValue != null) {
      WritePlanner.analyzeDefault(context, defaultValue.expression(), column);
    }
    columns.set(
        index,
        new ColumnDescriptor(
            column.name(),
            column.type(),
            column.isNullable(),
            defaultValue == null ? null : defaultValue.text(),
            false));
  }

  void setNullable(int index, boolean isNullable) {
    if (isNullable) {
      refuseIdentity(index);
    }
    ColumnDescriptor column = columns.get(index);
    if (isNullable && (primaryKey.contains(index) || distributionKey.contains(index))) {
      String key = primaryKey.isEmpty() ? "distribution" : "primary";
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"%s\" is in a %s key".formatted(column.name(), key));
    }
    columns.set(
        index,
        new ColumnDescriptor(column.name(), column.type(), isNullable, column.defaultSql(), false));
  }

  /** Returns whether the constraint existed. */
  boolean dropConstraint(String constraintName) {
    if (primaryKeyName.equals(constraintName)) {
      dropPrimaryKey();
      return true;
    }
    return (hasUniqueConstraint(constraintName) && indexesByName.remove(constraintName) != null)
        || checks.removeIf(check -> check.name().equals(constraintName))
        || foreignKeys.removeIf(key -> key.name().equals(constraintName))
        || (original != null
            && original.properties().foreignKeys().stream()
                .anyMatch(
                    key -> key.validity() == Validity.PENDING && key.name().equals(constraintName)))
        || (original != null
            && original.checks().stream()
                .anyMatch(
                    check ->
                        check.validity() == Validity.PENDING
                            && check.name().equals(constraintName)));
  }

  /** A distribution key stays, unless it is the default for this primary key. */
  private void dropPrimaryKey() {
    if (distributionKey.equals(primaryKey.subList(0, 1))) {
      distributionKey = List.of();
    }
    primaryKey = List.of();
    primaryKeyName = "";
    needsNewStorage = true;
  }

  void validateConstraint(String constraintName) {
    for (ForeignKey key : foreignKeys) {
      if (key.name().equals(constraintName)) {
        Collections.replaceAll(foreignKeys, key, key.withValidity(Validity.VALID));
        return;
      }
    }
    for (int index = 0; index < checks.size(); index++) {
      CheckConstraint check = checks.get(index);
      if (check.name().equals(constraintName)) {
        checks.set(index, new CheckConstraint(check.name(), check.conditionSql(), Validity.VALID));
        return;
      }
    }
    String subject = "constraint \"%s\" of relation \"%s\"".formatted(constraintName, name);
    throw hasConstraint(constraintName)
        ? createError(
            SqlState.WRONG_OBJECT_TYPE, subject + " is not a foreign key or check constraint")
        : createError(SqlState.UNDEFINED_OBJECT, subject + " does not exist");
  }

  void addConstraint(Constraint constraint) {
    addConstraint(constraint, Validity.VALID);
  }

  /** Foreign keys must follow all columns and unique keys. */
  void addConstraint(Constraint constraint, Validity validity) {
    if (constraint instanceof KeyConstraint key
        && key.name() != null
        && IndexAnalyzer.isIndexName(context.getCatalog(), key.name())) {
      throw createError(SqlState.DUPLICATE_TABLE, "relation \"" + key.name() + "\" already exists");
    }
    switch (constraint) {
      case KeyConstraint key when key.isPrimary() -> addPrimaryKey(key);
      case KeyConstraint key -> addUniqueKey(key);
      case DefinitionStatement.ForeignKeyConstraint declared -> {
        ForeignKey key =
            new ForeignKeyAnalyzer(context).resolveKey(buildTable(() -> 0), declared, validity);
        foreignKeys.add(
            key.withNames(
                chooseConstraintName(declared.name(), key.columns(), "fkey"), key.parentName()));
      }
      case DefinitionStatement.CheckConstraint check -> {
        List<Integer> usedColumns = listCheckColumns(check.condition().expression());
        String checkName =
            chooseConstraintName(
                check.name(), usedColumns.size() == 1 ? usedColumns : List.of(), "check");
        checks.add(new CheckConstraint(checkName, check.condition().text(), validity));
      }
    }
  }

  /** Validates a CHECK condition, and returns the indexes of the columns that it references. */
  List<Integer> listCheckColumns(ValueExpression condition) {
    TableDescriptor draft =
        createDescriptor(0, new TableSchema(0, storedColumns, List.of(), List.of()));
    List<Column> row = context.createColumns(draft);
    return Trees.listReferences(
            List.of(new WritePlanner(context, draft).analyzeCheck(condition, row)))
        .stream()
        .map(reference -> row.indexOf(reference.column()))
        .distinct()
        .toList();
  }

  private void addPrimaryKey(KeyConstraint key) {
    if (!primaryKey.isEmpty()) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name + "\" are not allowed",
          key.position());
    }
    needsNewStorage = true;
    primaryKey = resolveKeyColumns(key.columns(), "key", key.position());
    primaryKeyName = chooseConstraintName(key.name(), List.of(), "pkey");
    primaryKey.forEach(index -> setNullable(index, false));
    if (columns.contains(ROW_ID)) {
      hideColumn(columns.indexOf(ROW_ID));
    }
  }

  private void addUniqueKey(KeyConstraint key) {
    List<Integer> keyColumns = resolveKeyColumns(key.columns(), "key", key.position());
    // Only a copy gives entries for an added column. If its rows are all NULL, there are none.
    needsNewStorage |=
        keyColumns.stream()
            .filter(initialValues::containsKey)
            .anyMatch(index -> storedColumns.get(index).missingValue() != null);
    if (key.name() != null
        || original != null
        || !(keyColumns.equals(primaryKey)
            || indexesByName.values().stream()
                .anyMatch(index -> index.columns().equals(keyColumns)))) {
      String keyName = chooseConstraintName(key.name(), keyColumns, "key");
      builtIndexes.remove(keyName);
      indexesByName.put(
          keyName,
          new IndexDefinition(keyName, IndexDescriptor.Kind.CONSTRAINT, keyColumns, List.of()));
    }
  }

  private List<Integer> resolveKeyColumns(List<Identifier> names, String clause, int position) {
    Set<Integer> indexes = new LinkedHashSet<>();
    for (Identifier column : names) {
      String subject = "column \"" + column.name() + "\"";
      int index = findColumn(column.name());
      if (index < 0) {
        throw createError(
            SqlState.UNDEFINED_COLUMN,
            subject + " named in " + clause + " does not exist",
            position);
      }
      if (!KeyTypes.isCanonical(columns.get(index).type())) {
        throw AnalysisErrors.createUnsupported(
            "a key column of type " + columns.get(index).type(), position);
      }
      if (!indexes.add(index)) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, subject + " appears twice in " + clause, position);
      }
    }
    return List.copyOf(indexes);
  }

  private boolean hasUniqueConstraint(String constraintName) {
    IndexDefinition index = indexesByName.get(constraintName);
    return index != null && index.kind() == IndexDescriptor.Kind.CONSTRAINT;
  }

  boolean hasConstraint(String constraintName) {
    return primaryKeyName.equals(constraintName)
        || hasUniqueConstraint(constraintName)
        || foreignKeys.stream().anyMatch(key -> key.name().equals(constraintName))
        || checks.stream().anyMatch(check -> check.name().equals(constraintName));
  }

  /** Returns {@code declaredName}, or PostgreSQL's default name: table, columns and label. */
  private String chooseConstraintName(
      @Nullable String declaredName, List<Integer> columnIndexes, String label) {
    if (DistributionConstraint.NAME.equals(declaredName)) {
      throw DatabaseException.createUnsupported(
          "the constraint name " + declaredName + " outside a CHECK of CREATE TABLE");
    }
    if (declaredName != null) {
      if (hasConstraint(declaredName)) {
        throw createError(
            SqlState.DUPLICATE_OBJECT,
            "constraint \"%s\" for relation \"%s\" already exists".formatted(declaredName, name));
      }

      return declaredName;
    }
    return generateName(
        name,
        WritePlanner.selectByIndex(columns, columnIndexes),
        label,
        candidate ->
            hasConstraint(candidate) || IndexAnalyzer.isIndexName(context.getCatalog(), candidate));
  }

  /** Returns PostgreSQL's default name for a constraint or an index. */
  static String generateName(
      String tableName,
      List<ColumnDescriptor> keyColumns,
      String label,
      Predicate<String> isTaken) {
    String stem =
        TemporaryNames.removeSchema(tableName)
            + keyColumns.stream().map(column -> "_" + column.name()).collect(Collectors.joining());
    for (int attempt = 0; ; attempt++) {
      String suffix = "_" + label + (attempt == 0 ? "" : attempt);
      String candidate =
          Identifiers.truncateIdentifier(stem, SyntaxLimits.MAX_IDENTIFIER_BYTES - suffix.length())
              + suffix;
      if (!isTaken.test(candidate)) {
        return candidate;
      }
    }
  }

  /** Applies a DISTRIBUTED clause, after all columns and constraints have been added. */
  void setDistribution(@Nullable Distribution distribution, List<String> notices) {
    if (distribution == null) {
      return;
    }
    isReplicated = distribution.isReplicated();
    distributionKey =
        resolveKeyColumns(distribution.columns(), "DISTRIBUTED BY", distribution.position());
    if (!isReplicated && distributionKey.isEmpty() && !primaryKey.isEmpty()) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "PRIMARY KEY and DISTRIBUTED RANDOMLY are incompatible",
          distribution.position());
    }
    if (primaryKey.isEmpty()
        && distributionKey.stream().anyMatch(index -> columns.get(index).isNullable())) {
      distributionKey = List.of();
      notices.add(
          "table \"%s\" is distributed randomly, because a column of its distribution key is nullable"
              .formatted(name));
    }
  }

  TableDescriptor buildTable(LongSupplier idGenerator) {
    if (original != null && columns.stream().allMatch(ColumnDescriptor::isHidden)) {
      throw DatabaseException.createUnsupported("a table without columns");
    }
    if (!primaryKey.isEmpty() && !primaryKey.containsAll(distributionKey)) {
      throw createError(
              SqlState.INVALID_TABLE_DEFINITION,
              "PRIMARY KEY and DISTRIBUTED BY definitions are incompatible")
          .withField(
              ErrorField.HINT,
              "The primary key must contain every column of the distribution key.");
    }
    List<Integer> key = primaryKey;
    if (key.isEmpty()) {
      if (!columns.contains(ROW_ID)) {
        addColumn(ROW_ID, null);
      }
      key = Stream.concat(distributionKey.stream(), Stream.of(columns.indexOf(ROW_ID))).toList();
    }
    List<Integer> distribution =
        isReplicated || !distributionKey.isEmpty() ? distributionKey : key.subList(0, 1);
    long version = idGenerator.getAsLong();
    long tableId = original == null || needsNewStorage ? version : original.schema().tableId();
    TableDescriptor table =
        createDescriptor(version, new TableSchema(tableId, storedColumns, key, distribution));
    List<IndexDescriptor> indexes = new ArrayList<>();
    for (IndexDefinition index : indexesByName.values()) {
      IndexDescriptor built = needsNewStorage ? null : builtIndexes.get(index.name());
      indexes.add(built == null ? index.createDescriptor(table, idGenerator.getAsLong()) : built);
    }
    return table.withIndexes(indexes, version);
  }

  private TableDescriptor createDescriptor(long version, TableSchema schema) {
    return new TableDescriptor(
        name,
        version,
        schema,
        List.copyOf(columns),
        primaryKey.isEmpty() ? ROW_ID.name() : primaryKeyName,
        List.copyOf(checks),
        List.of(),
        false,
        createProperties());
  }

  private TableProperties createProperties() {
    return new TableProperties(List.copyOf(ownedSequences), List.copyOf(foreignKeys), commitAction);
  }
}
