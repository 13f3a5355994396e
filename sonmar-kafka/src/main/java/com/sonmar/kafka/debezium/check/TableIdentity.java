package com.sonmar.kafka.debezium.check;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What the last check saw of a source table. DDL changes rows without an event, and only a comparison of two identities shows that.
 *
 * @param fileNodesByRelation the {@code relfilenode} of the table and of each partition, by OID
 * @param columns all of the table's
 * @param attachVersionsByPartition the transaction that made each partition a part of the table, by OID
 * @param oldestTransactionId every earlier transaction had ended
 */
public record TableIdentity(
        Map<Long, Long> fileNodesByRelation,
        List<SourceColumn> columns,
        Map<Long, Long> attachVersionsByPartition,
        long oldestTransactionId) {
    /**
     * @param number its {@code attnum}
     * @param version the transaction that last changed its definition
     * @param hasMissingValue whether rows from before its creation take a value from the catalog
     * @param isBackfilled whether it was added since the first check, with values for the existing rows
     */
    public record SourceColumn(
            int number, String name, String type, long version, boolean hasMissingValue, boolean isBackfilled) {}

    /** Returns whether the table has, or can get, partitions. Such a table has no file node. */
    public boolean hasPartitioning() {
        return fileNodesByRelation.containsValue(0L);
    }

    /** Returns this identity with the backfilled columns that {@code previous} has or lacks. */
    TableIdentity inheritBackfills(TableIdentity previous) {
        return new TableIdentity(
                fileNodesByRelation,
                columns.stream()
                        .map(column -> new SourceColumn(
                                column.number(),
                                column.name(),
                                column.type(),
                                column.version(),
                                column.hasMissingValue(),
                                previous.findColumn(old -> old.number() == column.number())
                                        .map(SourceColumn::isBackfilled)
                                        .orElse(column.hasMissingValue() || isRewrittenSince(previous))))
                        .toList(),
                attachVersionsByPartition,
                oldestTransactionId);
    }

    /** Describes what has changed rows since {@code previous}, in the columns whose names {@code isCopied} accepts. */
    Optional<String> findRowChange(TableIdentity previous, Predicate<String> isCopied) {
        if (!fileNodesByRelation.keySet().containsAll(previous.fileNodesByRelation.keySet())
                || !attachVersionsByPartition.entrySet().containsAll(previous.attachVersionsByPartition.entrySet())) {
            return Optional.of("the source table was replaced, or a partition of it was removed");
        }
        return columns.stream()
                .filter(column ->
                        isCopied.test(column.name()) && (column.isBackfilled() || hasOtherValues(column, previous)))
                .findFirst()
                .map(column -> "source column \"%s\" was replaced, rewritten, or added with a default"
                        .formatted(column.name()));
    }

    /** VACUUM FULL rewrites the table too. It changes only the definitions of columns with a missing value, and keeps their types. */
    private boolean hasOtherValues(SourceColumn column, TableIdentity previous) {
        return previous.findColumn(old -> old.name().equals(column.name()))
                .filter(old -> old.number() != column.number()
                        || (isRewrittenSince(previous)
                                && old.version() != column.version()
                                && !(old.hasMissingValue() && old.type().equals(column.type()))))
                .isPresent();
    }

    private boolean isRewrittenSince(TableIdentity previous) {
        return !fileNodesByRelation.entrySet().containsAll(previous.fileNodesByRelation.entrySet());
    }

    private Optional<SourceColumn> findColumn(Predicate<SourceColumn> filter) {
        return columns.stream().filter(filter).findAny();
    }
}
