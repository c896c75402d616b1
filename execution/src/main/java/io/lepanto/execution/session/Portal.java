package io.lepanto.execution.session;

import io.lepanto.common.format.TypeCodec;
import io.lepanto.execution.copy.TupleEncoder;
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
    List<TypeCodec> codecs =
        prepared.shape().columnTypes().stream()
            .map(type -> TypeCodec.of(type, settings.getTimeZone()))
            .toList();
    return new RowChunkBuilder(
        new TupleEncoder(codecs, resultFormats::isBinary),
        rows -> sink.accept(new Response.DataRows(rows)));
  }
}
