package io.lepanto.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowViewTest {
  private static final List<Representation> COLUMNS =
      List.of(Representation.LONG, Representation.LONG);

  @Test
  void loadsOnlyTheRowsAndColumnsThatAreRead() {
    List<String> requests = new ArrayList<>();
    RowBatch source = RowBatch.create(COLUMNS);
    source.deferColumns(
        new ColumnLoader() {
          @Override
          public ColumnVector loadColumn(int columnIndex) {
            throw new AssertionError("a whole column was loaded: columnIndex=" + columnIndex);
          }

          @Override
          public boolean tryGatherColumn(
              int columnIndex, int[] indexes, int count, ColumnVector target) {
            requests.add(columnIndex + Arrays.toString(Arrays.copyOf(indexes, count)));
            target.clear();
            Arrays.stream(indexes, 0, count).forEach(row -> target.appendValue(10L * row));
            return true;
          }
        },
        100);
    RowBatch outer = new RowView(COLUMNS).selectRows(source, new int[] {3, 5, 8, 13}, 4);
    RowBatch inner = new RowView(COLUMNS, new int[] {1}).selectRows(outer, new int[] {1, 3}, 2);

    assertThat(requests).isEmpty();
    assertThat(inner.getRow(0)).containsExactly(50L);
    assertThat(inner.getRow(1)).containsExactly(130L);
    assertThat(requests).containsExactly("1[5, 13]");
  }

  @Test
  void forgetsConstantWhenVectorChanges() {
    LongVector vector = new LongVector();
    vector.fillConstant(4, 3);
    assertThat(vector.isConstant()).isTrue();
    vector.appendLong(5);
    assertThat(vector.isConstant()).isFalse();
    vector.fillConstant(4, 4);
    assertThat(vector.getValues()).startsWith(4, 4, 4, 4);
    vector.setValue(2, 6L);
    assertThat(vector.isConstant()).isFalse();
    vector.fillConstant(4, 4);
    assertThat(vector.getValues()).startsWith(4, 4, 4, 4);
  }
}
