package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.rows.Vectors;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The rows of single seconds near the edges of windows, sorted by time and shared by a table's cubes. Thread-safe. */
final class RowBlocks implements Layers<List<TimeRows>> {
    private static final long ESTIMATED_VALUE_BYTES = 10;

    private final TableDefinition table;
    private final List<Integer> columns;
    private final ConcurrentMap<Slice, SliceNode<List<TimeRows>>> blocks = new ConcurrentHashMap<>();

    /** @param columns those that the blocks hold, the time column among them */
    RowBlocks(TableDefinition table, List<Integer> columns) {
        this.table = table;
        this.columns = columns;
    }

    List<Integer> getColumns() {
        return columns;
    }

    Map<Slice, SliceNode<List<TimeRows>>> getNodes() {
        return blocks;
    }

    boolean containsTime(long time) {
        return blocks.containsKey(Slice.enclose(time, SliceLevels.SECOND));
    }

    /** Returns the block that contains {@code time}, and starts to load it if it is missing. */
    SliceNode<List<TimeRows>> obtainBlock(long time, ReadContext context) {
        Slice second = Slice.enclose(time, SliceLevels.SECOND);
        SliceNode<List<TimeRows>> block = blocks.get(second);
        return block != null && !block.hasFailed()
                ? block
                : blocks.compute(second, (_, existing) -> {
                    if (existing != null && !existing.hasFailed()) {
                        return existing;
                    }
                    Version version = context.getScanVersion();
                    return new SliceNode<>(
                            second,
                            this,
                            version,
                            CompletableFuture.supplyAsync(
                                    () -> scanBlock(context.source(), second, version), Thread::startVirtualThread));
                });
    }

    @Override
    public List<TimeRows> mergeLayers(List<List<TimeRows>> layers, List<RowSelection> changes) {
        List<RowSelection> selections = Stream.concat(
                        layers.stream().flatMap(List::stream).map(TimeRows::selectAll), changes.stream())
                .toList();
        return TimeRows.combine(table, selections).stream()
                .map(rows -> rows.detach(table, columns))
                .toList();
    }

    @Override
    public long getSizeInBytes(List<TimeRows> layer) {
        return ESTIMATED_VALUE_BYTES
                * (columns.size() + 1)
                * layer.stream().mapToLong(TimeRows::getRowCount).sum();
    }

    private List<TimeRows> scanBlock(TableSource source, Slice slice, Version version) {
        List<Batch> batches =
                source.runFragment(SliceScans.createRowFragment(table, columns, slice), version.getPositions());
        IntFunction<Vector> loader = column -> Vectors.concatenate(
                table.getColumnType(column),
                batches.stream()
                        .map(batch -> batch.getColumn(columns.indexOf(column)))
                        .toList());
        return List.of(TimeRows.sortRows(
                        table, batches.stream().mapToInt(Batch::rowCount).sum(), loader, TimeRows.Sign.ADDED)
                .detach(table, columns));
    }
}
