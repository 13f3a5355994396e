package com.sonmar.kafka.debezium.check;

import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the rows that a table has gained or lost without an event: by {@code ATTACH PARTITION}, the {@code TRUNCATE} of a partition, or
 * while it was unlogged. A new or rewritten relation is a problem unless the database proves otherwise.
 */
record PartitionCheck(Connection connection, String tableName) {
    /** ATTACH updates the catalog row of each column, whereas CREATE writes them in one command with those of the system columns. */
    private static final String ATTACHED_ROWS_QUERY = """
            SELECT c.oid::regclass::text FROM pg_class c WHERE c.oid = ?::bigint::oid
              AND NOT EXISTS (SELECT FROM pg_attribute a JOIN pg_attribute s ON s.attrelid = a.attrelid AND s.attname = 'ctid'
                WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.xmin = s.xmin AND a.cmin = s.cmin)
              AND EXISTS (SELECT FROM pg_partition_tree(c.oid) WHERE pg_relation_size(relid) > 0)""";

    private static final String PARTITION_QUERY = """
            SELECT c.oid::regclass::text AS name, coalesce(pg_partition_root(c.oid)::oid, c.oid)::regclass::text AS root_name,
              coalesce(pg_get_partition_constraintdef(c.oid), 'true') AS condition
            FROM pg_class c WHERE c.oid = ?::bigint::oid""";

    /** Describes what may have changed rows between two identities of the table. */
    Optional<String> findRowChange(TableIdentity previous, TableIdentity current) throws SQLException {
        for (long relation : Sets.difference(
                current.fileNodesByRelation().keySet(),
                previous.fileNodesByRelation().keySet())) {
            try (PreparedStatement query = connection.prepareStatement(ATTACHED_ROWS_QUERY)) {
                query.setLong(1, relation);
                try (ResultSet attached = query.executeQuery()) {
                    if (attached.next()) {
                        return Optional.of(
                                "partition %s was attached, and may have had rows".formatted(attached.getString(1)));
                    }
                }
            }
        }
        for (Map.Entry<Long, Long> relation : current.fileNodesByRelation().entrySet()) {
            // A partitioned table has no file node, and that of a new relation is its OID.
            long previousFileNode = previous.fileNodesByRelation().getOrDefault(relation.getKey(), relation.getKey());
            if (relation.getValue() != 0
                    && relation.getValue() != previousFileNode
                    && findRelationWithoutOldRows(relation.getKey(), previous.oldestTransactionId())
                                    .orElse(null)
                            instanceof String name) {
                return Optional.of(
                        "%s was truncated, or rewritten and has no readable row from before".formatted(name));
            }
        }
        return Optional.empty();
    }

    /** VACUUM FULL and CLUSTER keep the xmin of a row. No row from before {@code transactionId} survives a later TRUNCATE or SET LOGGED. */
    private Optional<String> findRelationWithoutOldRows(long relation, long transactionId) throws SQLException {
        try (PreparedStatement query = connection.prepareStatement(PARTITION_QUERY)) {
            query.setLong(1, relation);
            try (ResultSet partition = query.executeQuery()) {
                if (!partition.next()) {
                    throw new SQLException("a partition of " + tableName + " was dropped during the check");
                }
                String sql = "SELECT FROM %s WHERE (%s) AND age(xmin) > age('%d'::xid) LIMIT 1"
                        .formatted(
                                partition.getString("root_name"),
                                partition.getString("condition"),
                                transactionId % (1L << Integer.SIZE));
                return hasReadableRow(sql) ? Optional.empty() : Optional.of(partition.getString("name"));
            }
        }
    }

    /** A missing privilege or a timeout proves nothing. */
    private boolean hasReadableRow(String sql) {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(sql)) {
            return row.next();
        } catch (SQLException _) {
            return false;
        }
    }
}
