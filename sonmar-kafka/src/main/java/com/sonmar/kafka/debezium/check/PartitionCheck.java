package com.sonmar.kafka.debezium.check;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the rows that a partitioned table has gained by {@code ATTACH PARTITION} or lost by the {@code TRUNCATE} of a partition. Neither
 * has an event, so a new or rewritten partition is a problem unless the database proves otherwise.
 */
record PartitionCheck(Connection connection, String tableName) {
    /** ATTACH updates the catalog row of each column, whereas CREATE writes them in one command with those of the system columns. */
    private static final String ATTACHED_ROWS_QUERY = """
            SELECT c.oid::regclass::text FROM pg_class c WHERE c.oid = ?::bigint::oid
              AND NOT EXISTS (SELECT FROM pg_attribute a JOIN pg_attribute s ON s.attrelid = a.attrelid AND s.attname = 'ctid'
                WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.xmin = s.xmin AND a.cmin = s.cmin)
              AND EXISTS (SELECT FROM pg_partition_tree(c.oid) WHERE pg_relation_size(relid) > 0)""";

    private static final String PARTITION_QUERY = """
            SELECT c.oid::regclass::text AS name, pg_partition_root(c.oid)::regclass::text AS root_name,
              coalesce(pg_get_partition_constraintdef(c.oid), 'true') AS condition, pg_relation_size(c.oid) = 0 AS is_empty
            FROM pg_class c WHERE c.oid = ?::bigint::oid""";

    private enum OldRows {
        PRESENT,
        ABSENT,
        UNREADABLE
    }

    private record RewrittenPartition(String name, OldRows oldRows) {}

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
        return findTruncatedPartition(previous, current);
    }

    /** If the whole table has lost its rows, that has an event, or the lookup of the copy's oldest keys finds it. */
    private Optional<String> findTruncatedPartition(TableIdentity previous, TableIdentity current) throws SQLException {
        Map<Long, Long> leaves = Maps.filterValues(previous.fileNodesByRelation(), fileNode -> fileNode != 0);
        if (leaves.size() < 2) {
            return Optional.empty();
        }
        List<RewrittenPartition> rewritten = new ArrayList<>();
        for (Map.Entry<Long, Long> leaf : leaves.entrySet()) {
            if (!leaf.getValue().equals(current.fileNodesByRelation().get(leaf.getKey()))) {
                rewritten.add(inspectPartition(leaf.getKey(), previous.oldestTransactionId()));
            }
        }
        // ALTER TABLE gives each row a new xmin, so the rows that it has kept look like new ones.
        boolean hasLostAllRows = rewritten.size() == leaves.size()
                && rewritten.stream().allMatch(partition -> partition.oldRows == OldRows.ABSENT)
                && current.columns().equals(previous.columns());
        return rewritten.stream()
                .filter(partition -> !hasLostAllRows && partition.oldRows != OldRows.PRESENT)
                .findFirst()
                .map(partition -> "partition %s was truncated, or rewritten and has no readable row from before"
                        .formatted(partition.name));
    }

    /** VACUUM FULL and CLUSTER keep the xmin of a row, and no row from before {@code transactionId} survives a later TRUNCATE. */
    private RewrittenPartition inspectPartition(long relation, long transactionId) throws SQLException {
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
                return new RewrittenPartition(
                        partition.getString("name"),
                        partition.getBoolean("is_empty") ? OldRows.ABSENT : findOldRows(sql));
            }
        }
    }

    private OldRows findOldRows(String sql) {
        try (Statement statement = connection.createStatement()) {
            // With row_security off, a policy that would hide rows is an error.
            statement.execute("SET row_security = off");
            try (ResultSet row = statement.executeQuery(sql)) {
                return row.next() ? OldRows.PRESENT : OldRows.ABSENT;
            }
        } catch (SQLException _) {
            return OldRows.UNREADABLE;
        }
    }
}
