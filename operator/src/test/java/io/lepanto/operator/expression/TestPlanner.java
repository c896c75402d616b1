package io.lepanto.operator.expression;

import io.lepanto.operator.aggregate.AggregateFunctions;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.table.TableFunctions;
import io.lepanto.operator.window.WindowFunctions;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.optimizer.Optimizer;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.plan.Plan;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns SQL text into plans, against a catalog in memory. */
public final class TestPlanner implements Catalog {
  private static final List<FunctionSignature> SIGNATURES =
      Stream.of(
              FunctionRegistry.getSignatures(),
              AggregateFunctions.getSignatures(),
              WindowFunctions.getSignatures(),
              TableFunctions.getSignatures())
          .flatMap(List::stream)
          .toList();
  private static final Analyzer ANALYZER = new Analyzer(SIGNATURES);
  private static final Optimizer OPTIMIZER =
      new Optimizer(
          SIGNATURES,
          expression -> ExpressionEvaluator.evaluateConstant(expression, StatementContext.DEFAULT),
          _ -> null);

  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private long lastId;

  public TableDescriptor createTable(String sql) {
    DefinitionStatement statement = (DefinitionStatement) Parser.parseStatements(sql).getFirst();
    Relation table =
        ANALYZER.analyzeDefinition(statement, this, () -> ++lastId).changes().getFirst().after();
    relations.put(table.name(), table);
    return (TableDescriptor) table;
  }

  public AnalyzedStatement analyzeStatement(String sql) {
    return ANALYZER.analyzeStatement(
        (DataStatement) Parser.parseStatements(sql).getFirst(), this, List.of());
  }

  public Plan optimizeStatement(AnalyzedStatement statement) {
    return OPTIMIZER.optimizeStatement(statement);
  }

  @Override
  public Relation findRelation(String schema, String name) {
    return schema.equals(USER_SCHEMA) ? relations.get(name) : null;
  }

  @Override
  public Collection<Relation> listUserRelations() {
    return relations.values();
  }
}
