package com.sonmar.gateway.audit;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.functions.scalar.Identifiers;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The table of {@code security.audit-table}, and the conditions under which gateways append to it. */
record AuditTable(RelationName name) {
    private static final List<String> COLUMN_NAMES =
            List.of("event_time", "event", "user_name", "role_name", "gateway", "pid", "outcome", "detail");
    private static final String DEFINITION = """
            (event_time timestamptz NOT NULL, event text, user_name text, role_name text, gateway text, pid integer, outcome text, detail text)
            WITH (time_column = 'event_time', buckets = 1)""";

    /** {@code setting} is {@code TABLE} or {@code SCHEMA.TABLE}, without quotes. */
    static AuditTable parseSetting(String setting) {
        int end = setting.indexOf('.');
        return new AuditTable(new RelationName(
                end < 0 ? Schema.PUBLIC.name() : setting.substring(0, end), setting.substring(end + 1)));
    }

    /** Throws SQLSTATE 55000 if gateways would append no event under {@code next}, but would under {@code previous}. */
    void checkChange(Catalog previous, Catalog next) {
        if (findProblem(next).orElse(null) instanceof String problem
                && findProblem(previous).isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the transaction would stop the audit table %s of security.audit-table: %s", name, problem);
        }
    }

    /** Returns nothing if the table can be created, or can take events and is under the control of superusers only. */
    Optional<String> findProblem(Catalog catalog) {
        if (!name.isPublicOrUnqualified()
                && catalog.findSchema(getSchemaName())
                        .filter(schema -> !catalog.isSuperuser(schema.ownerId()))
                        .isPresent()) {
            return Optional.of("a superuser must own its schema");
        }
        if (!(findDefinition(catalog).orElse(null) instanceof TableDefinition table)) {
            return catalog.hasRelation(name.toStoredName())
                    ? Optional.of("a view must not have its name")
                    : Optional.empty();
        }
        if (!catalog.isSuperuser(catalog.getAccess(table.id()).ownerId())) {
            return Optional.of("a superuser must own it; use GRANT to give others access");
        }
        boolean acceptsEvents = !table.isKeyed()
                && table.columns().stream().map(Column::name).toList().containsAll(COLUMN_NAMES)
                && table.columns().stream()
                        .allMatch(column -> column.nullable() || COLUMN_NAMES.contains(column.name()));
        return acceptsEvents
                ? Optional.empty()
                : Optional.of(
                        "it needs the columns " + COLUMN_NAMES + ", no other that is NOT NULL, and no primary key");
    }

    Optional<TableDefinition> findDefinition(Catalog catalog) {
        return catalog.findTable(name.toStoredName()).map(TableEntry::definition);
    }

    /** Returns the statements that create the table, and its schema if that is missing. */
    List<String> listCreateStatements() {
        String schema = Identifiers.quoteIdentifier(getSchemaName());
        String createTable =
                "CREATE TABLE IF NOT EXISTS " + schema + "." + Identifiers.quoteIdentifier(name.name()) + DEFINITION;
        return name.isPublicOrUnqualified()
                ? List.of(createTable)
                : List.of("CREATE SCHEMA IF NOT EXISTS " + schema, createTable);
    }

    private String getSchemaName() {
        return Objects.requireNonNullElse(name.schema(), Schema.PUBLIC.name());
    }
}
