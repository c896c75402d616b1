package io.lepanto.session;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TypeOids;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.session.copy.TupleEncoder;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.lepanto.session.response.RowChunkBuilder;
import io.lepanto.sql.analyzer.result.ColumnOrigin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parameters and the result columns of a statement. */
record StatementShape(
    List<DataType> parameterTypes,
    boolean returnsRows,
    List<String> columnNames,
    List<DataType> columnTypes,
    List<ColumnOrigin> columnOrigins) {
  static StatementShape createWithoutRows(List<DataType> parameterTypes) {
    return new StatementShape(parameterTypes, false, List.of(), List.of(), List.of());
  }

  static StatementShape createText(List<DataType> parameterTypes, String... columnNames) {
    List<DataType> columnTypes = Collections.nCopies(columnNames.length, DataType.TEXT);
    return new StatementShape(
        parameterTypes,
        true,
        List.of(columnNames),
        columnTypes,
        Collections.nCopies(columnNames.length, ColumnOrigin.NONE));
  }

  /** Disregards the origins, which change whenever a table is rewritten. */
  boolean hasSameTypes(StatementShape other) {
    return returnsRows == other.returnsRows
        && parameterTypes.equals(other.parameterTypes)
        && columnNames.equals(other.columnNames)
        && columnTypes.equals(other.columnTypes);
  }

  StatementShape withParameterTypes(List<DataType> types) {
    return new StatementShape(types, returnsRows, columnNames, columnTypes, columnOrigins);
  }

  Response describeParameters() {
    return new Response.ParameterDescription(
        parameterTypes.stream().mapToInt(TypeOids::getOid).toArray());
  }

  Response describeRows(Formats formats) {
    if (!returnsRows) {
      return Response.Signal.NO_DATA;
    }
    List<Response.Field> fields = new ArrayList<>(columnNames.size());
    while (fields.size() < columnNames.size()) {
      fields.add(describeColumn(fields.size(), formats));
    }
    return new Response.RowDescription(fields);
  }

  /** Returns a builder that passes the statement's rows to {@code sink} as DataRow messages. */
  RowChunkBuilder createRowBuilder(Formats formats, SessionZone timeZone, Consumer<Response> sink) {
    return new RowChunkBuilder(
        createEncoder(formats, timeZone), rows -> sink.accept(new Response.DataRows(rows)));
  }

  /** Passes rows of scalars to {@code sink} as DataRow messages. */
  void encodeRows(
      List<List<@Nullable Object>> rows,
      Formats formats,
      SessionZone timeZone,
      Consumer<Response> sink) {
    if (rows.isEmpty()) {
      return;
    }
    TupleEncoder encoder = createEncoder(formats, timeZone);
    BinaryWriter writer = new BinaryWriter();
    int[] offsets = new int[rows.size() + 1];
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      encoder.encodeScalars(rows.get(rowIndex), writer);
      offsets[rowIndex + 1] = writer.getSize();
    }
    sink.accept(new Response.DataRows(new RowChunk(writer.getBuffer(), offsets, 0, rows.size())));
  }

  /** Returns a consumer that passes rows in the {@code source} formats on in {@code target}. */
  Consumer<RowChunk> createTranscoder(
      Formats source, Formats target, SessionZone timeZone, Consumer<Response> sink) {
    if (IntStream.range(0, columnTypes.size())
        .allMatch(column -> source.isBinary(column) == target.isBinary(column))) {
      return rows -> sink.accept(new Response.DataRows(rows));
    }
    TupleEncoder decoder = createEncoder(source, timeZone);
    RowBatch batch =
        RowBatch.create(columnTypes.stream().map(DataType::getRepresentation).toList());
    RowChunkBuilder builder = createRowBuilder(target, timeZone, sink);
    return rows -> {
      batch.clear();
      for (int row = rows.fromRow(); row < rows.toRow(); row++) {
        batch.appendValues(decoder.decodeScalars(rows.bytes(), rows.offsets()[row]));
      }
      builder.addRows(batch);
      builder.finishRows();
    };
  }

  private TupleEncoder createEncoder(Formats formats, SessionZone timeZone) {
    List<TypeCodec> codecs = new ArrayList<>(columnTypes.size());
    for (DataType type : columnTypes) {
      codecs.add(TypeCodec.of(type, timeZone));
    }
    return new TupleEncoder(codecs, formats::isBinary);
  }

  private Response.Field describeColumn(int columnIndex, Formats formats) {
    DataType type = columnTypes.get(columnIndex);
    return new Response.Field(
        columnNames.get(columnIndex),
        columnOrigins.get(columnIndex),
        TypeOids.getOid(type),
        TypeOids.getLength(type),
        TypeOids.getModifier(type),
        formats.isBinary(columnIndex));
  }
}
