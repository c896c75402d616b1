package io.lepanto.execution.session;

import io.lepanto.sql.ast.DataStatement;

/**
 * A statement that a session has prepared. All sessions share the statement and its plan.
 *
 * @param shape what the client was told at Parse; a later plan must match it
 */
record PreparedStatement(ParsedStatement statement, StatementShape shape) {
  PortalOutput createOutput() {
    boolean returnsRows = shape.returnsRows();
    return new PortalOutput(
        returnsRows, returnsRows && statement.getSyntax() instanceof DataStatement);
  }
}
