package io.lepanto.session;

import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunkBuilder;
import io.lepanto.session.setting.Settings;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameter values. It lasts until its transaction ends.
 *
 * @param query the plan, if the statement is a query, a write or the EXPLAIN of one
 */
record Portal(
    PreparedStatement prepared,
    @Nullable CompiledQuery query,
    List<@Nullable Object> parameters,
    int parameterBytes,
    Formats resultFormats,
    PortalOutput output) {
  /** Returns the plan of a statement that has one. */
  CompiledQuery getQuery() {
    return Objects.requireNonNull(query);
  }

  /** Returns a builder that passes the statement's rows to {@code sink} as DataRow messages. */
  RowChunkBuilder createRowBuilder(Settings settings, Consumer<Response> sink) {
    return prepared.shape().createRowBuilder(resultFormats, settings.getTimeZone(), sink);
  }
}
