package io.lepanto.session.copy;

import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import java.util.List;

/** Everything that determines how the rows of one COPY look as bytes. */
public record CopyFormat(
    CopyOptions options,
    List<String> columnNames,
    List<DataType> columnTypes,
    SessionZone timeZone) {
  public RowEncoder createEncoder() {
    return options.isBinary()
        ? new BinaryEncoder(createCodecs())
        : new LineEncoder(options, columnNames, createCodecs());
  }

  RecordScanner createScanner(CopySource source) {
    InputBuffer input = new InputBuffer(source);
    return switch (options.format()) {
      case TEXT -> new TextScanner(input, options, columnNames);
      case CSV -> new CsvScanner(input, options, columnNames);
      case BINARY -> new BinaryScanner(input, columnNames.size());
    };
  }

  List<TypeCodec> createCodecs() {
    return columnTypes.stream().map(type -> TypeCodec.of(type, timeZone)).toList();
  }
}
