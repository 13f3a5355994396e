package com.sonmar.log;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.RowChanges;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Reads one table's entries in one shard. Methods block. */
public record TableLogReader(LogReader log, long tableId, int shard, int maxReadBytes) {
    /** After a restart all tails read at once, and each holds up to two replies and a copy on the heap. */
    public static final int MAX_READ_BYTES = Math.clamp(HeapLimit.LOG_READ.getBytes(), 1 << 18, 4 << 20);
    /** For a reader that is in no hurry. A larger reply would hold up a log node's other replies for milliseconds. */
    public static final int BACKGROUND_READ_BYTES = Math.min(MAX_READ_BYTES, 512 << 10);

    /** A cut's positions are committed, so a reader waits only for a replica to learn that. */
    private static final Duration COMMIT_WAIT = Duration.ofSeconds(10);

    public TableLogReader(LogReader log, long tableId, int shard) {
        this(log, tableId, shard, MAX_READ_BYTES);
    }

    /** Passes on what is committed from {@code position} on, up to one reply's size. */
    public void readCommitted(long position, Consumer<ReadResult> consumer) {
        try (ReservedRead read = startRead(position, Duration.ZERO)) {
            consumer.accept(read.getResult());
        }
    }

    /**
     * Passes on replies until one reaches the committed position {@code endPosition}, or until they have {@code maxRowCount} rows.
     * Returns the position reached, which may be beyond {@code endPosition}. Each read is in flight while the previous reply is consumed.
     */
    public long readRange(long startPosition, long endPosition, long maxRowCount, Consumer<ReadResult> consumer) {
        return readRange(startPosition, endPosition, maxRowCount, Long.MAX_VALUE, consumer);
    }

    /** Like {@link #readRange(long, long, long, Consumer)}, and also ends once the payloads have {@code maxByteCount} bytes. */
    public long readRange(
            long startPosition, long endPosition, long maxRowCount, long maxByteCount, Consumer<ReadResult> consumer) {
        long position = startPosition;
        long rowCount = 0;
        long byteCount = 0;
        ReservedRead nextRead = position < endPosition ? startRead(position, COMMIT_WAIT) : null;
        try {
            while (nextRead != null) {
                try (ReservedRead read = nextRead) {
                    ReadResult result = read.getResult();
                    if (result.nextPosition() == position) {
                        throw SqlState.SYSTEM_ERROR.toException(
                                "shard %d has no committed entry at position %d, before the required end %d",
                                shard, position, endPosition);
                    }
                    position = result.nextPosition();
                    for (DataEntry entry : result.entries()) {
                        rowCount += entry.rowCount();
                        byteCount += entry.payload().length;
                    }
                    nextRead = position < endPosition && rowCount < maxRowCount && byteCount < maxByteCount
                            ? startRead(position, COMMIT_WAIT)
                            : null;
                    consumer.accept(result);
                }
                if (nextRead != null && nextRead.isDone()) {
                    // A virtual thread that never blocks would keep its carrier from all queries until the range ends.
                    LockSupport.parkNanos(1);
                }
            }
        } finally {
            if (nextRead != null) {
                nextRead.close();
            }
        }
        return position;
    }

    /** Returns whether {@code table} has a row change, which no TRUNCATE has removed, between two cuts. */
    public static boolean hasRowChanges(LogReader log, TableDefinition table, List<Long> starts, List<Long> ends) {
        AtomicBoolean isFound = new AtomicBoolean();
        for (int shard = 0; shard < ends.size(); shard++) {
            TableLogReader reader = new TableLogReader(log, table.id(), shard);
            long end = ends.get(shard);
            for (long position = starts.get(shard); position < end && !isFound.get(); ) {
                position = reader.readRange(
                        position,
                        end,
                        1,
                        result -> isFound.set(result.entries().stream()
                                .anyMatch(entry -> entry.position() < end
                                        && entry.rowCount() > 0
                                        && !RowChanges.isTruncated(table, entry))));
            }
        }
        return isFound.get();
    }

    private ReservedRead startRead(long position, Duration maxWait) {
        return new ReservedRead(log, new ReadRequest(shard, position, tableId, maxReadBytes, maxWait));
    }
}
