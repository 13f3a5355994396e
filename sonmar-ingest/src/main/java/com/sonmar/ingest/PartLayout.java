package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How an attempt divided its rows into parts. Chunks end elsewhere after ALTER TABLE, and a retry must then divide its
 * rows as the first attempt did, because the shards deduplicate whole parts.
 *
 * @param shards the shard of each part
 * @param rowCounts the row count of each part
 * @param routingHash covers the number of rows and, if the table has a bucket key, the bucket of each
 */
record PartLayout(List<Integer> shards, List<Integer> rowCounts, long routingHash) {
    static PartLayout of(List<Part> parts, long routingHash) {
        return new PartLayout(
                parts.stream().map(Part::shard).toList(),
                parts.stream().map(Part::getRowCount).toList(),
                routingHash);
    }

    /**
     * Replaces {@code parts}, whose rows have this layout's routing hash, by the same rows in this layout. It works in place,
     * so that a large write is not held twice.
     */
    void regroupParts(List<Part> parts, TableDefinition table, long routingSeed) {
        if (equals(of(parts, routingHash))) {
            return;
        }
        // Without a bucket key each chunk is one part, whose index selects the bucket.
        boolean isBucketed = !table.bucketKey().isEmpty();
        Map<Integer, Deque<Part>> queuesByShard = new HashMap<>();
        parts.forEach(part -> queuesByShard
                .computeIfAbsent(isBucketed ? part.shard() : 0, _ -> new ArrayDeque<>())
                .add(part));
        parts.clear();
        for (int index = 0; index < shards.size(); index++) {
            int shard = shards.get(index);
            RowChanges changes =
                    takeRows(requireNonNull(queuesByShard.get(isBucketed ? shard : 0)), rowCounts.get(index), table);
            if (!isBucketed) {
                Arrays.fill(changes.buckets(), Math.floorMod(routingSeed + index, table.bucketCount()));
            }
            parts.add(Part.Unencoded.create(table, shard, changes).encode());
        }
    }

    private static RowChanges takeRows(Deque<Part> queue, int rowCount, TableDefinition table) {
        List<RowChanges> taken = new ArrayList<>();
        for (int missingCount = rowCount; missingCount > 0; ) {
            Part part = queue.remove();
            RowChanges changes = part.getChanges();
            int count = Math.min(missingCount, changes.getRowCount());
            taken.add(sliceRows(changes, 0, count));
            if (count < changes.getRowCount()) {
                queue.addFirst(
                        Part.Unencoded.create(table, part.shard(), sliceRows(changes, count, changes.getRowCount())));
            }
            missingCount -= count;
        }
        return RowChanges.concatenate(table.getColumnTypes(), taken);
    }

    private static RowChanges sliceRows(RowChanges changes, int start, int end) {
        return changes.select(IntStream.range(start, end).toArray(), end - start);
    }
}
