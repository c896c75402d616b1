package io.lepanto.catalog.system;

import io.lepanto.catalog.audit.AuditReader;
import io.lepanto.catalog.audit.AuditReader.Event;
import io.lepanto.catalog.audit.AuditRecord.Actor;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.sql.catalog.Catalog;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table of all nodes' audit logs. docs/audit.md explains its columns. */
final class AuditTable {
  private AuditTable() {}

  static VirtualTable<?> defineTable() {
    DataType textArray = DataType.createArray(DataType.TEXT);
    return new VirtualTable.Builder<>(
            Catalog.SYSTEM_SCHEMA, "lepanto_audit_log", AuditTable::listEvents)
        .addColumns(
            DataType.TIMESTAMPTZ,
            "logged_at",
            event ->
                DateTimes.convertUnixMicros(
                    ChronoUnit.MICROS.between(Instant.EPOCH, event.record().time())))
        .addInteger("node_id", Event::nodeId)
        .addText("category", event -> event.category().getName())
        .addText("usename", event -> readActor(event, Actor::role))
        .addText("client_addr", event -> readActor(event, Actor::address))
        .addInteger("pid", event -> readActor(event, Actor::pid))
        .addText("transaction_id", event -> event.record().transaction())
        .addText("statement", event -> event.record().statement())
        .addColumns(textArray, "relations", event -> event.record().relations())
        .addColumns(textArray, "parameters", event -> event.record().parameters())
        .addText("outcome", Event::outcome)
        .build();
  }

  private static Stream<Event> listEvents(DatabaseState state) {
    SystemContext context = state.context();
    context.getPrincipal().checkSuperuser("read the audit log");
    return Stream.of(context.getMonitor().getAuditReader()).mapMulti(AuditReader::readEvents);
  }

  private static @Nullable Object readActor(
      Event event, Function<Actor, @Nullable Object> accessor) {
    Actor actor = event.record().actor();
    return actor == null ? null : accessor.apply(actor);
  }
}
