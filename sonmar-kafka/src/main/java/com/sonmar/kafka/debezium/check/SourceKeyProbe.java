package com.sonmar.kafka.debezium.check;

import static java.util.Objects.requireNonNull;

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
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Looks up keys of a copy in its source table, and reads the progress of the connector's replication slot. */
public record SourceKeyProbe(Connection connection, String slotName, String tableName) {
    private static final String KEY_QUERY = """
            SELECT format('%I.%I', n.nspname, c.relname) AS table_name, a.attname AS name, quote_ident(a.attname) AS quoted_name,
              'bytea'::regtype IN (t.oid, t.typbasetype) AS is_bytea
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
              JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY (k.conkey) JOIN pg_type t ON t.oid = a.atttypid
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
        StringBuilder condition = new StringBuilder("true");
        try (PreparedStatement query = connection.prepareStatement(KEY_QUERY)) {
            query.setString(1, tableName);
            try (ResultSet keyColumns = query.executeQuery()) {
                while (keyColumns.next()) {
                    quotedTable = keyColumns.getString("table_name");
                    quotedColumns.add(keyColumns.getString("quoted_name"));
                    // A type that Debezium sends as bytes has another text than its copy.
                    if (events.findColumn(keyColumns.getString("name")) instanceof Column column
                            && table.primaryKey().contains(table.columns().indexOf(column))
                            && (column.type().kind() == TypeKind.BYTEA) == keyColumns.getBoolean("is_bytea")) {
                        keyIndexes.add(
                                table.primaryKey().indexOf(table.columns().indexOf(column)));
                        condition
                                .append(" AND ")
                                .append(quotedColumns.getLast())
                                .append(" = ?");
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
        try (PreparedStatement lookup = connection.prepareStatement(select + " WHERE " + condition + " LIMIT 1")) {
            for (StoredRow row : rows) {
                for (int index = 0; index < keyIndexes.size(); index++) {
                    lookup.setObject(index + 1, row.keyTexts().get(keyIndexes.get(index)), Types.OTHER);
                }
                if (isAbsent(lookup)) {
                    absentRows.add(row);
                }
            }
        }
        return absentRows;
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

    /** Returns false for a data exception: the key's text is no value of the source type, as for a timestamp that is copied as a number. */
    private static boolean isAbsent(PreparedStatement lookup) throws SQLException {
        try (ResultSet result = lookup.executeQuery()) {
            return !result.next();
        } catch (SQLException e) {
            if (String.valueOf(e.getSQLState()).startsWith("22")) {
                return false;
            }
            throw e;
        }
    }
}
