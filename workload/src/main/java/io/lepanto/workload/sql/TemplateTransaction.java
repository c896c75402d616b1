package io.lepanto.workload.sql;

import io.lepanto.client.PipelinedTransaction;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;

/** A transaction that executes one {@link SqlTemplate} with fixed parameter values. */
public abstract class TemplateTransaction implements PipelinedTransaction {
  private final SqlTemplate template;
  private final Map<String, ?> parameterValues;

  protected TemplateTransaction(SqlTemplate template, Map<String, ?> parameterValues) {
    this.template = template;
    this.parameterValues = parameterValues;
  }

  @Override
  public final String getSql() {
    return template.text();
  }

  @Override
  public final void bindParameters(PreparedStatement statement) throws SQLException {
    template.bindValues(statement, parameterValues);
  }
}
