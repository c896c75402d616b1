package io.lepanto.storage.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  public static int getInt(byte[] data, int offset) {
    return (int) INT.get(data, offset);
  }

  public static long getLong(byte[] data, int offset) {
    return (long) LONG.get(data, offset);
  }

  public static void setInt(byte[] data, int offset, int value) {
    INT.set(data, offset, value);
  }

  public static void setLong(byte[] data, int offset, long value) {
    LONG.set(data, offset, value);
  }
}
