package io.lepanto.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on the errors that clients receive. */
public final class ErrorAssertions {
  private ErrorAssertions() {}

  /** Asserts that {@code action} fails with {@code expectedCode}, and returns the error. */
  public static ErrorReport assertFailure(String expectedCode, ThrowingCallable action) {
    DatabaseException error = catchThrowableOfType(DatabaseException.class, action);
    assertThat(error).isNotNull();
    assertThat(error.getSqlState().getCode()).as(error.getMessage()).isEqualTo(expectedCode);
    return error.getReport();
  }

  /**
   * Asserts the error that {@code action} gives for a text in which "@" marks the expected
   * position.
   */
  public static void assertFailureAtMarker(
      String markedSql, String expectedCode, String expectedMessage, Consumer<String> action) {
    ErrorReport report =
        assertFailure(expectedCode, () -> action.accept(markedSql.replace("@", "")));
    assertThat(report.message()).isEqualTo(expectedMessage);
    assertThat(report.fields())
        .containsEntry(
            ErrorField.POSITION,
            Integer.toString(markedSql.codePointCount(0, markedSql.indexOf('@')) + 1));
  }
}
