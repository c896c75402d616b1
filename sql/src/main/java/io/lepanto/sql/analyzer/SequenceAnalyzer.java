package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;
import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.ColumnDefinition;
import io.lepanto.sql.ast.DefinitionStatement.IdentityClause;
import io.lepanto.sql.ast.DefinitionStatement.SequenceOptions;
import io.lepanto.sql.ast.DefinitionStatement.SequenceOwner;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SequenceDescriptor.Origin;
import io.lepanto.sql.catalog.SequenceDescriptor.Parameters;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties.Identity;
import io.lepanto.sql.catalog.TableProperties.OwnedSequence;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns the definitions of sequences, serial columns and identity columns into catalog changes. */
record SequenceAnalyzer(
    AnalysisContext context, LongSupplier idGenerator, DefinitionAnalyzer definitions) {
  private static final Map<String, String> SERIAL_TYPES =
      Map.of(
          "smallserial",
          "int2",
          "serial2",
          "int2",
          "serial",
          "int4",
          "serial4",
          "int4",
          "bigserial",
          "int8",
          "serial8",
          "int8");

  String createSequence(DefinitionStatement.CreateSequence create) {
    if (definitions.checkNameIsFree(create.name(), create.ifNotExists())) {
      String name = definitions.resolveNewName(create.name());
      addSequence(name, DataType.BIGINT, create.options());
      changeOwner(name, create.options());
    }
    return "CREATE SEQUENCE";
  }

  String alterSequence(DefinitionStatement.AlterSequence alter) {
    Relation relation = definitions.findOrSkip(alter.name(), "relation", alter.ifExists());
    if (relation != null) {
      alterSequence(SequenceCalls.requireSequence(relation).name(), alter.options());
      changeOwner(relation.name(), alter.options());
    }
    return "ALTER SEQUENCE";
  }

  /** Without RESTART it keeps the origin, which the session moves once the sequence is locked. */
  void alterSequence(String name, SequenceOptions options) {
    SequenceDescriptor before = (SequenceDescriptor) context.getStoredRelation(name);
    Parameters parameters =
        resolveParameters(before.parameters().type(), before.parameters(), options);
    putSequence(
        before,
        new SequenceDescriptor(
            name, idGenerator.getAsLong(), before.id(), parameters, before.origin()),
        options);
  }

  void restartSequence(String name) {
    alterSequence(
        name,
        new SequenceOptions(
            Collections.<String, @Nullable Long>singletonMap("restart", null), null, null, null));
  }

  String dropSequences(DefinitionStatement.DropSequences drop) {
    for (RelationName name : drop.names()) {
      Relation relation = definitions.findOrSkip(name, "sequence", drop.ifExists());
      if (relation != null) {
        definitions.addChange(relation.name(), SequenceCalls.requireSequence(relation), null);
      }
    }
    return "DROP SEQUENCE";
  }

  /** Adds a column, and creates its sequence if it has a serial type or an identity. */
  void addColumn(
      TableBuilder builder, ColumnDefinition column, UnaryOperator<Expression> evaluator) {
    TypeName type = column.type();
    String integerType = SERIAL_TYPES.get(type.name());
    IdentityClause identity = column.identity();
    if (integerType == null) {
      builder.addColumn(column, evaluator);
      if (identity != null) {
        addIdentity(builder, builder.findColumn(column.name().name()), identity);
      }
      return;
    } else if (type.isArray()) {
      throw AnalysisErrors.createUnsupported("an array of serial", type.position());
    } else if (column.defaultValue() != null || identity != null) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "multiple default values specified for " + builder.describeColumn(column.name().name()));
    }
    type = new TypeName(integerType, type.modifiers(), false, type.position());
    String name = generateName(builder, column.name().name());
    addSequence(name, TypeResolver.resolveType(type), SequenceOptions.NONE);
    String sql = "nextval(%s::regclass)".formatted(formatLiteral(name));
    builder.addColumn(
        new ColumnDefinition(
            column.name(),
            type,
            true,
            new DefinitionStatement.SourceExpression(Parser.parseExpression(sql), sql),
            null),
        evaluator);
    builder
        .getOwnedSequences()
        .add(new OwnedSequence(name, builder.findColumn(column.name().name()), Identity.NONE));
  }

  /** Returns the string constant by which a default names a sequence. */
  static String formatLiteral(String name) {
    return "'" + quoteIdentifier(TemporaryNames.removeSchema(name)).replace("'", "''") + "'";
  }

  void addIdentity(TableBuilder builder, int columnIndex, IdentityClause clause) {
    ColumnDescriptor column = builder.getColumn(columnIndex);
    checkState(
        builder,
        column.name(),
        !column.isNullable(),
        "must be declared NOT NULL before identity can be added");
    checkState(
        builder,
        column.name(),
        builder.findIdentity(columnIndex) == null,
        "is already an identity column");
    checkState(builder, column.name(), column.defaultSql() == null, "already has a default value");
    if (clause.options().type() != null) {
      throw createError(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    RelationName declared = clause.options().name();
    String name =
        declared == null
            ? generateName(builder, column.name())
            : TemporaryNames.getQualifier(builder.getName())
                + DefinitionAnalyzer.checkNewName(declared.name());
    if (definitions.isNameTaken(name)) {
      throw createError(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    addSequence(name, column.type(), clause.options());
    builder.addIdentity(new OwnedSequence(name, columnIndex, clause.identity()));
  }

  void alterIdentity(TableBuilder builder, int columnIndex, IdentityClause clause) {
    OwnedSequence owned = builder.findIdentity(columnIndex);
    checkState(
        builder, builder.getColumn(columnIndex).name(), owned != null, "is not an identity column");
    String name = requireNonNull(owned).name();
    alterSequence(name, clause.options());
    if (clause.identity() != Identity.NONE) {
      Collections.replaceAll(
          builder.getOwnedSequences(),
          owned,
          new OwnedSequence(name, columnIndex, clause.identity()));
    }
  }

  void dropIdentity(TableBuilder builder, int columnIndex, boolean ifExists) {
    if (!builder.getOwnedSequences().remove(builder.findIdentity(columnIndex))) {
      definitions.skipOrFail(
          ifExists,
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          builder.describeColumn(builder.getColumn(columnIndex).name())
              + " is not an identity column");
    }
  }

  private static void checkState(
      TableBuilder builder, String columnName, boolean isValid, String violation) {
    if (!isValid) {
      throw createError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          builder.describeColumn(columnName) + " " + violation);
    }
  }

  private String generateName(TableBuilder builder, String columnName) {
    String qualifier = TemporaryNames.getQualifier(builder.getName());
    return qualifier
        + DefinitionAnalyzer.checkNewName(
            TableBuilder.generateName(
                TemporaryNames.removeSchema(builder.getName()) + "_" + columnName,
                List.of(),
                "seq",
                name -> definitions.isNameTaken(qualifier + name)));
  }

  private void addSequence(String name, DataType type, SequenceOptions options) {
    Parameters parameters = resolveParameters(type, null, options);
    long id = idGenerator.getAsLong();
    SequenceDescriptor sequence =
        new SequenceDescriptor(name, id, id, parameters, new Origin(id, parameters.start(), false));
    context.addCreatedRelation(sequence);
    putSequence(null, sequence, options);
  }

  private void putSequence(
      @Nullable SequenceDescriptor before, SequenceDescriptor sequence, SequenceOptions options) {
    SequenceDescriptor after = sequence;
    if (options.values().containsKey("restart")) {
      long value =
          Objects.requireNonNullElse(
              options.values().get("restart"), sequence.parameters().start());
      sequence.parameters().checkRange("RESTART", value);
      after = sequence.withValue(value, false, sequence.version());
    }
    definitions.addChange(sequence.name(), before, after);
  }

  private void changeOwner(String name, SequenceOptions options) {
    SequenceOwner owner = options.owner();
    if (options.name() != null) {
      throw createError(SqlState.SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME");
    } else if (owner == null) {
      return;
    }
    removeOwner(
        name,
        () -> DatabaseException.createUnsupported("changing the owner of an identity sequence"));
    if (owner.table() != null) {
      Relation relation = context.getRelation(owner.table());
      DefinitionAnalyzer.checkKind(relation, false);
      if (TemporaryNames.isTemporary(name) != TemporaryNames.isTemporary(relation.name())) {
        throw createError(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "sequence must be in same schema as table it is linked to");
      }
      TableDescriptor table =
          (TableDescriptor) requireNonNull(definitions.findResult(relation.name()));
      List<OwnedSequence> sequences = new ArrayList<>(table.properties().ownedSequences());
      sequences.add(
          new OwnedSequence(
              name, WritePlanner.resolveColumn(table, owner.column()), Identity.NONE));
      definitions.replaceProperties(table, table.properties().withOwnedSequences(sequences));
    }
  }

  /**
   * Detaches a sequence from its column, or throws {@code identityError} for an identity column.
   */
  void removeOwner(String name, Supplier<DatabaseException> identityError) {
    for (TableDescriptor table : definitions.listResultTables()) {
      List<OwnedSequence> sequences = new ArrayList<>(table.properties().ownedSequences());
      if (sequences.stream()
          .anyMatch(owned -> owned.name().equals(name) && owned.identity() != Identity.NONE)) {
        throw identityError.get();
      } else if (sequences.removeIf(owned -> owned.name().equals(name))) {
        definitions.replaceProperties(table, table.properties().withOwnedSequences(sequences));
      }
    }
  }

  private static Parameters resolveParameters(
      DataType defaultType, @Nullable Parameters before, SequenceOptions options) {
    DataType type = options.type() == null ? defaultType : TypeResolver.resolveType(options.type());
    long typeMax = getMaxValue(type);
    Map<String, Long> values = new HashMap<>();
    if (before != null) {
      // A bound that was the limit of the previous type follows the new type.
      long previousMax = getMaxValue(before.type());
      values.put("minvalue", before.minValue() == ~previousMax ? ~typeMax : before.minValue());
      values.put("maxvalue", before.maxValue() == previousMax ? typeMax : before.maxValue());
      values.putAll(
          Map.of(
              "increment",
              before.increment(),
              "start",
              before.start(),
              "cache",
              before.cacheSize(),
              "cycle",
              before.cycles() ? 1L : 0L));
    }
    options.values().forEach((name, value) -> values.compute(name, (_, _) -> value));
    long increment = values.getOrDefault("increment", 1L);
    long min = values.getOrDefault("minvalue", increment > 0 ? 1 : ~typeMax);
    long max = values.getOrDefault("maxvalue", increment > 0 ? typeMax : -1);
    long cacheSize = values.getOrDefault("cache", 1L);
    checkParameter(increment != 0, "INCREMENT must not be zero");
    checkParameter(
        max >= ~typeMax && max <= typeMax,
        "MAXVALUE (%d) is out of range for sequence data type %s".formatted(max, type));
    checkParameter(
        min >= ~typeMax && min <= typeMax,
        "MINVALUE (%d) is out of range for sequence data type %s".formatted(min, type));
    checkParameter(min < max, "MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(min, max));
    checkParameter(cacheSize > 0, "CACHE (%d) must be greater than zero".formatted(cacheSize));
    Parameters parameters =
        new Parameters(
            type,
            values.getOrDefault("start", increment > 0 ? min : max),
            increment,
            min,
            max,
            cacheSize,
            values.getOrDefault("cycle", 0L) == 1);
    parameters.checkRange("START", parameters.start());
    return parameters;
  }

  private static long getMaxValue(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> Long.MAX_VALUE;
      default ->
          throw createError(
              SqlState.INVALID_PARAMETER_VALUE,
              "sequence type must be smallint, integer, or bigint");
    };
  }

  private static void checkParameter(boolean isValid, String message) {
    if (!isValid) {
      throw createError(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
