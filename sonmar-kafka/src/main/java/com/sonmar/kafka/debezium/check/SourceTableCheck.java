package com.sonmar.kafka.debezium.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.TypeKind;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds, in PostgreSQL's catalog, what the events of a table would omit. */
record SourceTableCheck(Connection connection, ConnectorConfig connector, String tableName, String topic) {
    private static final String TABLE_QUERY = """
            SELECT c.oid::bigint AS id, n.nspname AS schema_name,
              c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) AS has_children,
              EXISTS (SELECT FROM pg_partition_tree(c.oid) JOIN pg_foreign_table ON ftrelid = relid) AS has_foreign_partition,
              EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p' AND condeferrable) AS is_deferrable,
              bool_and(leaf.relreplident = 'f') AS has_full_identity,
              bool_and(leaf.relreplident IN ('f', 'd')) AS logs_primary_key,
              bool_or(leaf.reltoastrelid <> 0) AS has_toast, bool_or(leaf.relpersistence <> 'p') AS is_unlogged
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
              LEFT JOIN pg_class leaf ON leaf.relkind = 'r' AND leaf.oid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid))
            WHERE n.nspname || '.' || c.relname = ? AND c.relkind IN ('r', 'p') GROUP BY c.oid, n.nspname""";

    /** A domain has the base type's {@code typelem} only in that type's row. */
    private static final String COLUMN_QUERY = """
            SELECT a.attname AS name, format_type(a.atttypid, a.atttypmod) AS type, a.attgenerated <> '' AS is_generated,
              a.attstorage <> 'p' AS is_toastable, greatest(a.attndims, t.typndims) AS dimension_count, element.typname AS element_type,
              t.typcategory = 'T' AS is_interval, coalesce(base.typname, t.typname) AS base_type,
              EXISTS (SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND contype = 'p' AND a.attnum = ANY (conkey)) AS is_key
            FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid LEFT JOIN pg_type base ON base.oid = t.typbasetype
              LEFT JOIN pg_type element ON t.typcategory = 'A' AND element.oid = coalesce(base.typelem, t.typelem)
            WHERE a.attrelid = ?::bigint::oid AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum""";

    /** Row filters and column lists exist from PostgreSQL 15, hence {@code to_jsonb}. */
    private static final String PUBLICATION_QUERY = """
            SELECT p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate AND to_jsonb(t) ->> 'rowfilter' IS NULL
              AND NOT EXISTS (SELECT FROM pg_publication_rel r WHERE r.prpubid = p.oid AND r.prrelid = ?::bigint::oid AND to_jsonb(r) ->> 'prattrs' IS NOT NULL)
            FROM pg_publication p JOIN pg_publication_tables t USING (pubname)
            WHERE p.pubname = ? AND t.schemaname || '.' || t.tablename = ?""";

    /** One statement, so that its rows are of one state of the catalog. */
    private static final String IDENTITY_QUERY = """
            SELECT c.oid::bigint AS id, c.relfilenode::bigint AS file_node, a.attnum, a.attname, format_type(a.atttypid, a.atttypmod) AS type,
              a.xmin::text::bigint AS version, i.xmin::text::bigint AS attach_version,
              txid_snapshot_xmin(txid_current_snapshot()) AS oldest_transaction_id,
              EXISTS (SELECT FROM pg_attribute m WHERE m.attname = a.attname AND m.atthasmissing
                AND m.attrelid IN (SELECT c.oid UNION SELECT relid FROM pg_partition_tree(c.oid))) AS has_missing_value
            FROM pg_class root JOIN pg_namespace n ON n.oid = root.relnamespace
              JOIN pg_class c ON c.oid IN (SELECT root.oid UNION SELECT relid FROM pg_partition_tree(root.oid))
              LEFT JOIN pg_inherits i ON i.inhrelid = c.oid AND c.oid <> root.oid
              LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND c.oid = root.oid AND a.attnum > 0 AND NOT a.attisdropped
            WHERE n.nspname || '.' || root.relname = ? ORDER BY a.attnum""";

    /**
     * For each column, what the text of its stored values depends on: the labels of each enum and the attributes of each composite type
     * within its type. {@code pg_depend} leads from an array, domain or range to the type of its values.
     */
    private static final String TYPE_QUERY = """
            WITH RECURSIVE used (attnum, type_id) AS (
              SELECT a.attnum, a.atttypid FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
              WHERE n.nspname || '.' || c.relname = ? AND a.attnum > 0 AND NOT a.attisdropped
              UNION SELECT used.attnum, part.type_id FROM used JOIN pg_type t ON t.oid = used.type_id, LATERAL (
                SELECT refobjid FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = t.oid AND refclassid = classid
                UNION SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped) AS part (type_id))
            SELECT attnum, e.oid || ':' || e.enumlabel FROM used JOIN pg_enum e ON e.enumtypid = type_id
            UNION SELECT used.attnum, t.oid || ':' || ARRAY(
                SELECT attnum FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY 1)::text
              FROM used JOIN pg_type t ON t.oid = type_id AND t.typrelid <> 0""";

    /** A publication that has lacked the table or an operation for some time has another catalog row afterwards. */
    private static final String PUBLICATION_VERSION_QUERY = """
            SELECT concat_ws(':', p.oid, p.xmin, (SELECT r.oid FROM pg_publication_rel r JOIN pg_class c ON c.oid = r.prrelid
              JOIN pg_namespace n ON n.oid = c.relnamespace WHERE r.prpubid = p.oid AND n.nspname || '.' || c.relname = ?))
            FROM pg_publication p WHERE p.pubname = ?""";

    /** Debezium omits an array of these, or sends NULL for it. */
    private static final Set<String> UNSENT_ELEMENT_TYPES =
            Set.of("bit", "interval", "money", "name", "point", "refcursor", "varbit", "xml");

    /** Returns what must change so that the events have the key and the values of {@code target}. */
    List<String> listProblems(TableDefinition target) throws SQLException {
        String databaseName = connection.getCatalog();
        if (!connector.findDatabaseName().orElse(databaseName).equals(databaseName)) {
            return List.of("set option database_url to the connector's database.dbname");
        }
        List<String> problems = new ArrayList<>();
        try (PreparedStatement query = prepareQuery(TABLE_QUERY, tableName);
                ResultSet table = query.executeQuery()) {
            if (!table.next()) {
                return List.of("set option source_table, because the database has no table " + tableName);
            }
            problems.addAll(connector.listCaptureProblems(table.getString("schema_name"), tableName, topic));
            if (table.getBoolean("has_children")) {
                problems.add("run NO INHERIT on the children of " + tableName + ", whose rows only its snapshot has");
            }
            if (table.getBoolean("has_foreign_partition")) {
                problems.add("detach the foreign partitions of " + tableName + ", whose changes have no events");
            }
            if (table.getBoolean("is_deferrable")) {
                problems.add("make the primary key of " + tableName + " NOT DEFERRABLE");
            }
            if (table.getBoolean("is_unlogged")) {
                problems.add("run SET LOGGED on " + tableName + " and on any partitions of it");
            }
            boolean hasToastableColumn = checkColumns(table.getLong("id"), target, problems);
            if (!table.getBoolean("logs_primary_key")
                    || (hasToastableColumn
                            && table.getBoolean("has_toast")
                            && !table.getBoolean("has_full_identity"))) {
                problems.add("set REPLICA IDENTITY FULL on " + tableName + " and on any partitions of it");
            }
            checkPublication(table.getLong("id"), problems);
        }
        return problems;
    }

    TableIdentity readIdentity() throws SQLException {
        Map<Long, Long> fileNodes = new HashMap<>();
        Map<Long, Long> attachVersions = new HashMap<>();
        long oldestTransactionId = 0;
        SetMultimap<Integer, Integer> typeHashes = readTypeHashes();
        List<TableIdentity.SourceColumn> columns = new ArrayList<>();
        try (PreparedStatement query = prepareQuery(IDENTITY_QUERY, tableName);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                fileNodes.put(rows.getLong("id"), rows.getLong("file_node"));
                if (rows.getObject("attach_version") instanceof Long attachVersion) {
                    attachVersions.put(rows.getLong("id"), attachVersion);
                }
                oldestTransactionId = rows.getLong("oldest_transaction_id");
                if (rows.getString("attname") instanceof String name) {
                    columns.add(new TableIdentity.SourceColumn(
                            rows.getInt("attnum"),
                            name,
                            rows.getString("type"),
                            rows.getLong("version"),
                            rows.getBoolean("has_missing_value"),
                            false,
                            Set.copyOf(typeHashes.get(rows.getInt("attnum")))));
                }
            }
        }
        return new TableIdentity(
                fileNodes, columns, attachVersions, oldestTransactionId, readPublicationVersion(), Map.of(), false);
    }

    private SetMultimap<Integer, Integer> readTypeHashes() throws SQLException {
        SetMultimap<Integer, Integer> hashesByColumn = HashMultimap.create();
        try (PreparedStatement query = prepareQuery(TYPE_QUERY, tableName);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                hashesByColumn.put(
                        rows.getInt(1),
                        Hashing.murmur3_32_fixed()
                                .hashUnencodedChars(rows.getString(2))
                                .asInt());
            }
        }
        return hashesByColumn;
    }

    private @Nullable String readPublicationVersion() throws SQLException {
        try (PreparedStatement query =
                        prepareQuery(PUBLICATION_VERSION_QUERY, tableName, connector.getPublicationName());
                ResultSet row = query.executeQuery()) {
            return row.next() ? row.getString(1) : null;
        }
    }

    /** Returns whether an update can omit a column of {@code target} because it is large and unchanged. */
    private boolean checkColumns(long tableId, TableDefinition target, List<String> problems) throws SQLException {
        DebeziumEvents events = new DebeziumEvents(target);
        List<String> keyNames = new ArrayList<>();
        boolean hasToastableColumn = false;
        try (PreparedStatement query = prepareQuery(COLUMN_QUERY, tableId);
                ResultSet columns = query.executeQuery()) {
            while (columns.next()) {
                String name = columns.getString("name");
                if (columns.getBoolean("is_key")) {
                    keyNames.add(name);
                }
                if (events.findColumn(name) instanceof Column column) {
                    hasToastableColumn |= columns.getBoolean("is_toastable");
                    if (columns.getBoolean("is_key")
                            && !isComparableKey(
                                    columns.getString("base_type"),
                                    column.type().kind())) {
                        problems.add(
                                "give key column \"%s\" the type %s, or set checked = false, because its values cannot be looked up"
                                        .formatted(column.name(), columns.getString("type")));
                    }
                    findOmissionReason(columns)
                            .ifPresent(reason -> problems.add("drop column \"%s\" from table \"%s\", because %s"
                                    .formatted(column.name(), target.name(), reason)));
                }
            }
        }
        if (!events.isPrimaryKey(keyNames)) {
            problems.add("give table \"%s\" the primary key of %s, which is %s"
                    .formatted(target.name(), tableName, keyNames));
        }
        return hasToastableColumn;
    }

    /** Returns whether {@link SourceKeyProbe} can convert a key of the copy to {@code sourceType}. */
    private static boolean isComparableKey(String sourceType, TypeKind kind) {
        return switch (sourceType) {
            case "bit", "varbit" -> false;
            case "bytea" -> kind == TypeKind.BYTEA;
            case "time" -> kind == TypeKind.TIME;
            default -> true;
        };
    }

    private Optional<String> findOmissionReason(ResultSet column) throws SQLException {
        if (column.getBoolean("is_generated")) {
            return Optional.of("PostgreSQL does not stream a generated column");
        }
        if (column.getInt("dimension_count") > 1) {
            return Optional.of("Debezium cannot send a multidimensional array");
        }
        if (column.getString("element_type") instanceof String element && UNSENT_ELEMENT_TYPES.contains(element)) {
            return Optional.of("Debezium cannot send its type " + column.getString("type"));
        }
        if (column.getBoolean("is_interval") && connector.approximatesIntervals()) {
            return Optional.of("the connector approximates it without interval.handling.mode=string");
        }
        return connector
                .findLossySetting(tableName + "." + column.getString("name"))
                .map(setting -> "the connector's " + setting + " omits or changes it");
    }

    private void checkPublication(long tableId, List<String> problems) throws SQLException {
        try (PreparedStatement query =
                        prepareQuery(PUBLICATION_QUERY, tableId, connector.getPublicationName(), tableName);
                ResultSet publication = query.executeQuery()) {
            if (!publication.next() || !publication.getBoolean(1)) {
                problems.add("let publication %s publish all operations, rows and columns of %s"
                        .formatted(connector.getPublicationName(), tableName));
            }
        }
    }

    private PreparedStatement prepareQuery(String sql, Object... parameters) throws SQLException {
        PreparedStatement query = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            query.setObject(index + 1, parameters[index]);
        }
        return query;
    }
}
