package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.TaggedBatch;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the slices in which the edges of windows lie, sorted by time and shared by a table's cubes. A block has the
 * columns that were read from its predecessor; a cube that needs others adds a wider block. Thread-safe.
 */
final class RowBlocks {
    /** Only this many batches are decoded and sorted together. */
    private static final int BATCHES_PER_RUN = 32;

    private static final int MAX_SCAN_COUNT = 6;
    private static final int MAX_SCANNED_EDGE_COUNT = 8;

    private final TableDefinition table;
    private final Cache<Slice, AtomicInteger> edgeCounts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofSeconds(2))
            .build();
    private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT, true);
    private final ConcurrentMap<Slice, List<Block>> blocks = new ConcurrentHashMap<>();

    RowBlocks(TableDefinition table) {
        this.table = table;
    }

    /** Returns a block of {@code slice} that has {@code columns}, and starts to load one if there is none. */
    SliceNode<List<TimeRows>> obtainBlock(Slice slice, List<Integer> columns, ReadContext context) {
        Block block = obtainVariant(slice, columns, context);
        if (!block.usedColumns.containsAll(columns)) {
            block.usedColumns.addAll(columns);
        }
        return block.node;
    }

    /** Returns whether an edge of a past window is read from a block, which costs about as much as scanning many such edges. */
    boolean admitEdge(Slice edge, List<Integer> columns) {
        Slice slice = Slice.enclose(edge.start(), SliceLevels.HEAD_LENGTH);
        return findVariant(blocks.getOrDefault(slice, List.of()), columns) != null
                || edgeCounts.get(slice, _ -> new AtomicInteger()).incrementAndGet() > MAX_SCANNED_EDGE_COUNT;
    }

    /** Loads a block ahead of its use, with the index of {@code lookup}. */
    SliceNode<List<TimeRows>> prepareBlock(
            Slice slice, List<Integer> columns, @Nullable Lookup lookup, ReadContext context) {
        Block block = obtainVariant(slice, columns, context);
        if (lookup != null && block.indexedColumns.add(lookup.column())) {
            block.node.whenLoaded(base -> base.forEach(rows -> rows.prepareIndex(lookup.column())));
        }
        return block.node;
    }

    List<SliceNode<List<TimeRows>>> listNodes() {
        return blocks.values().stream()
                .flatMap(List::stream)
                .map(block -> block.node)
                .toList();
    }

    void removeNode(SliceNode<List<TimeRows>> node) {
        blocks.computeIfPresent(node.getSlice(), (_, variants) -> {
            List<Block> remaining =
                    variants.stream().filter(block -> block.node != node).toList();
            return remaining.isEmpty() ? null : remaining;
        });
    }

    private Block obtainVariant(Slice slice, List<Integer> columns, ReadContext context) {
        Block block = findVariant(blocks.getOrDefault(slice, List.of()), columns);
        return block != null ? block : addVariant(slice, columns, context);
    }

    private synchronized Block addVariant(Slice slice, List<Integer> columns, ReadContext context) {
        List<Block> variants = blocks.getOrDefault(slice, List.of());
        Block block = findVariant(variants, columns);
        if (block == null) {
            Set<Integer> allColumns = new TreeSet<>(columns);
            allColumns.add(Slice.findTimeColumn(table).orElseThrow());
            if (!variants.isEmpty()) {
                // Cubes are still arriving, so take every column that they use elsewhere, instead of scanning for each.
                blocks.values().forEach(others -> others.forEach(other -> allColumns.addAll(other.columns)));
            }
            for (int step = 1; step <= 2; step++) {
                blocks.getOrDefault(slice.shift(-step * slice.getLength()), List.of())
                        .forEach(previous -> allColumns.addAll(previous.usedColumns));
            }
            block = new Block(slice, List.copyOf(allColumns), context);
            blocks.merge(
                    slice,
                    List.of(block),
                    (older, newer) ->
                            Stream.concat(older.stream(), newer.stream()).toList());
        }
        return block;
    }

    private static @Nullable Block findVariant(List<Block> variants, List<Integer> columns) {
        for (Block block : variants) {
            if (block.columns.containsAll(columns) && !block.node.hasFailed()) {
                return block;
            }
        }
        return null;
    }

    private final class Block {
        private final List<Integer> columns;
        private final Set<Integer> usedColumns = ConcurrentHashMap.newKeySet();
        private final Set<Integer> indexedColumns = ConcurrentHashMap.newKeySet();
        private final SliceNode<List<TimeRows>> node;

        Block(Slice slice, List<Integer> columns, ReadContext context) {
            this.columns = columns;
            node = new RowLayers(table, columns, slice)
                    .loadNode(context.getScanVersion(), version -> scanRows(context.source(), slice, version));
        }

        private List<TimeRows> scanRows(TableSource source, Slice slice, Version version) {

            scanPermits.acquireUninterruptibly();
            try {
                return scanWithPermit(source, slice, version);
            } finally {
                scanPermits.release();
            }
        }

        private List<TimeRows> scanWithPermit(TableSource source, Slice slice, Version version) {
            List<TaggedBatch> batches =
                    source
                            .runFragment(SliceScans.createRowFragment(table, columns, slice), version.getPositions())
                            .stream()
                            .map(TaggedBatch::fromRow)
                            .sorted(Comparator.comparingLong(TaggedBatch::tag))
                            .toList();
            List<List<TaggedBatch>> groups = Lists.partition(batches, BATCHES_PER_RUN);
            TimeRows[] runs = new TimeRows[groups.size()];
            BackgroundSteps.runSteps(source, runs.length, index -> runs[index] = sortRows(groups.get(index)));
            return List.of(runs);
        }

        private TimeRows sortRows(List<TaggedBatch> batches) {
            Batch rows = Batch.concatenate(
                    columns.stream().map(table::getColumnType).toList(),
                    batches.stream().map(TaggedBatch::decodeRows).toList());
            return TimeRows.sortRows(
                            table,
                            rows.rowCount(),
                            column -> rows.getColumn(columns.indexOf(column)),
                            TimeRows.Sign.ADDED)
                    .detach(table, columns);
        }
    }
}
