package io.lepanto.session;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.parser.StatementSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A syntax tree with its most recent plan, shared by all sessions of a node. Thread-safe. */
final class ParsedStatement {
  private final String text;
  private final @Nullable Statement syntax;
  private final StatementSummary summary;
  private final List<DataType> declaredTypes;
  private final StatementMemory memory;
  private volatile @Nullable CompiledQuery lastQuery;
  private volatile @Nullable ParsedStatement typedVariant;

  /**
   * Creates a statement without a plan.
   *
   * @param text the text that was parsed, which may hold other statements too
   * @param syntax null for an empty text
   * @param declaredTypes the parameter types that the client declared, some perhaps unknown
   */
  ParsedStatement(
      String text,
      @Nullable Statement syntax,
      StatementSummary summary,
      List<DataType> declaredTypes,
      StatementMemory memory) {
    this.text = text;
    this.syntax = syntax;
    this.summary = summary;
    this.declaredTypes = declaredTypes;
    this.memory = memory;
  }

  StatementMemory getMemory() {
    return memory;
  }

  String getText() {
    return text;
  }

  @Nullable Statement getSyntax() {
    return syntax;
  }

  StatementSummary getSummary() {
    return summary;
  }

  /** Returns whether it runs a query, which sees the schema of its transaction's snapshot. */
  boolean runsQuery() {
    return findDataStatement() instanceof Query
        && !(syntax instanceof Statement.Explain explain && !explain.isAnalyze());
  }

  List<DataType> getDeclaredTypes() {
    return declaredTypes;
  }

  /** Returns the part that has a cached plan. COPY and DDL are analyzed whenever they run. */
  @Nullable DataStatement findDataStatement() {
    return switch (syntax) {
      case DataStatement statement -> statement;
      case CursorStatement.Declare declare -> declare.query();
      case Statement.Explain explain -> explain.statement();
      case null, default -> null;
    };
  }

  /**
   * Returns this statement with the parameter types of its plan {@code query} declared, so that
   * they stay the same when it is planned again after DDL.
   */
  ParsedStatement declareParameterTypes(CompiledQuery query) {
    List<DataType> types = query.shape().parameterTypes();
    if (types.equals(declaredTypes)) {
      return this;
    }
    ParsedStatement variant = typedVariant;
    if (variant == null || !variant.declaredTypes.equals(types)) {
      variant = new ParsedStatement(text, syntax, summary, types, memory);
      typedVariant = variant;
    }
    variant.setLastQuery(query);
    return variant;
  }

  @Nullable CompiledQuery getLastQuery() {
    return lastQuery;
  }

  void setLastQuery(CompiledQuery query) {
    lastQuery = query;
  }
}
