package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The deleted rows of a {@link Run} by position. Immutable. It reflects all {@link Tombstones} of
 * generations below {@code generation}, and the first {@code tombstoneCount} of that generation.
 *
 * <pre>
 * file  = envelope of: count:varint group*
 * group = count:varint rowGap:varint* count:varint timestampGap:varint* count:varint bitmap*
 * bitmap = timestamp:varint rowCount:varint bits:bytes      no bits stand for the first rows
 * </pre>
 */
public record DeleteVector(List<GroupDeletes> groups, long generation, int tombstoneCount) {
  private static final int FIRST_BITMAP_VERSION = 5;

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
          groups.forEach(group -> group.write(writer));
        });
  }

  public static List<GroupDeletes> readFile(DataFile file) {
    byte[] content = file.readContent();
    BinaryReader reader = FileFormat.DELETE_VECTOR.decodeEnvelope(content, file.getPath());
    boolean hasBitmaps = FileFormat.getVersion(content) >= FIRST_BITMAP_VERSION;
    return Stream.generate(() -> GroupDeletes.read(reader, hasBitmaps))
        .limit(reader.readVarInt())
        .toList();
  }
}
