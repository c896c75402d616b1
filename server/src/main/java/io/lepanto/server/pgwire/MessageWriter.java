package io.lepanto.server.pgwire;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.session.response.CancelKey;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.Response.Severity;
import io.lepanto.session.response.RowChunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends backend messages to a buffer: a type byte, a length that counts itself, a payload. */
final class MessageWriter {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private ByteBuf buffer;

  /** What precedes {@link #buffer}, once a row has been too large to copy. */
  private @Nullable CompositeByteBuf earlierParts;

  private int lengthOffset;

  MessageWriter(ByteBuf buffer) {
    this.buffer = buffer;
  }

  /** Sends {@code error} with the severity FATAL, and closes {@code channel}. */
  static void sendFatalError(Channel channel, DatabaseException error) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    new MessageWriter(buffer).writeDiagnostic(Severity.FATAL, error.getReport());
    channel.writeAndFlush(buffer);
    channel.close();
  }

  void writeResponse(Response response) {
    switch (response) {
      case Response.Signal signal -> writeEmptyMessage(getMessageType(signal));
      case Response.CommandComplete(String tag) -> writeStringMessage('C', tag);
      case Response.Ready ready -> writeReady(ready);
      case Response.DataRows(RowChunk rows) -> writeRows('D', rows);
      case Response.CopyRows(RowChunk rows) -> writeRows('d', rows);
      case Response.RowDescription(List<Response.Field> fields) -> writeRowDescription(fields);
      case Response.ParameterDescription(int[] typeOids) -> writeParameterDescription(typeOids);
      case Response.Diagnostic(Severity severity, ErrorReport report) ->
          writeDiagnostic(severity, report);
      case Response.ParameterStatus(String name, String value) ->
          writeStringMessage('S', name, value);
      case Response.BackendKeyData(CancelKey key) -> {
        beginMessage('K');
        buffer.writeInt(key.processId()).writeInt(key.secret());
        endMessage();
      }
      case Response.CopyStart start -> writeCopyStart(start);
    }
  }

  /**
   * Returns all messages, which refer to the bytes of large rows. The writer must not be used
   * again.
   */
  ByteBuf finishMessages() {
    return earlierParts == null ? buffer : earlierParts.addComponent(true, buffer);
  }

  void writeAuthentication(int code, String payload) {
    beginMessage('R');
    buffer.writeInt(code).writeCharSequence(payload, StandardCharsets.UTF_8);
    endMessage();
  }

  void writeProtocolNegotiation(int protocolVersion, List<String> unrecognizedOptions) {
    beginMessage('v');
    buffer.writeInt(protocolVersion).writeInt(unrecognizedOptions.size());
    unrecognizedOptions.forEach(this::writeString);
    endMessage();
  }

  private static char getMessageType(Response.Signal signal) {
    return switch (signal) {
      case PARSE_COMPLETE -> '1';
      case BIND_COMPLETE -> '2';
      case CLOSE_COMPLETE -> '3';
      case NO_DATA -> 'n';
      case PORTAL_SUSPENDED -> 's';
      case EMPTY_QUERY -> 'I';
      case COPY_DONE -> 'c';
    };
  }

  private static char getFieldType(ErrorField field) {
    return switch (field) {
      case DETAIL -> 'D';
      case HINT -> 'H';
      case POSITION -> 'P';
      case CONTEXT -> 'W';
      case TABLE -> 't';
      case COLUMN -> 'c';
      case CONSTRAINT -> 'n';
      case ROUTINE -> 'R';
    };
  }

  private void writeReady(Response.Ready ready) {
    beginMessage('Z');
    buffer.writeByte(
        switch (ready) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case IN_FAILED_TRANSACTION -> 'E';
        });
    endMessage();
  }

  private void writeRows(char type, RowChunk rows) {
    buffer.ensureWritable(
        Math.min(rows.getByteCount(), WriteSlicer.SLICE_BYTES) + HEADER_BYTES * rows.getRowCount());
    int[] offsets = rows.offsets();
    for (int rowIndex = rows.fromRow(); rowIndex < rows.toRow(); rowIndex++) {
      int length = offsets[rowIndex + 1] - offsets[rowIndex];
      buffer.writeByte(type).writeInt(Integer.BYTES + length);
      if (length <= WriteSlicer.SLICE_BYTES) {
        buffer.writeBytes(rows.bytes(), offsets[rowIndex], length);
      } else {
        appendWithoutCopy(Unpooled.wrappedBuffer(rows.bytes(), offsets[rowIndex], length));
      }
    }
  }

  private void appendWithoutCopy(ByteBuf payload) {
    if (earlierParts == null) {
      earlierParts = buffer.alloc().compositeBuffer(Integer.MAX_VALUE);
    }
    earlierParts.addComponents(true, buffer, payload);
    buffer = buffer.alloc().ioBuffer();
  }

  private void writeRowDescription(List<Response.Field> fields) {
    beginMessage('T');
    buffer.writeShort(fields.size());
    for (Response.Field field : fields) {
      writeString(field.name());
      buffer.writeInt((int) field.origin().relationOid()).writeShort(field.origin().columnNumber());
      buffer.writeInt(field.typeOid()).writeShort(field.typeSize()).writeInt(field.typeModifier());
      buffer.writeShort(field.isBinary() ? 1 : 0);
    }
    endMessage();
  }

  private void writeParameterDescription(int[] typeOids) {
    beginMessage('t');
    buffer.writeShort(typeOids.length);
    for (int typeOid : typeOids) {
      buffer.writeInt(typeOid);
    }
    endMessage();
  }

  private void writeCopyStart(Response.CopyStart start) {
    int formatCode = start.isBinary() ? 1 : 0;
    beginMessage(start.isInput() ? 'G' : 'H');
    buffer.writeByte(formatCode).writeShort(start.columnCount());
    for (int columnIndex = 0; columnIndex < start.columnCount(); columnIndex++) {
      buffer.writeShort(formatCode);
    }
    endMessage();
  }

  private void writeDiagnostic(Severity severity, ErrorReport report) {
    beginMessage(severity == Severity.ERROR || severity == Severity.FATAL ? 'E' : 'N');
    writeField('S', severity.name());
    writeField('V', severity.name());
    writeField('C', report.sqlState().getCode());
    writeField('M', report.message());
    for (ErrorField field : ErrorField.values()) {
      String value = report.fields().get(field);
      if (value != null) {
        writeField(getFieldType(field), value);
      }
    }
    if (report.fields().containsKey(ErrorField.TABLE)) {
      writeField('s', "public");
    }
    buffer.writeByte(0);
    endMessage();
  }

  private void writeField(char type, String value) {
    buffer.writeByte(type);
    // Errors quote client input, whose NUL characters would end the field early.
    writeString(value.replace("\0", "\\x00"));
  }

  private void writeEmptyMessage(char type) {
    buffer.writeByte(type).writeInt(Integer.BYTES);
  }

  private void writeStringMessage(char type, String... values) {
    beginMessage(type);
    for (String value : values) {
      writeString(value);
    }
    endMessage();
  }

  private void writeString(String value) {
    buffer.writeCharSequence(value, StandardCharsets.UTF_8);
    buffer.writeByte(0);
  }

  private void beginMessage(char type) {
    buffer.writeByte(type);
    lengthOffset = buffer.writerIndex();
    buffer.writeInt(0);
  }

  private void endMessage() {
    buffer.setInt(lengthOffset, buffer.writerIndex() - lengthOffset);
  }
}
