package io.lepanto.keyed;

import io.lepanto.common.codec.BinaryReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the results of one statement from its fragments, in the order of the gateway's rows. */
final class ResultBuilder {
  private final KeyedStatement statement;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();
  private long rowCount;
  private int partCount;

  ResultBuilder(KeyedStatement statement) {
    this.statement = statement;
  }

  void readPart(BinaryReader response) {
    if (statement.getTraits().needsAllFragments()) {
      // Every copy of a replicated table gives the same result.
      rows.clear();
      rowCount = 0;
      partCount = 0;
    }
    int partRowCount = response.readVarInt();
    int outputCount = statement.getOutputCount();
    for (int rowIndex = 0; outputCount > 0 && rowIndex < partRowCount; rowIndex++) {
      List<@Nullable Object> row = Rows.createRow(1 + outputCount, response.readVarInt());
      for (int index = 1; index <= outputCount; index++) {
        row.set(index, response.readValue());
      }
      rows.add(row);
    }
    rowCount += partRowCount;
    partCount++;
  }

  KeyedResult buildResult() {
    if (rows.isEmpty()) {
      return new KeyedResult(rowCount, rows);
    }
    if (partCount > 1) {
      rows.sort(Comparator.comparingInt(Rows::getOrdinal));
    }
    rows.replaceAll(row -> row.subList(1, row.size()));
    return new KeyedResult(rowCount, rows);
  }
}
