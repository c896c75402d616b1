package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.DataStatement;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Returns the scalars of {@code bind} for the current plan {@code query}, or fails. */
  List<@Nullable Object> bindParameters(
      Request.Bind bind, @Nullable CompiledQuery query, SessionZone timeZone) {
    checkShape(query);
    checkCounts(bind);
    @Nullable Object[] parameters = new Object[bind.values().length];
    for (int index = 0; index < parameters.length; index++) {
      byte[] bytes = bind.values()[index];
      if (bytes == null) {
        continue;
      }
      try {
        boolean isBinary = bind.parameterFormats().isBinary(index);
        parameters[index] =
            decodeValue(bytes, shape.parameterTypes().get(index), isBinary, timeZone);
      } catch (DatabaseException e) {
        throw e.withField(ErrorField.CONTEXT, "parameter $" + (index + 1));
      }
    }
    return Arrays.asList(parameters);
  }

  /** Fails if DDL has changed what the client was told about the statement. */
  void checkShape(@Nullable CompiledQuery query) {
    if (query != null
        && !(statement.getSyntax() instanceof CursorStatement)
        && !query.shape().hasSameTypes(shape)) {
      throw new DatabaseException(
              SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
          .withField(ErrorField.ROUTINE, "RevalidateCachedQuery");
    }
  }

  private void checkCounts(Request.Bind bind) {
    int valueCount = bind.values().length;
    int parameterCount = shape.parameterTypes().size();
    int columnCount = shape.columnTypes().size();
    String mismatch;
    if (!bind.parameterFormats().appliesTo(valueCount)) {
      mismatch =
          "has %d parameter formats but %d parameters"
              .formatted(bind.parameterFormats().binaryFlags().length, valueCount);
    } else if (valueCount != parameterCount) {
      mismatch =
          "supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(valueCount, bind.statementName(), parameterCount);
    } else if (shape.returnsRows() && !bind.resultFormats().appliesTo(columnCount)) {
      mismatch =
          "has %d result formats but query has %d columns"
              .formatted(bind.resultFormats().binaryFlags().length, columnCount);
    } else {
      return;
    }
    throw new DatabaseException(SqlState.PROTOCOL_VIOLATION, "bind message " + mismatch);
  }

  private static Object decodeValue(
      byte[] bytes, DataType type, boolean isBinary, SessionZone zone) {
    if (isBinary && type.kind() == TypeKind.BYTEA) {
      return ByteString.wrap(bytes);
    }
    TypeCodec codec = TypeCodec.of(type, zone);
    return isBinary
        ? codec.parseBinary(bytes, 0, bytes.length)
        : codec.parseText(bytes, 0, bytes.length);
  }
}
