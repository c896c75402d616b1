package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureResult;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table and procedures of the tests. A row lists every transaction that has written it, so a
 * read reveals its whole version order. A missing row reads as an empty list, which makes a phantom
 * an ordinary anti-dependency.
 */
final class Ledger {
  static final long TABLE_ID = 7;
  static final int SLOT_COUNT = 3;

  /** The zeros after the writers of a row's first version, so that it becomes a wide value. */
  static final ScopedValue<Integer> PADDING_BYTES = ScopedValue.newInstance();

  private static final ColumnSchema LONG_COLUMN = new ColumnSchema(Representation.LONG, null);
  private static final int GENERATION_COLUMN = 2;

  /** The columns are fragment, row number, generation, balance and writers. */
  static final TableSchema SCHEMA =
      new TableSchema(
          TABLE_ID,
          List.of(
              LONG_COLUMN,
              LONG_COLUMN,
              LONG_COLUMN,
              LONG_COLUMN,
              new ColumnSchema(Representation.BYTES, null)),
          List.of(0, 1),
          List.of(0));

  /** Each generation has {@link #SLOT_COUNT} rows on each fragment. */
  record RowId(int fragmentId, int generation, int slot) {
    List<Object> getKeyValues() {
      return List.of((long) fragmentId, (long) generation * SLOT_COUNT + slot);
    }

    ByteString encodeKey() {
      return RowKeys.encodeKey(SCHEMA, getKeyValues());
    }
  }

  /** One version of a row. */
  record Row(RowId id, long balance, List<Integer> writers) {
    static Row createMissing(RowId id) {
      return new Row(id, 0, List.of());
    }

    static Row decodeValues(List<@Nullable Object> values) {
      long rowNumber = (Long) Objects.requireNonNull(values.get(1));
      RowId id =
          new RowId(
              ((Long) Objects.requireNonNull(values.get(0))).intValue(),
              (int) (rowNumber / SLOT_COUNT),
              (int) (rowNumber % SLOT_COUNT));
      BinaryReader reader =
          new BinaryReader(((ByteString) Objects.requireNonNull(values.get(4))).getBytes());
      return new Row(
          id,
          (Long) Objects.requireNonNull(values.get(3)),
          DurableFields.readList(reader, BinaryReader::readVarInt));
    }

    boolean exists() {
      return !writers.isEmpty();
    }

    Row appendWriter(int writer, long amount) {
      List<Integer> newWriters = new ArrayList<>(writers);
      newWriters.add(writer);
      return new Row(id, balance + amount, newWriters);
    }

    List<@Nullable Object> encodeValues() {
      BinaryWriter writer = new BinaryWriter();
      DurableFields.writeList(writer, writers, BinaryWriter::writeVarInt);
      int paddingBytes = writers.size() == 1 ? PADDING_BYTES.orElse(0) : 0;
      writer.writeRawBytes(new byte[paddingBytes], 0, paddingBytes);
      List<@Nullable Object> values = new ArrayList<>(id.getKeyValues());
      values.add((long) id.generation());
      values.add(balance);
      values.add(ByteString.wrap(writer.toByteArray()));
      return values;
    }
  }

  /** A statement of a procedure. Each returns the rows that it found. */
  sealed interface Operation {
    record ReadRow(RowId id) implements Operation {}

    record ReadGeneration(int generation) implements Operation {}

    record Append(RowId id, int writer, long amount) implements Operation {}

    /** Inserts a row, and fails the procedure if it exists. */
    record Claim(RowId id, int writer, long amount) implements Operation {}

    /** Throws 22012, with the rows that the procedure has read as its message. */
    record RaiseError() implements Operation {}

    record DeleteRow(RowId id) implements Operation {}

    record DropTable() implements Operation {}

    record CreateReplicatedTable(long tableId) implements Operation {}

    /** Locks the one key that tests use in a replicated table, as an update does. */
    record LockReplicatedRow(long tableId) implements Operation {}
  }

  record Request(List<Operation> operations) {}

  record Response(List<Row> rows) {}

  private Ledger() {}

  static ProcedureCall createCall(int fragmentId, List<Operation> operations) {
    return new ProcedureCall(fragmentId, encodeRecord(Request.class, new Request(operations)));
  }

  static List<Row> decodeRows(ProcedureResult result) {
    return RecordCodec.of(Response.class).read(new BinaryReader(result.response())).rows();
  }

  /** Returns the rows from which the error of an {@link Operation.RaiseError} followed. */
  static List<Row> decodeRows(DatabaseException error) {
    return decodeRows(new ProcedureResult(HexFormat.of().parseHex(error.getMessage()), true));
  }

  static ScanConstraint createConstraint(int generation) {
    List<ValueRange> ranges = List.of(ValueRange.createPoint((long) generation));
    return new ScanConstraint(List.of(new ColumnConstraint(GENERATION_COLUMN, ranges, false)));
  }

  /** Returns every row of a generation, given the rows that exist. */
  static List<Row> completeGeneration(int fragmentId, int generation, List<Row> existingRows) {
    return IntStream.range(0, SLOT_COUNT)
        .mapToObj(slot -> findRow(new RowId(fragmentId, generation, slot), existingRows))
        .toList();
  }

  static Row findRow(RowId id, List<Row> rows) {
    List<Row> matches = rows.stream().filter(row -> row.id().equals(id)).toList();
    Invariant.UNIQUE_KEYS.check(matches.size() <= 1, "rows=%s", matches);
    return matches.isEmpty() ? Row.createMissing(id) : matches.getFirst();
  }

  static ProcedureResult runProcedure(ProcedureContext context, byte[] request) {
    try {
      return runOperations(context, request);
    } catch (DatabaseException error) {
      // A real handler passes what it catches to the client.
      Invariant.KNOWN_ERRORS.check(error.getSqlState() != SqlState.LOCK_NOT_AVAILABLE, "%s", error);
      throw error;
    }
  }

  private static ProcedureResult runOperations(ProcedureContext context, byte[] request) {
    List<Row> rows = new ArrayList<>();
    boolean isFailed = false;
    for (Operation operation :
        RecordCodec.of(Request.class).read(new BinaryReader(request)).operations()) {
      switch (operation) {
        case Operation.ReadRow(RowId id) -> rows.add(readRow(context, id, LockMode.SHARED));
        case Operation.ReadGeneration(int generation) ->
            rows.addAll(readGeneration(context, generation));
        case Operation.Append(RowId id, int writer, long amount) -> {
          Row row = readRow(context, id, writer % 2 == 0 ? LockMode.SHARED : LockMode.EXCLUSIVE);
          rows.add(row);
          List<@Nullable Object> values = row.appendWriter(writer, amount).encodeValues();
          if (!context.insertRow(TABLE_ID, id.encodeKey(), values)) {
            context.updateRow(TABLE_ID, id.encodeKey(), values);
          }
        }
        case Operation.Claim(RowId id, int writer, long amount) -> {
          Row row = Row.createMissing(id).appendWriter(writer, amount);
          if (context.insertRow(TABLE_ID, id.encodeKey(), row.encodeValues())) {
            rows.add(Row.createMissing(id));
          } else {
            rows.add(readRow(context, id, LockMode.SHARED));
            isFailed = true;
          }
        }
        case Operation.RaiseError _ ->
            throw new DatabaseException(
                SqlState.DIVISION_BY_ZERO,
                HexFormat.of().formatHex(encodeRecord(Response.class, new Response(rows))));
        case Operation.DeleteRow(RowId id) -> context.deleteRow(TABLE_ID, id.encodeKey());
        case Operation.DropTable _ -> context.dropTable(TABLE_ID);
        case Operation.CreateReplicatedTable(long tableId) ->
            context.createTable(
                new TableSchema(tableId, SCHEMA.columns(), SCHEMA.keyColumns(), List.of()));
        case Operation.LockReplicatedRow(long tableId) ->
            context.getRow(tableId, new RowId(0, 0, 0).encodeKey(), LockMode.EXCLUSIVE);
      }
    }
    return new ProcedureResult(encodeRecord(Response.class, new Response(rows)), isFailed);
  }

  private static Row readRow(ProcedureContext context, RowId id, LockMode mode) {
    List<@Nullable Object> values = context.getRow(TABLE_ID, id.encodeKey(), mode);
    return values == null ? Row.createMissing(id) : Row.decodeValues(values);
  }

  private static List<Row> readGeneration(ProcedureContext context, int generation) {
    int fragmentId = context.getFragmentId();
    KeyRange range =
        new KeyRange(
            new RowId(fragmentId, generation, 0).encodeKey(),
            new RowId(fragmentId, generation + 1, 0).encodeKey());
    List<Row> rows =
        context.getRows(TABLE_ID, range, LockMode.SHARED, Integer.MAX_VALUE).stream()
            .map(Row::decodeValues)
            .toList();
    return completeGeneration(fragmentId, generation, rows);
  }

  private static <T> byte[] encodeRecord(Class<T> type, T value) {
    BinaryWriter writer = new BinaryWriter();
    RecordCodec.of(type).write(writer, value);
    return writer.toByteArray();
  }
}
