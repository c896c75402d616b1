package io.lepanto.catalog.audit;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import io.lepanto.common.error.SqlState;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of an audit log; docs/audit.md explains the fields. A statement's record has no outcome,
 * because it precedes the execution. A later record of the same transaction has only the outcome.
 */
public record AuditRecord(
    Instant time,
    @Nullable Actor actor,
    @Nullable String transaction,
    @Nullable String statement,
    @Nullable List<String> relations,
    @Nullable List<@Nullable String> parameters,
    @Nullable String outcome) {

  /**
   * Who acted, and from where.
   *
   * @param role the role that logged in or tried to, whatever SET ROLE has done since
   * @param pid the session's process id, or null if there is no session
   */
  public record Actor(String role, String address, @Nullable Integer pid) {}

  private static final Gson GSON =
      new GsonBuilder()
          .disableHtmlEscaping()
          .registerTypeAdapter(
              Instant.class,
              (JsonSerializer<Instant>) (time, _, _) -> new JsonPrimitive(time.toString()))
          .registerTypeAdapter(
              Instant.class,
              (JsonDeserializer<Instant>) (json, _, _) -> Instant.parse(json.getAsString()))
          .create();

  /** Returns the outcome of something that has failed. */
  public static String formatFailure(SqlState sqlState) {
    return "failed with " + sqlState.getCode();
  }

  /** Returns a record that says why others are missing. */
  static AuditRecord createGap(Instant time, String reason) {
    return new AuditRecord(time, null, null, reason, null, null, "gap");
  }

  /** Returns the record in {@code line}, or null if that is torn or damaged. */
  static @Nullable AuditRecord parseLine(String line) {
    try {
      AuditRecord record = GSON.fromJson(line, AuditRecord.class);
      return record.time() == null ? null : record;
    } catch (RuntimeException _) {
      return null;
    }
  }

  /** Appends a line of JSON, in which no character of a user's text is a control character. */
  void appendLine(StringBuilder output) {
    int start = output.length();
    GSON.toJson(this, output);
    for (int index = start; index < output.length(); index++) {
      char character = output.charAt(index);
      if (Character.isISOControl(character)) {
        output.replace(index, index + 1, "\\u%04x".formatted((int) character));
      }
    }
    output.append('\n');
  }
}
