package com.sonmar.incremental;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.incremental.feed.RecentLog;
import com.sonmar.incremental.feed.Version;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.union.LogRange;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All rows of a small table, such as a calendar or a list of stores, for the positions over which the log shows no change. */
final class SmallTableCopy {
    private final TableDefinition table;
    private final RecentLog log;
    private final List<Integer> columns;
    private volatile @Nullable Copy copy;

    /** The table is unchanged from {@code start} to {@code end}. */
    private record Copy(Batch rows, List<Long> start, List<Long> end) {}

    SmallTableCopy(TableDefinition table, RecentLog log) {
        this.table = table;
        this.log = log;
        columns = IntStream.range(-HiddenColumn.values().length, table.columns().size())
                .boxed()
                .toList();
    }

    /** Returns null if the cut is older than the copy, or the table has changed since the previous query. */
    @Nullable
    List<Batch> runFragment(Fragment fragment, TableSource source, List<Long> positions, MemoryBudget queryBudget) {
        Copy current = copy;
        if (current == null) {
            current = loadCopy(source, positions);
        }
        if (!Version.isAtOrBefore(current.start(), positions) || !extendCopy(current, positions)) {
            return null;
        }
        FragmentExecutor executor =
                new FragmentExecutor(fragment.stages(), fragment.output(), fragment.context(), queryBudget);
        executor.createSink()
                .accept(current.rows()
                        .selectColumns(fragment.columns().stream()
                                .map(columns::indexOf)
                                .toList()));
        return executor.finish();
    }

    /** Checks the entries that have been committed since the last query, so that the next one has few to check. */
    void followLog() {
        Copy current = copy;
        if (current != null) {
            extendCopy(current, log.getRecentPositions(current.end()));
        }
    }

    private synchronized Copy loadCopy(TableSource source, List<Long> positions) {
        Copy current = copy;
        if (current == null) {
            current = new Copy(readTable(source, positions), positions, positions);
            copy = current;
        }
        return current;
    }

    /** Extends the copy to {@code positions}, or drops it and returns false if the table has an entry before them. */
    private boolean extendCopy(Copy current, List<Long> positions) {
        if (Version.isAtOrBefore(positions, current.end())) {
            return true;
        }
        List<Long> end = IntStream.range(0, positions.size())
                .mapToObj(shard -> Math.max(positions.get(shard), current.end().get(shard)))
                .toList();
        boolean isUnchanged = IntStream.range(0, BucketRouter.getUsedShardCount(table, end.size()))
                .allMatch(shard -> log.readEntries(
                                table.id(), new LogRange(shard, current.end().get(shard), end.get(shard)))
                        .isEmpty());
        copy = isUnchanged ? new Copy(current.rows(), current.start(), end) : null;
        return isUnchanged;
    }

    private Batch readTable(TableSource source, List<Long> positions) {
        List<DataType> types = columns.stream().map(table::getColumnType).toList();
        FragmentOutput output = new FragmentOutput.Rows(ColumnMapping.createReferences(types, 0));
        return Batch.concatenate(
                types,
                source.runFragment(
                        new Fragment(
                                table, columns, ScanBounds.ALL, new EvaluationContext(0, "UTC", ""), List.of(), output),
                        positions));
    }
}
