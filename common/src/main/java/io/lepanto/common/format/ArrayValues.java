package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a one-dimensional array, whose byte order is the order of its elements.
 *
 * <pre>
 * array   = element*
 * element = 01 key (LONG) | 02 key (BYTES) | 03 key value (DECIMAL) | 04 (NULL)
 * </pre>
 *
 * A key is encoded as by {@link RowKeys}, and a value by {@link BinaryWriter#writeDecimal}.
 */
public final class ArrayValues {
  private static final int LONG_TAG = 1;
  private static final int BYTES_TAG = 2;
  private static final int DECIMAL_TAG = 3;
  private static final int NULL_TAG = 4;
  private static final int ELEMENT_WORK_UNITS = 8;

  private ArrayValues() {}

  /** Returns the array of the scalars {@code elements}. */
  public static ByteString encode(List<? extends @Nullable Object> elements) {
    BinaryWriter output = new BinaryWriter();
    for (Object element : elements) {
      WorkMeter.addWork(ELEMENT_WORK_UNITS);
      if (element == null) {
        output.writeByte(NULL_TAG);
        continue;
      }
      int tag =
          element instanceof Long
              ? LONG_TAG
              : element instanceof ByteString ? BYTES_TAG : DECIMAL_TAG;
      byte[] key = RowKeys.encodeKey(tag, List.of(element)).getBytes();
      output.writeRawBytes(key, 0, key.length);
      if (element instanceof BigDecimal decimal) {
        output.writeDecimal(decimal);
      }
    }
    return ByteString.wrap(output.toByteArray());
  }

  /** Appends a NULL element to an array. */
  public static void writeNull(BinaryWriter output) {
    output.writeByte(NULL_TAG);
  }

  /** Appends an element to an array. As a text, it has no zero byte to escape. */
  public static void writeText(BinaryWriter output, byte[] text, int offset, int length) {
    int target = output.reserveBytes(length + 3);
    byte[] buffer = output.getBuffer();
    buffer[target] = BYTES_TAG;
    System.arraycopy(text, offset, buffer, target + 1, length);
    buffer[target + length + 1] = 0;
    buffer[target + length + 2] = 1;
  }

  /** Returns the scalars of {@code array} in a list that the caller may modify. */
  public static List<@Nullable Object> decode(ByteString array) {
    List<@Nullable Object> elements = new ArrayList<>();
    BinaryReader input = new BinaryReader(array.getBytes());
    while (input.getRemainingBytes() > 0) {
      WorkMeter.addWork(ELEMENT_WORK_UNITS);
      AllocationMeter.reserveTemporaryObjects(elements.size());
      switch (input.readByte()) {
        case LONG_TAG -> elements.add(Long.reverseBytes(input.readLong()) ^ Long.MIN_VALUE);
        case BYTES_TAG -> elements.add(readBytes(input));
        case DECIMAL_TAG -> elements.add(readDecimal(input));
        default -> elements.add(null);
      }
    }
    return elements;
  }

  private static ByteString readBytes(BinaryReader input) {
    byte[] buffer = input.getBuffer();
    int start = input.getPosition();
    int end = start;
    while (buffer[end] != 0) {
      end++;
    }
    if (buffer[end + 1] == 1) {
      return ByteString.copyOf(buffer, input.skipBytes(end - start + 2), end - start);
    }
    BinaryWriter bytes = new BinaryWriter(16);
    for (int next = input.readByte(); next != 0 || input.readByte() != 1; next = input.readByte()) {
      bytes.writeByte(next);
    }
    return ByteString.wrap(bytes.toByteArray());
  }

  private static BigDecimal readDecimal(BinaryReader input) {
    int signum = input.readByte() - 1;
    if (signum != 0) {
      input.skipBytes(Long.BYTES);
      byte terminator = (byte) (signum > 0 ? 0 : -1);
      byte next;
      do {
        next = (byte) input.readByte();
      } while (next != terminator);
    }
    return input.readDecimal();
  }
}
