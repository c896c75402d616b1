package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The deleted rows of a {@link Run} by position. Immutable. It reflects all {@link Tombstones} of
 * generations below {@code generation}, and the first {@code tombstoneCount} of that generation.
 *
 * <pre>
 * file  = envelope of: count:varint group*
 * group = count:varint rowGap:varint* count:varint timestampGap:varint*
 * </pre>
 */
public record DeleteVector(List<GroupDeletes> groups, long generation, int tombstoneCount) {
  /** Returns a vector that reflects all tombstones up to and including {@code generation}. */
  public static DeleteVector create(List<GroupDeletes> groups, long generation) {
    return new DeleteVector(groups, generation, Integer.MAX_VALUE);
  }

  /** Returns whether this lacks some of the first {@code count} tombstones of a generation. */
  public boolean precedes(long otherGeneration, int count) {
    return generation < otherGeneration
        || (generation == otherGeneration && tombstoneCount < count);
  }

  /** Returns the number of rows that were deleted at or before {@code timestamp}. */
  public long countDeletedRows(long timestamp) {
    long count = 0;
    for (GroupDeletes group : groups) {
      count += group.countBetween(Long.MIN_VALUE, timestamp);
    }
    return count;
  }

  public byte[] encodeFile() {
    return FileFormat.DELETE_VECTOR.encodeEnvelope(
        writer -> {
          writer.writeVarInt(groups.size());
          for (GroupDeletes group : groups) {
            writeGaps(writer, Arrays.stream(group.rows()).asLongStream().toArray());
            writeGaps(writer, group.timestamps());
          }
        });
  }

  public static List<GroupDeletes> readFile(DataFile file) {
    BinaryReader reader =
        FileFormat.DELETE_VECTOR.decodeEnvelope(file.readContent(), file.getPath());
    List<GroupDeletes> groups = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int[] rows = Arrays.stream(readGaps(reader)).mapToInt(Math::toIntExact).toArray();
      groups.add(new GroupDeletes(rows, readGaps(reader)));
    }
    return groups;
  }

  private static void writeGaps(BinaryWriter writer, long[] values) {
    writer.writeVarInt(values.length);
    for (int index = 0; index < values.length; index++) {
      writer.writeVarLong(values[index] - (index == 0 ? 0 : values[index - 1]));
    }
  }

  private static long[] readGaps(BinaryReader reader) {
    long[] values = new long[reader.readVarInt()];
    for (int index = 0; index < values.length; index++) {
      values[index] = reader.readVarLong() + (index == 0 ? 0 : values[index - 1]);
    }
    return values;
  }
}
