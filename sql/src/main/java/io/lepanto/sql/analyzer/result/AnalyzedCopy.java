package io.lepanto.sql.analyzer.result;

import io.lepanto.common.type.DataType;
import java.util.List;

/**
 * A resolved COPY.
 *
 * @param statement for COPY TO, the query. For COPY FROM, an INSERT whose source is the {@code
 *     GatewayInput} named {@link #INPUT_NAME}, which must supply values of {@code columnTypes} that
 *     already satisfy their length and precision, and then the bigint number of their line.
 * @param columnNames the fields of one line of data
 */
public record AnalyzedCopy(
    AnalyzedStatement statement, List<String> columnNames, List<DataType> columnTypes) {
  public static final String INPUT_NAME = "copy";
}
