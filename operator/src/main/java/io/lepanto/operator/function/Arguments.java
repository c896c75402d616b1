package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import io.lepanto.common.type.ZoneReference;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.plan.Expression;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The arguments of a {@link RowKernel} in the current row. Typed getters require non-NULL. */
final class Arguments {
  /** A function of a range of bytes. */
  @FunctionalInterface
  interface RangeFunction<T> {
    T apply(byte[] bytes, int offset, int length);
  }

  private static final int BYTES_COPY_COUNT = 2;

  /** A string and a builder of its size, both with up to two bytes for each byte of text. */
  private static final int TEXT_COPY_COUNT = 6;

  /** Less work is collected, because each report looks up the thread's meter. */
  private static final int MIN_REPORTED_WORK_UNITS = 8192;

  /** A shorter result is built in about the time that checking the budgets would take. */
  private static final int MAX_UNCHECKED_LENGTH = 1024;

  private final List<DataType> types;
  private final @Nullable TypeCodec[] codecs;
  private final @Nullable ByteString[] parsedTexts;
  private final @Nullable Object[] parsedValues;

  /** Where in the current vector each parsed text lies, as it does in every row of a constant. */
  private final long[] parsedRanges;

  private ColumnVector[] vectors = new ColumnVector[0];
  private StatementContext context = StatementContext.DEFAULT;
  private SessionZone timeZone = SessionZone.UTC;
  private BinaryWriter resultBuffer = new BinaryWriter(0);
  private int row;
  private long unreportedWorkUnits;

  /** The temporary memory for the copies of the current row's arguments. */
  private long copiedBytes;

  Arguments(List<DataType> types) {
    this.types = types;
    codecs = new TypeCodec[types.size() + 1];
    parsedTexts = new ByteString[types.size()];
    parsedValues = new Object[types.size()];
    parsedRanges = new long[types.size()];
  }

  /** Returns whether {@code argument} obviously has the same value in every row of a statement. */
  static boolean isInvariant(Expression argument) {
    return argument instanceof Expression.Constant || argument instanceof Expression.Parameter;
  }

  void bindVectors(ColumnVector[] newVectors, StatementContext newContext) {
    if (!newContext.timeZone().equals(context.timeZone())) {
      timeZone = SessionZone.parseName(newContext.timeZone());
      Arrays.fill(codecs, null);
      Arrays.fill(parsedTexts, null);
    }
    Arrays.fill(parsedRanges, -1);
    vectors = newVectors;
    context = newContext;
  }

  void setRow(int row) {
    this.row = row;
    copiedBytes = 0;
  }

  /** Like {@link WorkMeter#addWork}, except that little work may wait for {@link #reportWork}. */
  void addWork(long units) {
    unreportedWorkUnits += units;
    if (unreportedWorkUnits >= MIN_REPORTED_WORK_UNITS) {
      reportWork();
    }
  }

  void reportWork() {
    long units = unreportedWorkUnits;
    unreportedWorkUnits = 0;
    WorkMeter.addWork(units);
  }

  StatementContext getContext() {
    return context;
  }

  ZoneId getTimeZone() {
    return timeZone.id();
  }

  SessionZone getSessionZone() {
    return timeZone;
  }

  int getCount() {
    return vectors.length;
  }

  DataType getType(int index) {
    return types.get(index);
  }

  boolean isNull(int index) {
    return vectors[index].isNull(row);
  }

  @Nullable Object getScalar(int index) {
    reserveCopies(index, BYTES_COPY_COUNT);
    return vectors[index].getValue(row);
  }

  long getLong(int index) {
    return ((LongVector) vectors[index]).getValues()[row];
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  double getDouble(int index) {
    return Values.decodeDouble(getLong(index));
  }

  BigDecimal getDecimal(int index) {
    return ((DecimalVector) vectors[index]).getDecimal(row);
  }

  /** Applies {@code function} to the bytes of an argument without copying them. */
  <T> T applyToBytes(int index, RangeFunction<T> function) {
    int start = getStart(index);
    return function.apply(readData(index), start, getEnd(index) - start);
  }

  /** Returns the array that holds a string, and reports the work of one pass over that string. */
  byte[] readData(int index) {
    BytesVector vector = (BytesVector) vectors[index];
    addWork(vector.getLengths()[row]);
    return vector.getData();
  }

  int getStart(int index) {
    return ((BytesVector) vectors[index]).getStarts()[row];
  }

  int getEnd(int index) {
    return getStart(index) + getLength(index);
  }

  /** Returns the length of a string in bytes. */
  int getLength(int index) {
    return ((BytesVector) vectors[index]).getLengths()[row];
  }

  ByteString getByteString(int index) {
    reserveCopies(index, BYTES_COPY_COUNT);
    return applyToBytes(index, ByteString::copyOf);
  }

  byte[] getBytes(int index) {
    return getByteString(index).getBytes();
  }

  String getText(int index) {
    reserveCopies(index, TEXT_COPY_COUNT);
    return applyToBytes(index, (bytes, offset, length) -> new String(bytes, offset, length, UTF_8));
  }

  /** Returns an optional text argument, or {@code defaultText} if the call omits it. */
  String getText(int index, String defaultText) {
    return index < getCount() ? getText(index) : defaultText;
  }

  /** Returns the zone that a text argument names. */
  ZoneReference getZone(int index) {
    return getParsed(index, name -> ZoneReference.parseName(name, timeZone));
  }

  Interval getInterval(int index) {
    return Interval.decode(getByteString(index));
  }

  /** Returns a view of a json or jsonb argument. Reading it reports its own work. */
  JsonValue getJson(int index) {
    byte[] data = ((BytesVector) vectors[index]).getData();
    return JsonValue.wrapText(
        data, getStart(index), getEnd(index), getType(index).kind() == TypeKind.JSONB);
  }

  List<@Nullable Object> getArray(int index) {
    return ArrayValues.decode(getByteString(index));
  }

  /** Returns the text output of an argument of any type. */
  String formatText(int index) {
    return getCodec(index).formatText(requireNonNull(getScalar(index)));
  }

  /**
   * Returns the emptied buffer in which a function builds a result of bytes. It drops a large one.
   */
  BinaryWriter startResult() {
    if (resultBuffer.getSize() > MAX_UNCHECKED_LENGTH) {
      resultBuffer = new BinaryWriter(0);
    }
    resultBuffer.truncate(0);
    return resultBuffer;
  }

  /** Appends {@link #formatText} to the result. */
  void appendText(int index) {
    checkResult(vectors[index] instanceof BytesVector ? getLength(index) : 0);
    getCodec(index).formatText(vectors[index], row, resultBuffer);
  }

  /** Applies {@link RowKernel#checkLength} before the result grows by {@code addedLength}. */
  void checkResult(long addedLength) {
    if (resultBuffer.getSize() + addedLength > MAX_UNCHECKED_LENGTH) {
      RowKernel.checkLength(resultBuffer.getSize() + addedLength);
    }
  }

  /** Copies the result to {@code target[targetRow]}. */
  void finishResult(ColumnVector target, int targetRow) {
    ((BytesVector) target)
        .setBytes(targetRow, resultBuffer.getBuffer(), 0, chargeResult(resultBuffer.getSize()));
  }

  /** Like {@link RowKernel#chargeResult}, but collects the work of short results. */
  int chargeResult(long length) {
    if (length > MAX_UNCHECKED_LENGTH) {
      return RowKernel.chargeResult(length);
    }
    addWork(length);
    return (int) length;
  }

  /** Returns the codec of {@code type}, which is that of every result. */
  TypeCodec getResultCodec(DataType type) {
    return getCodec(types.size(), type);
  }

  private TypeCodec getCodec(int index) {
    return getCodec(index, types.get(index));
  }

  private TypeCodec getCodec(int index, DataType type) {
    TypeCodec codec = codecs[index];
    if (codec == null) {
      codec = TypeCodec.of(type, timeZone);
      codecs[index] = codec;
    }
    return codec;
  }

  /** Parses a text argument, or returns the previous row's result if its text was the same. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // An index has one parser.
  <T> T getParsed(int index, Function<String, T> parser) {
    ByteString previous = parsedTexts[index];
    BytesVector vector = (BytesVector) vectors[index];
    int start = vector.getStarts()[row];
    int end = start + vector.getLengths()[row];
    long range = ((long) start << Integer.SIZE) | end;
    if (range == parsedRanges[index]) {
      return (T) requireNonNull(parsedValues[index]);
    }
    if (previous == null
        || !Arrays.equals(
            previous.getBytes(), 0, previous.getLength(), vector.getData(), start, end)) {
      parsedValues[index] = parser.apply(getText(index));
      parsedTexts[index] = getByteString(index);
    }
    parsedRanges[index] = range;
    return (T) requireNonNull(parsedValues[index]);
  }

  private void reserveCopies(int index, long copyCount) {
    if (vectors[index] instanceof BytesVector strings && !strings.isNull(row)) {
      copiedBytes += copyCount * strings.getLengths()[row];
      AllocationMeter.reserveTemporaryBytes(copiedBytes);
    }
  }
}
