package com.sonmar.kafka.debezium.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.TypeKind;
import com.sonmar.kafka.debezium.apply.GenerationScanner.StoredRow;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Looks up keys of a copy in its source table, and reads the progress of the connector's replication slot. */
public record SourceKeyProbe(Connection connection, String slotName, String tableName) {
    private static final String KEY_QUERY = """
            SELECT format('%I.%I', n.nspname, c.relname) AS table_name, a.attname AS name, quote_ident(a.attname) AS quoted_name,
              'bytea'::regtype IN (t.oid, t.typbasetype) AS is_bytea, format_type(coalesce(nullif(t.typbasetype, 0), t.oid), -1) AS type
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
              JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (k.conkey) JOIN pg_type t ON t.oid = a.atttypid
            WHERE n.nspname || '.' || c.relname = ?""";

    /** {@code OFFSET 0} keeps the planner from scanning the table for a join. */
    private static final String LOOKUP_QUERY =
            "SELECT row_number FROM unnest(%s) WITH ORDINALITY AS copy (%s, row_number) WHERE NOT EXISTS (SELECT FROM %s AS source WHERE %s OFFSET 0)";

    private static final int LOOKUP_ROW_COUNT = 1000;

    private static final String RELATION_QUERY = """
            SELECT relid::oid::bigint FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, pg_partition_tree(c.oid)
            WHERE n.nspname || '.' || c.relname = ?""";

    private static final String LSN_QUERY =
            "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END::text";

    /** A new slot starts at the current LSN, but is inactive until the snapshot has ended. */
    private static final String SLOT_QUERY =
            "SELECT FROM pg_replication_slots WHERE slot_name = ? AND active AND confirmed_flush_lsn >= ?::pg_lsn";

    /** Returns the {@code rows} whose keys the source table lacks. Throws SQLSTATE 42501 if the user cannot read all of its keys. */
    public Set<StoredRow> findAbsentRows(TableDefinition table, Collection<StoredRow> rows) throws SQLException {
        DebeziumEvents events = new DebeziumEvents(table);
        String quotedTable = null;
        List<String> quotedColumns = new ArrayList<>();
        List<Integer> keyIndexes = new ArrayList<>();
        List<String> conditions = new ArrayList<>();
        try (PreparedStatement query = connection.prepareStatement(KEY_QUERY)) {
            query.setString(1, tableName);
            try (ResultSet keyColumns = query.executeQuery()) {
                while (keyColumns.next()) {
                    quotedTable = keyColumns.getString("table_name");
                    quotedColumns.add(keyColumns.getString("quoted_name"));
                    if (events.findColumn(keyColumns.getString("name")) instanceof Column column
                            && table.primaryKey().contains(table.columns().indexOf(column))) {
                        int keyIndex =
                                table.primaryKey().indexOf(table.columns().indexOf(column));
                        keyIndexes.add(keyIndex);
                        // Debezium sends the text of an unknown type as bytes.
                        String text = column.type().kind() == TypeKind.BYTEA && !keyColumns.getBoolean("is_bytea")
                                ? "convert_from(copy.key_" + keyIndex + "::bytea, 'UTF8')"
                                : "copy.key_" + keyIndex;
                        conditions.add("source.%s = %s::%s"
                                .formatted(quotedColumns.getLast(), text, keyColumns.getString("type")));
                    }
                }
            }
        }
        if (quotedTable == null) {
            throw new SQLException("the database has no table " + tableName + " with a primary key");
        }
        String select = "SELECT %s FROM %s".formatted(String.join(", ", quotedColumns), quotedTable);
        try (Statement statement = connection.createStatement()) {
            // With row_security off, a policy that would hide rows is an error.
            statement.execute("SET row_security = off; SET TimeZone = 'UTC'");
            try (ResultSet firstRow = statement.executeQuery(select + " LIMIT 1")) {
                if (!firstRow.next()) {
                    return Set.copyOf(rows);
                }
            }
        }
        Set<StoredRow> absentRows = new HashSet<>();
        if (keyIndexes.isEmpty()) {
            return absentRows;
        }
        try (PreparedStatement lookup = connection.prepareStatement(LOOKUP_QUERY.formatted(
                String.join(", ", Collections.nCopies(keyIndexes.size(), "?::text[]")),
                keyIndexes.stream().map(index -> "key_" + index).collect(joining(", ")),
                quotedTable,
                String.join(" AND ", conditions)))) {
            for (List<StoredRow> batch : Iterables.partition(rows, LOOKUP_ROW_COUNT)) {
                addAbsentRows(lookup, keyIndexes, batch, absentRows);
            }
        }
        return absentRows;
    }

    /** Returns the OIDs of a partitioned table and of its partitions. */
    Set<Long> readRelations() throws SQLException {
        Set<Long> relations = new HashSet<>();
        try (PreparedStatement query = connection.prepareStatement(RELATION_QUERY)) {
            query.setString(1, tableName);
            try (ResultSet rows = query.executeQuery()) {
                while (rows.next()) {
                    relations.add(rows.getLong(1));
                }
            }
        }
        return relations;
    }

    /** Returns an LSN after the commit of each change that earlier queries saw. */
    public String readCurrentLsn() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(LSN_QUERY)) {
            result.next();
            return requireNonNull(result.getString(1));
        }
    }

    /** Returns whether Kafka has each event that the connector will ever send for the commits before {@code lsn}. */
    public boolean isConfirmed(String lsn) throws SQLException {
        try (PreparedStatement query = connection.prepareStatement(SLOT_QUERY)) {
            query.setString(1, slotName);
            query.setString(2, lsn);
            try (ResultSet slot = query.executeQuery()) {
                return slot.next();
            }
        }
    }

    /** Skips a row that causes a data exception: its key's text is no value of the source type. */
    private void addAbsentRows(
            PreparedStatement lookup, List<Integer> keyIndexes, List<StoredRow> rows, Set<StoredRow> absentRows)
            throws SQLException {
        for (int index = 0; index < keyIndexes.size(); index++) {
            int keyIndex = keyIndexes.get(index);
            Object[] texts =
                    rows.stream().map(row -> row.keyTexts().get(keyIndex)).toArray();
            lookup.setArray(index + 1, connection.createArrayOf("text", texts));
        }
        try (ResultSet result = lookup.executeQuery()) {
            while (result.next()) {
                absentRows.add(rows.get(result.getInt(1) - 1));
            }
        } catch (SQLException e) {
            if (!String.valueOf(e.getSQLState()).startsWith("22")) {
                throw e;
            }
            if (rows.size() > 1) {
                for (StoredRow row : rows) {
                    addAbsentRows(lookup, keyIndexes, List.of(row), absentRows);
                }
            }
        }
    }
}
