package io.lepanto.common.codec;

import org.jspecify.annotations.Nullable;

/**
 * Writes and finds one tagged component of a record. It is a record itself, so that the JIT treats
 * its fields as constants in the method handles of {@link ComponentsCodec}.
 *
 * @param recordTags the tags of all components that this build knows
 */
record Component(String name, int tag, int[] recordTags, @Nullable Since since) {

  /** Skips unknown components, and returns the tag of the next known one, or 0 at the end. */
  static int skipUnknown(int[] recordTags, BinaryReader reader) {
    int next = reader.peekTag();
    while (next != 0 && WireType.findName(recordTags, next) < 0) {
      WireType.decodeTag(reader.readTag()).skipValue(reader);
      next = reader.peekTag();
    }
    return next;
  }

  void writeNumber(BinaryWriter writer, long value) {
    if (value != 0) {
      ClusterVersion.checkActive(since, name);
      writer.writeTag(tag);
      writer.writeVarLong(value);
    }
  }

  long readNumber(BinaryReader reader) {
    return findComponent(reader) ? reader.readVarLong() : 0;
  }

  void writeReference(RecordCodec.Field field, BinaryWriter writer, @Nullable Object value) {
    if (field.isOmitted(value)) {
      return;
    }
    ClusterVersion.checkActive(since, name);
    if (value == null) {
      writer.writeTag(WireType.NULL.replaceType(tag));
    } else {
      writer.writeTag(tag);
      field.getCodec().write(writer, value);
    }
  }

  @Nullable Object readReference(RecordCodec.Field field, BinaryReader reader) {
    if (findComponent(reader)) {
      return field.getCodec().read(reader);
    }
    Object omitted = field.createOmittedValue();
    return omitted == null || reader.acceptTag(WireType.NULL.replaceType(tag)) ? null : omitted;
  }

  private boolean findComponent(BinaryReader reader) {
    int next = reader.peekTag();
    if (next != tag && (next == 0 || skipUnknown(recordTags, reader) != tag)) {
      return false;
    }
    reader.skipBytes(BinaryWriter.TAG_BYTES);
    ClusterVersion.observeValue(since);
    return true;
  }
}
