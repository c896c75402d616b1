package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;
import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.Distribution;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.parser.Parser;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A spelling of the DISTRIBUTED clause that PostgreSQL accepts and keeps: {@code CONSTRAINT
 * lepanto_distribution CHECK ('DISTRIBUTED REPLICATED' IS NOT NULL)}. The system tables show it, so
 * that it is part of a dump. See journal/stock-tools.md.
 */
public final class DistributionConstraint {
  static final String NAME = "lepanto_distribution";

  private DistributionConstraint() {}

  /** Returns null if {@code table} has the distribution that it would have without a clause. */
  public static TableDescriptor.@Nullable CheckConstraint describeTable(TableDescriptor table) {
    TableSchema schema = table.schema();
    List<ColumnDescriptor> key =
        WritePlanner.selectByIndex(table.columns(), schema.distributionColumns());
    if (table.hasPrimaryKey()
        ? schema.distributionColumns().equals(schema.keyColumns().subList(0, 1))
        : key.stream().anyMatch(ColumnDescriptor::isHidden)) {
      return null;
    }
    String method =
        schema.isReplicated()
            ? "REPLICATED"
            : key.stream()
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "BY (", ")"));
    return new TableDescriptor.CheckConstraint(
        NAME, "'DISTRIBUTED %s' IS NOT NULL".formatted(method.replace("'", "''")), Validity.VALID);
  }

  static boolean isDeclaredBy(DefinitionStatement.Constraint constraint) {
    return constraint instanceof DefinitionStatement.CheckConstraint check
        && NAME.equals(check.name());
  }

  /** Returns the distribution that {@code create} declares in either spelling. */
  static @Nullable Distribution findDistribution(DefinitionStatement.CreateTable create) {
    Distribution distribution = create.distribution();
    for (DefinitionStatement.Constraint constraint : create.constraints()) {
      if (isDeclaredBy(constraint)) {
        if (distribution != null) {
          throw createError(
              SqlState.INVALID_TABLE_DEFINITION,
              "table \"%s\" declares its distribution twice".formatted(create.name().name()));
        }
        distribution =
            Parser.parseDistribution(
                getClause(
                    ((DefinitionStatement.CheckConstraint) constraint).condition().expression()));
      }
    }
    return distribution;
  }

  /** PostgreSQL's own dump adds a cast to the constant. */
  private static String getClause(ValueExpression condition) {
    if (condition instanceof ValueExpression.NullTest test
        && test.isNegated()
        && (test.operand() instanceof ValueExpression.TypeCast cast
                ? cast.operand()
                : test.operand())
            instanceof ValueExpression.StringLiteral clause) {
      return clause.value();
    }
    throw createError(
        SqlState.INVALID_TABLE_DEFINITION,
        "the condition of constraint \"%s\" must be 'DISTRIBUTED ...' IS NOT NULL".formatted(NAME),
        condition.position());
  }
}
