package com.sonmar.gateway.pgcatalog;

import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.metadata.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code pg_catalog} that describe the database, its users and its sessions. */
final class ServerRows {
    private static final int UTF8_ENCODING = 6;

    private ServerRows() {}

    static Stream<CatalogRow> listDatabases() {
        return Stream.of(new CatalogRow()
                .withZeroDefaults()
                .set("oid", ObjectIds.DATABASE)
                .set("datname", PostgresCatalog.DATABASE_NAME)
                .set("datdba", ObjectIds.OWNER)
                .set("encoding", UTF8_ENCODING)
                .set("datlocprovider", "c")
                .set("datallowconn", true)
                .set("datconnlimit", -1)
                .set("dattablespace", ObjectIds.DEFAULT_TABLESPACE)
                .set("datcollate", "C")
                .set("datctype", "C"));
    }

    static Stream<CatalogRow> listSchemas(CatalogSnapshot snapshot) {
        Catalog catalog = snapshot.context().getCatalog();
        return snapshot.mapSchemaOids().entrySet().stream()
                .map(schema -> new CatalogRow()
                        .set("oid", schema.getValue())
                        .set("nspname", schema.getKey())
                        .set("nspowner", ObjectIds.forUser(snapshot.getSchemaOwnerId(schema.getKey())))
                        .set(
                                "nspacl",
                                catalog.findSchema(schema.getKey())
                                        .map(found -> AccessRows.findSchemaAcl(catalog, found))
                                        .orElse(null)));
    }

    static Stream<CatalogRow> listTablespaces() {
        return Stream.of(new CatalogRow()
                .set("oid", ObjectIds.DEFAULT_TABLESPACE)
                .set("spcname", "pg_default")
                .set("spcowner", ObjectIds.OWNER));
    }

    static Stream<CatalogRow> listAccessMethods() {
        return Stream.of(
                new CatalogRow()
                        .set("oid", ObjectIds.HEAP_ACCESS_METHOD)
                        .set("amname", "heap")
                        .set("amtype", "t"),
                new CatalogRow()
                        .set("oid", ObjectIds.BTREE_ACCESS_METHOD)
                        .set("amname", "btree")
                        .set("amtype", "i"));
    }

    static Stream<CatalogRow> listCollations() {
        return Stream.of(
                        Map.entry("default", ObjectIds.DEFAULT_COLLATION),
                        Map.entry("C", 950L),
                        Map.entry("POSIX", 951L))
                .map(collation -> new CatalogRow()
                        .set("oid", collation.getValue())
                        .set("collname", collation.getKey())
                        .set("collnamespace", ObjectIds.forSchema("pg_catalog"))
                        .set("collowner", ObjectIds.OWNER)
                        .set("collprovider", "c")
                        .set("collisdeterministic", true)
                        .set("collencoding", -1)
                        .set("collcollate", "C")
                        .set("collctype", "C"));
    }

    static Stream<CatalogRow> listSettings(CatalogSnapshot snapshot) {
        return snapshot.context().getSettings().entrySet().stream()
                .map(setting -> new CatalogRow()
                        .set("name", setting.getKey())
                        .set("setting", setting.getValue())
                        .set("vartype", "string")
                        .set("pending_restart", false));
    }

    static Stream<CatalogRow> listCursors(CatalogSnapshot snapshot) {
        return snapshot.context().listCursors().entrySet().stream()
                .map(cursor -> new CatalogRow()
                        .withZeroDefaults()
                        .set("name", cursor.getKey())
                        .set("is_holdable", cursor.getValue()));
    }

    static Stream<CatalogRow> listSessions(CatalogSnapshot snapshot) {
        Map<Long, String> userNames = snapshot.streamUsers().collect(Collectors.toMap(Account::id, Account::name));
        return snapshot.context().listSessions().stream()
                .map(session -> new CatalogRow()
                        .set("datid", ObjectIds.DATABASE)
                        .set("datname", PostgresCatalog.DATABASE_NAME)
                        .set("pid", session.processId())
                        .set("usesysid", ObjectIds.forUser(session.userId()))
                        .set("usename", userNames.get(session.userId()))
                        .set("application_name", session.applicationName())
                        .set("client_addr", session.clientHost())
                        .set("client_port", session.clientPort())
                        .set("backend_start", toInstant(session.sessionStartMillis()))
                        .set("xact_start", toInstant(session.transactionStartMillis()))
                        .set("query_start", toInstant(session.queryStartMillis()))
                        .set("state_change", toInstant(session.stateChangeMillis()))
                        .set("state", session.state())
                        .set("query", session.query())
                        .set("backend_type", "client backend"));
    }

    static Stream<CatalogRow> listTimeZones(CatalogSnapshot snapshot) {
        Instant now = Instant.EPOCH.plus(snapshot.context().getCut().getCut().timestampMicros(), ChronoUnit.MICROS);
        return ZoneId.getAvailableZoneIds().stream()
                .sorted()
                .map(ZoneId::of)
                .map(zone -> new CatalogRow()
                        .set("name", zone)
                        .set(
                                "utc_offset",
                                Duration.ofSeconds(
                                        zone.getRules().getOffset(now).getTotalSeconds()))
                        .set("is_dst", zone.getRules().isDaylightSavings(now)));
    }

    private static @Nullable Instant toInstant(@Nullable Long millis) {
        return millis == null ? null : Instant.ofEpochMilli(millis);
    }
}
