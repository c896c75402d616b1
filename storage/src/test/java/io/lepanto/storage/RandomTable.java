package io.lepanto.storage;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws a schema, and rows and constraints for it, that exercise every encoding. */
final class RandomTable {
  private final Random random;
  private final int keyRange;
  private final List<Integer> columnStyles = new ArrayList<>();
  private TableSchema schema;

  RandomTable(Random random, int keyRange) {
    this.random = random;
    this.keyRange = keyRange;
    List<ColumnSchema> columns = new ArrayList<>();
    for (int column = 0; column < 5; column++) {
      boolean isKey = column == 1 || column == 2;
      columns.add(
          new ColumnSchema(
              isKey && random.nextBoolean() ? Representation.LONG : drawRepresentation(), null));
      columnStyles.add(random.nextInt(5));
    }
    List<Integer> distribution =
        List.of(List.<Integer>of(), List.of(2), List.of(2), List.of(1)).get(random.nextInt(4));
    schema = new TableSchema(1, columns, List.of(2, 1), distribution);
  }

  TableSchema getSchema() {
    return schema;
  }

  /** Returns to an earlier schema. */
  void setSchema(TableSchema earlierSchema) {
    schema = earlierSchema;
  }

  void addColumn() {
    Representation representation = drawRepresentation();
    List<ColumnSchema> columns = new ArrayList<>(schema.columns());
    columns.add(
        new ColumnSchema(
            representation, random.nextBoolean() ? null : convertNumber(representation, 7)));
    columnStyles.add(random.nextInt(5));
    schema = new TableSchema(1, columns, schema.keyColumns(), schema.distributionColumns());
  }

  /** Extends a row of an earlier schema with the missing values of the columns added since. */
  List<Object> padRow(List<Object> row) {
    List<Object> padded = new ArrayList<>(row);
    schema.columns().stream().skip(row.size()).forEach(column -> padded.add(column.missingValue()));
    return padded;
  }

  List<Object> drawRow() {
    int key = random.nextInt(keyRange) - keyRange / 4;
    List<Object> row = new ArrayList<>();
    for (int column = 0; column < schema.columns().size(); column++) {
      Representation representation = schema.columns().get(column).representation();
      row.add(
          switch (column) {
            case 1 -> convertNumber(representation, random.nextInt(3));
            case 2 -> convertNumber(representation, key);
            default -> drawValue(representation, columnStyles.get(column), key);
          });
    }
    return row;
  }

  ScanConstraint drawConstraint() {
    List<ColumnConstraint> columns = new ArrayList<>();
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      int column = random.nextInt(schema.columns().size());
      List<ValueRange> ranges = new ArrayList<>();
      for (int rangeCount = 1 + random.nextInt(2); rangeCount > 0; rangeCount--) {
        Object low = drawRow().get(column);
        ranges.add(
            low != null && random.nextBoolean()
                ? ValueRange.createPoint(low)
                : new ValueRange(
                    low, random.nextBoolean(), drawRow().get(column), random.nextBoolean()));
      }
      columns.add(new ColumnConstraint(column, ranges, random.nextInt(4) == 0));
    }
    return new ScanConstraint(columns);
  }

  private Representation drawRepresentation() {
    return Representation.values()[random.nextInt(3)];
  }

  private Object drawValue(Representation representation, int style, int key) {
    if (style % 2 == 1 && random.nextInt(3) == 0) {
      return null;
    }
    if (style == 3 && representation == Representation.BYTES) {
      byte[] bytes = new byte[random.nextInt(random.nextInt(8) == 0 ? 600 : 90)];
      random.nextBytes(bytes);
      return ByteString.wrap(bytes);
    }
    if (style == 3 && representation == Representation.DECIMAL) {
      return BigDecimal.valueOf(random.nextLong(), random.nextInt(4)).multiply(BigDecimal.TEN);
    }
    long number =
        switch (style) {
          case 0, 1 -> key / 50;
          case 2 -> random.nextInt(4) * 1_000_003L;
          default -> random.nextLong() >> random.nextInt(Long.SIZE);
        };
    return convertNumber(representation, number);
  }

  private static Object convertNumber(Representation representation, long number) {
    return switch (representation) {
      case LONG -> number;
      case DECIMAL -> BigDecimal.valueOf(number, 2);
      case BYTES -> ByteString.encodeUtf8(Long.toString(number, 8).replace('0', '\0'));
    };
  }
}
