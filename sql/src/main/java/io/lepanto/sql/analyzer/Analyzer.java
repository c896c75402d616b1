package io.lepanto.sql.analyzer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.function.FunctionSignature;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Resolves the names and types of a syntax tree by PostgreSQL's rules, and builds its logical plan.
 * An instance is immutable, so all sessions can share one.
 */
@SuppressWarnings("DoNotCallSuggester") // The analysis is not connected yet.
public final class Analyzer {
  /** Creates an analyzer that resolves functions and operators against {@code signatures}. */
  public Analyzer(Collection<FunctionSignature> signatures) {}

  /**
   * Analyzes a query or a write.
   *
   * @param parameterTypes the types that the client declared. The type of a parameter that is
   *     {@link DataType#UNKNOWN} or beyond the end of the list is inferred from its context.
   */
  public AnalyzedStatement analyzeStatement(
      DataStatement statement, Catalog catalog, List<DataType> parameterTypes) {
    throw DatabaseException.createUnsupported("this statement");
  }

  /** Analyzes the table, columns and query of a COPY, but not its options. */
  public AnalyzedCopy analyzeCopy(Statement.Copy copy, Catalog catalog) {
    throw DatabaseException.createUnsupported("COPY");
  }

  /**
   * Analyzes DDL.
   *
   * @param idGenerator yields ids that the cluster has never used, for tables and versions
   */
  public AnalyzedDefinition analyzeDefinition(
      DefinitionStatement statement, Catalog catalog, LongSupplier idGenerator) {
    throw DatabaseException.createUnsupported("DDL");
  }
}
