package io.lepanto.execution.session;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The parameters and the result columns of a statement. */
record StatementShape(
    List<DataType> parameterTypes,
    boolean returnsRows,
    List<String> columnNames,
    List<DataType> columnTypes) {
  static StatementShape createWithoutRows(List<DataType> parameterTypes) {
    return new StatementShape(parameterTypes, false, List.of(), List.of());
  }

  static StatementShape createText(List<DataType> parameterTypes, String... columnNames) {
    List<DataType> columnTypes = Collections.nCopies(columnNames.length, DataType.TEXT);
    return new StatementShape(parameterTypes, true, List.of(columnNames), columnTypes);
  }

  Response describeParameters() {
    return new Response.ParameterDescription(
        parameterTypes.stream().mapToInt(TypeOids::getOid).toArray());
  }

  Response describeRows(Formats formats) {
    if (!returnsRows) {
      return Response.Signal.NO_DATA;
    }
    return new Response.RowDescription(
        IntStream.range(0, columnNames.size())
            .mapToObj(columnIndex -> describeColumn(columnIndex, formats))
            .toList());
  }

  private Response.Field describeColumn(int columnIndex, Formats formats) {
    DataType type = columnTypes.get(columnIndex);
    return new Response.Field(
        columnNames.get(columnIndex),
        TypeOids.getOid(type),
        TypeOids.getLength(type),
        TypeOids.getModifier(type),
        formats.isBinary(columnIndex));
  }
}
