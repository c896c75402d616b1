package io.lepanto.keyed;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The first 128 bits of the SHA-256 hash of an encoded {@link Program}. */
record ProgramId(long high, long low) {
  static ProgramId compute(byte[] encodedProgram) {
    try {
      return read(new BinaryReader(MessageDigest.getInstance("SHA-256").digest(encodedProgram)));
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException("every JDK provides SHA-256", failure);
    }
  }

  static ProgramId read(BinaryReader reader) {
    return new ProgramId(reader.readLong(), reader.readLong());
  }

  void write(BinaryWriter writer) {
    writer.writeLong(high);
    writer.writeLong(low);
  }
}
