package com.sonmar.kafka.debezium.check;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Sets;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the last check saw of a source table. DDL changes rows without an event, and only a comparison of two identities shows that.
 *
 * @param fileNodesByRelation the {@code relfilenode} of the table and of each partition, by OID
 * @param columns all of the table's
 * @param attachVersionsByPartition the transaction that made each partition a part of the table, by OID
 * @param oldestTransactionId every earlier transaction had ended
 * @param publicationVersion identifies the catalog rows that publish the table; null if release 0.4.0 stored the identity
 * @param columnIdsByNumber the ID of the copy's column that has received each source column, even a dropped one, or {@link #IGNORED_ID}
 * @param isProvisional whether the source is from release 0.4.0, and has failed every check since the upgrade
 */
public record TableIdentity(
        Map<Long, Long> fileNodesByRelation,
        List<SourceColumn> columns,
        Map<Long, Long> attachVersionsByPartition,
        long oldestTransactionId,
        @Nullable String publicationVersion,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, Integer> columnIdsByNumber,
        boolean isProvisional) {
    private static final int IGNORED_ID = 0;

    /**
     * @param number its {@code attnum}
     * @param version the transaction that last changed its definition
     * @param hasMissingValue whether rows from before its creation take a value from the catalog
     * @param isBackfilled whether it was added since the first check, with values for the existing rows
     * @param typeHashes one for each enum label and each composite type that its values can have
     */
    public record SourceColumn(
            int number,
            String name,
            String type,
            long version,
            boolean hasMissingValue,
            boolean isBackfilled,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> typeHashes) {}

    /** Returns whether the table has, or can get, partitions. Such a table has no file node. */
    public boolean hasPartitioning() {
        return fileNodesByRelation.containsValue(0L);
    }

    /**
     * Returns the IDs of the columns of {@code table} that an event with {@code fields} must fill: the source column existed at the time of the
     * event, or has since given the event's row a default.
     *
     * @param isFirstEvent whether no earlier event tells a renamed field from a dropped one, so that it counts as renamed
     */
    public Set<Integer> findRequiredColumnIds(List<String> fields, TableDefinition table, boolean isFirstEvent) {
        Set<String> names = Set.copyOf(fields);
        Map<String, Integer> sentNumbersByName = columns.stream()
                .filter(column -> names.contains(column.name()))
                .collect(Collectors.toMap(SourceColumn::name, SourceColumn::number, Math::max));
        boolean mayHaveRenamedField = isFirstEvent && sentNumbersByName.size() < names.size();
        // PostgreSQL numbers columns in the order of their creation, and an event has its fields in that order.
        int lastFieldNumber = 0;
        for (String field : fields) {
            lastFieldNumber = Math.max(lastFieldNumber, sentNumbersByName.getOrDefault(field, lastFieldNumber + 1));
        }
        int maxExistingNumber = Math.max(names.size(), lastFieldNumber);
        Map<Integer, Integer> ids = addColumnIds(table, false).columnIdsByNumber;
        return columns.stream()
                .filter(column ->
                        mayHaveRenamedField || column.hasMissingValue() || column.number() <= maxExistingNumber)
                .map(column -> ids.getOrDefault(column.number(), IGNORED_ID))
                .collect(Collectors.toSet());
    }

    /** Returns whether release 0.4.0, which had fewer rules, was the last to accept the source. */
    boolean predatesCurrentRules() {
        return publicationVersion == null || isProvisional;
    }

    /** Returns this identity for a source that still {@link #predatesCurrentRules}. */
    TableIdentity markProvisional() {
        return new TableIdentity(
                fileNodesByRelation,
                columns,
                attachVersionsByPartition,
                oldestTransactionId,
                publicationVersion,
                columnIdsByNumber,
                true);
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
                                        .orElse(column.hasMissingValue() || isRewrittenSince(previous)),
                                column.typeHashes()))
                        .toList(),
                attachVersionsByPartition,
                oldestTransactionId,
                publicationVersion,
                previous.columnIdsByNumber,
                isProvisional);
    }

    /** Returns this identity with the columns of {@code table} that receive a source column for the first time. */
    TableIdentity addColumnIds(TableDefinition table, boolean ignoresUnknownFields) {
        Map<Integer, Integer> ids = matchColumnIds(table);
        if (ignoresUnknownFields) {
            columns.forEach(column -> ids.putIfAbsent(column.number(), IGNORED_ID));
        }
        ids.putAll(columnIdsByNumber);
        return new TableIdentity(
                fileNodesByRelation,
                columns,
                attachVersionsByPartition,
                oldestTransactionId,
                publicationVersion,
                ids,
                isProvisional);
    }

    /** Describes a column of {@code table} that has received a source column, but has the name of none now. */
    Optional<String> findUnmatchedColumn(TableDefinition table) {
        Set<Integer> unmatchedIds = Sets.difference(
                Set.copyOf(columnIdsByNumber.values()),
                Set.copyOf(matchColumnIds(table).values()));
        return table.columns().stream()
                .filter(column -> unmatchedIds.contains(column.id()))
                .findFirst()
                .map(column -> "the source table no longer has a column \"%s\"; drop or rename it in table \"%s\""
                        .formatted(column.name(), table.name()));
    }

    /** Describes what has changed rows since {@code previous}, in the columns that {@code table} copies. */
    Optional<String> findRowChange(TableIdentity previous, TableDefinition table) {
        if (!fileNodesByRelation.keySet().containsAll(previous.fileNodesByRelation.keySet())
                || !attachVersionsByPartition.entrySet().containsAll(previous.attachVersionsByPartition.entrySet())) {
            return Optional.of("the source table was replaced, or a partition of it was removed");
        }
        if (previous.publicationVersion != null && !previous.publicationVersion.equals(publicationVersion)) {
            return Optional.of("the publication was replaced or altered, and may have omitted changes meanwhile");
        }
        Map<Integer, Integer> columnIds = matchColumnIds(table);
        for (SourceColumn column : columns) {
            Integer id = columnIds.get(column.number());
            Integer previousId = previous.columnIdsByNumber.get(column.number());
            if (id == null && table.columns().stream().noneMatch(copy -> Objects.equals(previousId, copy.id()))) {
                continue;
            }
            if (column.isBackfilled() || hasOtherValues(column, previous, columnIds)) {
                return describeColumn(column, "was replaced, rewritten, or added with a default");
            }
            if (previous.findColumn(old -> old.number() == column.number()
                            && !column.typeHashes().containsAll(old.typeHashes()))
                    .isPresent()) {
                return describeColumn(
                        column, "has an enum label that was renamed, or a composite type that was altered");
            }
            if (id != null
                    && (previousId != null ? !id.equals(previousId) : previous.columnIdsByNumber.containsValue(id))) {
                return describeColumn(column, "is now copied to a column that has not received its earlier values");
            }
        }
        return Optional.empty();
    }

    private static Optional<String> describeColumn(SourceColumn column, String change) {
        return Optional.of("source column \"%s\" %s".formatted(column.name(), change));
    }

    /** Returns the ID of the column of {@code table} that has each source column's name, by number. */
    private Map<Integer, Integer> matchColumnIds(TableDefinition table) {
        DebeziumEvents events = new DebeziumEvents(table);
        Map<Integer, Integer> ids = new HashMap<>();
        for (SourceColumn column : columns) {
            if (events.findColumn(column.name()) instanceof Column copy) {
                ids.put(column.number(), copy.id());
            }
        }
        return ids;
    }

    /**
     * A column may take the name of one that was renamed in both tables. VACUUM FULL rewrites the table too. It changes only the definitions of
     * columns with a missing value, and keeps their types.
     */
    private boolean hasOtherValues(SourceColumn column, TableIdentity previous, Map<Integer, Integer> columnIds) {
        return previous.columns.stream()
                .anyMatch(old -> old.number() != column.number()
                        ? old.name().equals(column.name())
                                && !(columnIds.get(old.number()) instanceof Integer id
                                        && id.equals(previous.columnIdsByNumber.get(old.number())))
                        : isRewrittenSince(previous)
                                && old.version() != column.version()
                                && !(old.hasMissingValue() && old.type().equals(column.type())));
    }

    private boolean isRewrittenSince(TableIdentity previous) {
        return !fileNodesByRelation.entrySet().containsAll(previous.fileNodesByRelation.entrySet());
    }

    private Optional<SourceColumn> findColumn(Predicate<SourceColumn> filter) {
        return columns.stream().filter(filter).findAny();
    }
}
