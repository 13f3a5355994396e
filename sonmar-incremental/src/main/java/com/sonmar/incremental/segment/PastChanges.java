package com.sonmar.incremental.segment;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Batches;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.LogRange;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Reads an append-only table's changes from the log itself, so they may precede the snapshot at which its tails start. */
record PastChanges(StoreSource source, LogReader log) {
    private static final int MAX_CONCURRENT_SHARD_COUNT = 4;

    /** This many decoded rows of each shard are on the heap at once. */
    private static final int MAX_BUFFERED_ROW_COUNT = SegmentWriter.MAX_ROW_COUNT / 8;

    /** The rows of one shard from the previous part's end up to {@code endPosition}. */
    private record Part(int shard, long endPosition, List<Segment> segments) {}

    /** Returns a chain of sets that covers {@code window}. Throws SQLSTATE 72000 if the log has been trimmed beyond its start. */
    List<ChangeSet> readSets(LogWindow window, List<Integer> columns) {
        List<List<Part>> partsByShard = TaskGroup.mapConcurrently(
                window.start().listRanges(window.end(), source.getShards()),
                MAX_CONCURRENT_SHARD_COUNT,
                range -> readShard(range, columns));
        List<ChangeSet> sets = new ArrayList<>();
        Positions start = window.start();
        for (Part part : Iterables.concat(partsByShard)) {
            long[] ends = start.values().clone();
            ends[part.shard] = part.endPosition;
            sets.add(ChangeSet.create(
                    new LogWindow(start, new Positions(ends)), columns, part.segments, TimeRanges.NONE));
            start = new Positions(ends);
        }
        if (!start.equals(window.end())) {
            sets.add(ChangeSet.create(new LogWindow(start, window.end()), columns, List.of(), TimeRanges.NONE));
        }
        return sets;
    }

    private List<Part> readShard(LogRange range, List<Integer> columns) {
        TableDefinition table = source.getTable();
        TableLogReader reader = new TableLogReader(log, table.id(), range.shard());
        List<Part> parts = new ArrayList<>();
        for (long position = range.start(); position < range.end(); ) {
            SignedRows rows = SignedRows.createEmpty();
            AtomicLong excessBytes = new AtomicLong();
            position = reader.readRange(position, range.end(), MAX_BUFFERED_ROW_COUNT, reply -> {
                for (DataEntry entry : reply.entries()) {
                    if (entry.position() < range.end()) {
                        Batch changes = RowChanges.decode(table, entry).rows().selectColumns(columns);
                        changes.columns()
                                .forEach(column ->
                                        source.checkExcessBytes(excessBytes.addAndGet(MAX_CONCURRENT_SHARD_COUNT
                                                * ExcessBytes.computeExcess(
                                                        column.getFlatSizeInBytes(), column.size()))));
                        Batch origins = Batch.of(
                                VectorBuilder.repeat(Value.ofBigint(range.shard()), changes.rowCount()),
                                VectorBuilder.repeat(Value.ofBigint(entry.position()), changes.rowCount()));
                        Batches.splitRows(Batches.appendColumns(changes, origins))
                                .forEach(batch -> rows.added().add(EncodedBatch.of(batch)));
                    }
                }
            });
            parts.add(new Part(
                    range.shard(),
                    Math.min(position, range.end()),
                    ChangeSet.writeSegments(
                            rows,
                            source.createWriter(ChangeSet.appendLogColumns(columns)),
                            source.getContext().scheduler())));
        }
        return parts;
    }
}
