package io.lepanto.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyIndexTest {
  @ParameterizedTest(name = "firstColumnRange={0}")
  @ValueSource(ints = {1, 50, 1_000_000})
  void agreesWithTreeMap(int firstColumnRange) {
    Random random = new Random(firstColumnRange);
    Supplier<ByteString> keys =
        () ->
            RowKeys.encodeKey(
                3, List.of(random.nextLong(firstColumnRange) - 20, random.nextLong(500)));
    KeyIndex index = new KeyIndex();
    NavigableMap<ByteString, Integer> expected = new TreeMap<>();
    int[] previousRows = new int[20_000];
    for (int row = 0; row < previousRows.length; row++) {
      ByteString probe = keys.get();
      assertThat(index.findRow(probe)).isEqualTo(expected.getOrDefault(probe, KeyIndex.NO_ROW));
      List<Integer> following = new ArrayList<>();
      for (KeyIndex.Cursor cursor = index.seekKey(probe);
          following.size() < 40 && cursor.advance(); ) {
        following.add(cursor.getRow());
      }
      Iterator<Integer> expectedRows = expected.tailMap(probe, true).values().iterator();
      assertThat(following).allMatch(actual -> actual.equals(expectedRows.next()));
      assertThat(following.size() == 40 || !expectedRows.hasNext()).isTrue();
      ByteString key = keys.get();
      index.putRow(key, row, previousRows);
      assertThat(previousRows[row])
          .isEqualTo(Objects.requireNonNullElse(expected.put(key, row), KeyIndex.NO_ROW));
    }
  }
}
