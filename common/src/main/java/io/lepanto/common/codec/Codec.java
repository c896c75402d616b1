package io.lepanto.common.codec;

/** Converts values of one type to and from bytes. */
public interface Codec<T> {
  void write(BinaryWriter writer, T value);

  T read(BinaryReader reader);

  default byte[] encode(T value) {
    BinaryWriter writer = new BinaryWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  default T decode(byte[] bytes) {
    return read(new BinaryReader(bytes));
  }
}
