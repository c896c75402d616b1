package io.lepanto.session.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.parser.Parser;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class CopyFormatTest {
  private static final List<String> NAMES = List.of("id", "label", "content");
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.BYTEA);
  private static final List<String> FRAGMENTS =
      List.of("a", "é", "\\", ".", "N", "\"", "'", ",", "|", "\t", "\n", "\r", " ", "nil");

  static Stream<String> listOptions() {
    return Stream.of(
        "",
        "DELIMITER '|' NULL '' HEADER",
        "CSV",
        "CSV HEADER QUOTE '''' ESCAPE '\\' NULL 'nil'",
        "BINARY");
  }

  @ParameterizedTest
  @MethodSource("listOptions")
  void readsWhatItWritesInChunksOfAnySize(String options) {
    CopyFormat format = createFormat(options);
    Random random = new Random(1);
    RowBatch rows = generateRows(2 * RowBatch.TARGET_ROW_COUNT + 1, random);
    byte[] data = encodeRows(format, rows);
    for (int maxChunkBytes : List.of(1, 7, 100_000)) {
      assertThat(readRows(format, splitData(data, maxChunkBytes, random)))
          .isEqualTo(IntStream.range(0, rows.getRowCount()).mapToObj(rows::getRow).toList());
    }
  }

  @ParameterizedTest
  @MethodSource("listOptions")
  void acceptsOrRejectsCorruptedDataWithDataError(String options) {
    CopyFormat format = createFormat(options);
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      byte[] data = encodeRows(format, generateRows(3, random));
      data[random.nextInt(data.length)] = (byte) random.nextInt();
      byte[] truncated = Arrays.copyOf(data, data.length - random.nextInt(4));
      try {
        readRows(format, splitData(truncated, 20, random));
      } catch (DatabaseException e) {
        assertThat(e.getSqlState().getCode()).as("seed %d", seed).matches("22...|08P01|54000");
        assertThat(e.getReport().fields().get(ErrorField.CONTEXT)).startsWith("COPY t, line ");
      }
    }
  }

  @Test
  void endsCsvOnlyAtAMarkerOnTheLastLine() {
    byte[] data = "1,,\n\\.\n2,,\n".getBytes(StandardCharsets.UTF_8);
    assertThat(readRows(createFormat("CSV"), splitData(Arrays.copyOf(data, 7), 1, new Random(1))))
        .hasSize(1);
    assertThatThrownBy(() -> readRows(createFormat("CSV"), splitData(data, 1, new Random(1))))
        .hasMessageContaining("invalid input syntax for type bigint: \"\\.\"");
  }

  @Test
  void countsLinesInsideQuotedValues() {
    byte[] data = "id,label,content\n1,\"a\nb\",\nx,,\n".getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(
            () -> readRows(createFormat("CSV HEADER"), splitData(data, 5, new Random(1))))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error ->
                assertThat(error.getReport().fields())
                    .containsEntry(ErrorField.CONTEXT, "COPY t, line 4, column id: \"x\""));
  }

  @Test
  void reportsFirstOfManyBadLines() {
    int goodCount = 3 * RowBatch.TARGET_ROW_COUNT - 1;
    byte[] data =
        ("1,,\n".repeat(goodCount) + "x,,\n".repeat(5000) + "\"").getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> readRows(createFormat("CSV"), splitData(data, 100_000, new Random(1))))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error ->
                assertThat(error.getReport().fields().get(ErrorField.CONTEXT))
                    .startsWith("COPY t, line %d,".formatted(goodCount + 1)));
  }

  @Test
  void rejectsEndlessLine() {
    byte[] chunk = "a".repeat(1 << 20).getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> readRows(createFormat(""), () -> chunk))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  private static CopyFormat createFormat(String options) {
    Statement.Copy copy =
        (Statement.Copy) Parser.parseStatements("COPY t FROM STDIN " + options).getFirst();
    return new CopyFormat(CopyOptions.parseOptions(copy, NAMES), NAMES, TYPES, SessionZone.UTC);
  }

  private static RowBatch generateRows(int rowCount, Random random) {
    RowBatch rows = RowBatch.create(TYPES.stream().map(DataType::getRepresentation).toList());
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      StringBuilder label = new StringBuilder();
      random
          .ints(1 + random.nextInt(4), 0, FRAGMENTS.size())
          .forEach(index -> label.append(FRAGMENTS.get(index)));
      byte[] content = new byte[random.nextInt(4)];
      random.nextBytes(content);
      List<Object> values =
          Arrays.asList(
              random.nextLong(), ByteString.encodeUtf8(label.toString()), ByteString.wrap(content));
      if (random.nextBoolean()) {
        values.set(random.nextInt(values.size()), null);
      }
      rows.appendValues(values);
    }
    return rows;
  }

  private static byte[] encodeRows(CopyFormat format, RowBatch rows) {
    BinaryWriter writer = new BinaryWriter();
    RowEncoder encoder = format.createEncoder();
    encoder.encodeHeader(writer);
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      encoder.encodeRow(rows, rowIndex, writer);
    }
    encoder.encodeTrailer(writer);
    return writer.toByteArray();
  }

  private static CopySource splitData(byte[] data, int maxChunkBytes, Random random) {
    ByteBuffer remaining = ByteBuffer.wrap(data);
    return () -> {
      if (!remaining.hasRemaining()) {
        return null;
      }
      byte[] chunk = new byte[Math.min(remaining.remaining(), random.nextInt(maxChunkBytes + 1))];
      remaining.get(chunk);
      return chunk;
    };
  }

  /** Returns the rows in the order of their lines. */
  private static List<List<Object>> readRows(CopyFormat format, CopySource source) {
    Map<Long, List<Object>> rowsByLine = new ConcurrentSkipListMap<>();
    BatchConsumer collector =
        new BatchConsumer() {
          @Override
          public void accept(RowBatch batch) {
            for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
              List<Object> row = batch.getRow(rowIndex);
              assertThat(rowsByLine.put((Long) row.removeLast(), row)).isNull();
            }
          }

          @Override
          public void finish() {}
        };
    new CopyReader("t", format, source, 4).produce(() -> collector);
    return List.copyOf(rowsByLine.values());
  }
}
