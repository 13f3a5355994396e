package com.sonmar.tiering.importer;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.tiering.WriterPool;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks that no primary key occurs twice, in bounded memory. It sorts the keys' 64-bit hashes, one hash partition at a
 * time, and compares the keys themselves only where hashes are equal.
 */
final class DuplicateKeyCheck {
    /** A partition's hashes are held about three times while they are collected and sorted. */
    private static final int HEAP_BYTES_PER_KEY = 3 * Long.BYTES;

    private static final long MAX_PARTITION_KEY_COUNT = 1 << 29;
    private static final int HASHES_PER_COMPARISON_PASS = 1024;

    private final TableDefinition table;
    private final List<KeySource> sources;
    private final WriterPool pool;

    /**
     * Keys that can be read repeatedly.
     *
     * @param reader passes batches of the key's columns to a consumer, each with its first row number
     * @param rowDescriber names a row for an error message
     */
    record KeySource(long rowCount, Consumer<ObjLongConsumer<Batch>> reader, LongFunction<String> rowDescriber) {}

    DuplicateKeyCheck(TableDefinition table, List<KeySource> sources, WriterPool pool) {
        this.table = table;
        this.sources = sources;
        this.pool = pool;
    }

    /** Throws SQLSTATE 23505, naming the key and both of its rows, if there is a duplicate. */
    void checkKeys() {
        long partitionKeyCount =
                Math.min(MAX_PARTITION_KEY_COUNT, HeapLimit.IMPORTED_KEYS.getBytes() / HEAP_BYTES_PER_KEY);
        long partitionCount =
                Math.ceilDiv(sources.stream().mapToLong(KeySource::rowCount).sum(), partitionKeyCount);
        LongStream.range(0, partitionCount).forEach(partition -> {
            long[] hashes = Longs.concat(pool.runJobs(sources, source -> readHashes(source, partition, partitionCount))
                    .toArray(long[][]::new));
            Arrays.parallelSort(hashes);
            long[] repeatedHashes = IntStream.range(1, hashes.length)
                    .filter(i -> hashes[i] == hashes[i - 1])
                    .mapToLong(i -> hashes[i])
                    .toArray();
            Lists.partition(Longs.asList(repeatedHashes), HASHES_PER_COMPARISON_PASS)
                    .forEach(group -> compareKeys(Longs.toArray(group)));
        });
    }

    private static long[] readHashes(KeySource source, long partition, long partitionCount) {
        LongStream.Builder hashes = LongStream.builder();
        source.reader().accept((keys, firstRow) -> {
            for (long hash : VectorHashes.hashRows(keys.columns(), keys.rowCount())) {
                if (Math.unsignedMultiplyHigh(hash, partitionCount) == partition) {
                    hashes.add(hash);
                }
            }
        });
        return hashes.build().toArray();
    }

    private void compareKeys(long[] sortedHashes) {
        Map<List<Value>, String> rowsByKey = new HashMap<>();
        for (KeySource source : sources) {
            source.reader().accept((keys, firstRow) -> {
                long[] hashes = VectorHashes.hashRows(keys.columns(), keys.rowCount());
                for (int row = 0; row < hashes.length; row++) {
                    if (Arrays.binarySearch(sortedHashes, hashes[row]) >= 0) {
                        addKey(
                                rowsByKey,
                                getKey(keys, row),
                                source.rowDescriber().apply(firstRow + row));
                    }
                }
            });
        }
    }

    private List<Value> getKey(Batch keys, int row) {
        return IntStream.range(0, keys.columns().size())
                .mapToObj(index -> new Value(
                        table.getColumnType(table.primaryKey().get(index)),
                        keys.getColumn(index).getObject(row)))
                .toList();
    }

    private void addKey(Map<List<Value>, String> rowsByKey, List<Value> key, String row) {
        String earlierRow = rowsByKey.putIfAbsent(key, row);
        if (earlierRow != null) {
            TextFormat format = new TextFormat("UTC");
            throw SqlState.UNIQUE_VIOLATION.toException(
                    "%s: duplicate key (%s)=(%s), which is also in %s",
                    row,
                    table.primaryKey().stream()
                            .map(column -> table.columns().get(column).name())
                            .collect(Collectors.joining(", ")),
                    key.stream()
                            .map(value -> String.valueOf(format.format(value)))
                            .collect(Collectors.joining(", ")),
                    earlierRow);
        }
    }
}
