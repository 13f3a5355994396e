package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table from some seconds after the clock on, of which there are usually none. They stand in for the open end of every
 * window, and give each cube its next slices without a scan. Thread-safe.
 */
final class FutureRows {
    /** The number of slices between the head and these rows. */
    static final int LEAD_SLICE_COUNT = 2;

    private static final int MAX_ROW_COUNT = 16_384;
    private static final long RETRY_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

    private final TableDefinition table;
    private final List<Integer> columns;
    private volatile @Nullable SliceNode<List<TimeRows>> node;
    private volatile long retryNanos = System.nanoTime();

    FutureRows(TableDefinition table) {
        this.table = table;
        columns = IntStream.range(0, table.columns().size()).boxed().toList();
    }

    /** Waits for the first scan. Returns null if there are too many rows. */
    @Nullable
    SliceNode<List<TimeRows>> awaitNode(ReadContext context) {
        SliceNode<List<TimeRows>> current = node;
        if (current == null && context.scanVersion() != null && System.nanoTime() - retryNanos >= 0) {
            current = loadNode(context);
        }
        return current == null || !current.awaitBase() ? null : node;
    }

    /** Moves the start on with {@code head}. Before that, {@code handover} receives the node and the times that it will lose. */
    void advanceTo(Slice head, Version version, BiConsumer<SliceNode<List<TimeRows>>, Slice> handover) {
        SliceNode<List<TimeRows>> current = node;
        if (current == null) {
            return;
        }
        Slice slice = createSlice(head);
        if (slice.start() > current.getSlice().start()) {
            if (current.findBase() != null) {
                handover.accept(current, new Slice(current.getSlice().start(), slice.start()));
            }
            current = current.narrowTo(slice, new RowLayers(table, columns, slice));
            node = current;
        }
        current.refresh(version);
        NodeContent content = new NodeContent(version, null);
        if (current.hasFailed()
                || (current.findBase() != null
                        && content.addBlockRange(current, current.getSlice())
                        && RowSelection.countRows(content.awaitRows()) >= MAX_ROW_COUNT)) {
            retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
            node = null;
        }
    }

    private synchronized SliceNode<List<TimeRows>> loadNode(ReadContext context) {
        SliceNode<List<TimeRows>> current = node;
        if (current == null) {
            Slice slice = createSlice(context.getHeadSlice());
            current = new RowLayers(table, columns, slice)
                    .loadNode(context.getScanVersion(), version -> scanRows(context.source(), slice, version));
            node = current;
        }
        return current;
    }

    private List<TimeRows> scanRows(TableSource source, Slice slice, Version version) {
        Batch rows = Batch.concatenate(
                table.getColumnTypes(),
                source.runFragment(
                        SliceScans.createLatestRowsFragment(table, slice, MAX_ROW_COUNT), version.getPositions()));
        if (rows.rowCount() >= MAX_ROW_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException("%s has at least %d rows", slice, MAX_ROW_COUNT);
        }
        return rows.rowCount() == 0
                ? List.of()
                : List.of(TimeRows.sortRows(table, rows.rowCount(), rows::getColumn, TimeRows.Sign.ADDED));
    }

    private static Slice createSlice(Slice head) {
        return new Slice(head.end() + LEAD_SLICE_COUNT * SliceLevels.HEAD_LENGTH, Slice.MAX_TIME);
    }
}
