package com.sonmar.incremental.feed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns one shard's entries of one table into added and removed rows. Thread-safe. */
final class ShardFeed {
    private static final long HEAP_TO_PAYLOAD_RATIO = 2;

    private final TableDefinition table;
    private final int shard;
    private final RecentLog log;
    private final @Nullable KeyedMirror mirror;
    private final LongConsumer memoryAccount;
    private final SingleFlight reads = new SingleFlight();
    private EntryDelta lastEntry;
    private volatile long position;
    /** Stays set if applying an entry fails, because the mirror is then between two positions. */
    private boolean isApplying;

    /**
     * @param mirror for a keyed table, its rows at {@code position}
     * @param memoryAccount receives the size of each decoded entry
     */
    ShardFeed(
            TableDefinition table,
            int shard,
            long position,
            RecentLog log,
            @Nullable KeyedMirror mirror,
            LongConsumer memoryAccount) {
        this.memoryAccount = memoryAccount;
        this.table = table;
        this.shard = shard;
        this.position = position;
        this.log = log;
        this.mirror = mirror;
        lastEntry = new EntryDelta(position - 1, List.of(), null);
    }

    EntryDelta getLastEntry() {
        return lastEntry;
    }

    /** Brings the mirror to {@code endPosition}. Call it only before the feed has a version. */
    void skipTo(long endPosition) {
        if (mirror instanceof KeyedMirror rows) {
            log.readFromLog(table.id(), new LogRange(shard, position, endPosition), entry -> {
                RowChanges changes = RowChanges.decode(table, entry);
                rows.applyChanges(changes.rows(), changes::isDelete);
            });
        }
        position = endPosition;
    }

    void readUpTo(long endPosition) {
        while (position < endPosition) {
            reads.runOrAwait(() -> readEntries(log.getRecentPosition(shard, endPosition)));
        }
    }

    private void readEntries(long endPosition) {
        if (isApplying) {
            throw SqlState.SYSTEM_ERROR.toException("the feed of table %s failed in shard %d", table.name(), shard);
        }
        if (position < endPosition) {
            List<DataEntry> entries = log.readEntries(table.id(), new LogRange(shard, position, endPosition));
            isApplying = true;
            entries.forEach(this::applyEntry);
            isApplying = false;
            position = endPosition;
        }
    }

    private void applyEntry(DataEntry entry) {
        memoryAccount.accept(HEAP_TO_PAYLOAD_RATIO * entry.payload().length);
        List<TimeRows> rows = new ArrayList<>();
        DecodedEntry decoded = null;
        if (mirror == null) {
            decoded = new DecodedEntry(table, entry);
            addRows(decoded::getRows, TimeRows.Sign.ADDED, rows);
        } else {
            RowChanges changes = RowChanges.decode(table, entry);
            memoryAccount.accept(changes.rows().getSizeInBytes());
            Batch removed = mirror.applyChanges(changes.rows(), changes::isDelete);
            addRows(() -> removed, TimeRows.Sign.REMOVED, rows);
            int[] writes = IntStream.range(0, changes.getRowCount())
                    .filter(row -> !changes.isDelete(row))
                    .toArray();
            Batch added = writes.length == changes.getRowCount()
                    ? changes.rows()
                    : changes.rows().select(writes, writes.length);
            addRows(() -> added, TimeRows.Sign.ADDED, rows);
        }
        EntryDelta delta = new EntryDelta(entry.position(), rows, decoded);
        lastEntry.setNext(delta);
        lastEntry = delta;
    }

    private void addRows(Supplier<Batch> batch, TimeRows.Sign sign, List<TimeRows> rows) {
        if (batch.get().rowCount() > 0) {
            rows.add(TimeRows.sortRows(
                    table, batch.get().rowCount(), column -> batch.get().getColumn(column), sign));
        }
    }
}
