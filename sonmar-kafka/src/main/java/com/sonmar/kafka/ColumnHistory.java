package com.sonmar.kafka;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.Set;

/**
 * The IDs of the columns that consecutive Debezium events have had. PostgreSQL does not stream a generated column, but a snapshot reads it.
 *
 * @param expectedIds the {@code snapshotIds} at the time of the last streamed event
 */
public record ColumnHistory(Set<Integer> snapshotIds, Set<Integer> streamedIds, Set<Integer> expectedIds) {
    static final ColumnHistory EMPTY = new ColumnHistory(Set.of(), Set.of(), Set.of());

    static ColumnHistory ofEvent(boolean isSnapshot, Set<Integer> columnIds) {
        return isSnapshot
                ? new ColumnHistory(columnIds, Set.of(), Set.of())
                : new ColumnHistory(Set.of(), columnIds, Set.of());
    }

    ColumnHistory appendHistory(ColumnHistory next) {
        return new ColumnHistory(
                mergeIds(snapshotIds, next.snapshotIds),
                mergeIds(streamedIds, next.streamedIds),
                next.streamedIds.isEmpty() ? expectedIds : mergeIds(snapshotIds, next.expectedIds));
    }

    /** Returns the names of the columns that a snapshot had, that a later event lacked, and that were never streamed. */
    List<String> listOmittedColumns(TableDefinition table) {
        return table.columns().stream()
                .filter(column -> expectedIds.contains(column.id()) && !streamedIds.contains(column.id()))
                .map(Column::name)
                .toList();
    }

    private static Set<Integer> mergeIds(Set<Integer> left, Set<Integer> right) {
        return ImmutableSortedSet.copyOf(Sets.union(left, right));
    }
}
