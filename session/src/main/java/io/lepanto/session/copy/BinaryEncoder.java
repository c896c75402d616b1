package io.lepanto.session.copy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.TypeCodec;
import java.util.List;

/** Writes the binary COPY format that {@link BinaryScanner} describes. */
final class BinaryEncoder extends TupleEncoder {
  BinaryEncoder(List<TypeCodec> codecs) {
    super(codecs, _ -> true);
  }

  @Override
  public void encodeHeader(BinaryWriter writer) {
    writer.writeRawBytes(BinaryScanner.SIGNATURE, 0, BinaryScanner.SIGNATURE.length);
    writer.writeInt(0); // No flags.
    writer.writeInt(0); // No header extension.
  }

  @Override
  public void encodeTrailer(BinaryWriter writer) {
    writeFieldCount(writer, BinaryScanner.TRAILER);
  }
}
