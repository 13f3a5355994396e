package com.sonmar.gateway.session;

import com.google.common.collect.Maps;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.StatementResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cursors of one session. Each holds its query's cut until it is closed, and moves only forwards. */
final class Cursors {
    private static final int MAX_CURSOR_COUNT = 256;

    private final Map<String, Cursor> cursorsByName = new LinkedHashMap<>();
    private long openedCount;

    private static final class Cursor {
        private final StatementResult.Rows rows;
        private final boolean withHold;
        private final long sequence;
        private boolean isCommitted;
        private boolean isExhausted;

        /** Whether the last FETCH or MOVE has taken rows since the last Sync, and not reached its end. */
        private boolean isFetching;

        /** The rows that the last FETCH or MOVE has yet to take. */
        private long remainingCount;

        private long fetchCount;

        /** The rest of the last batch that was read. */
        private @Nullable Batch remainder;

        Cursor(StatementResult.Rows rows, boolean withHold, long sequence) {
            this.sequence = sequence;
            this.rows = rows;
            this.withHold = withHold;
        }

        @Nullable
        Batch readFetchedRows() {
            isFetching = true;
            Batch batch = remainingCount == 0 ? null : readRows(remainingCount);
            remainingCount -= batch == null ? remainingCount : batch.rowCount();
            isFetching = batch != null;
            return batch;
        }

        @Nullable
        Batch readRows(long maxRowCount) {
            Batch batch = remainder != null || isExhausted
                    ? remainder
                    : rows.batches().readNext();
            isExhausted = batch == null;
            remainder = null;
            if (batch != null && batch.rowCount() > maxRowCount) {
                remainder = batch.slice((int) maxRowCount, batch.rowCount());
                return batch.slice(0, (int) maxRowCount);
            }
            return batch;
        }
    }

    void openCursor(String name, boolean withHold, Supplier<StatementResult.Rows> query) {
        if (cursorsByName.containsKey(name)) {
            throw SqlState.DUPLICATE_CURSOR.toException("cursor \"%s\" already exists", name);
        }
        if (cursorsByName.size() >= MAX_CURSOR_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a session can have at most %d open cursors", MAX_CURSOR_COUNT);
        }
        cursorsByName.put(name, new Cursor(query.get(), withHold, openedCount++));
    }

    /** Returns the number of cursors that the session has ever opened, for {@link #closeOpenedSince}. */
    long getOpenedCount() {
        return openedCount;
    }

    void closeOpenedSince(long earlierOpenedCount) {
        closeCursors(cursor -> cursor.sequence >= earlierOpenedCount);
    }

    /** Returns whether each cursor is declared WITH HOLD, by name. */
    Map<String, Boolean> listCursors() {
        return Maps.transformValues(cursorsByName, cursor -> cursor.withHold);
    }

    Optional<List<ResultColumn>> findColumns(String name) {
        return Optional.ofNullable(cursorsByName.get(name)).map(cursor -> cursor.rows.columns());
    }

    /** Returns the next {@code rowCount} rows as a stream. */
    StatementResult.Rows fetchRows(String name, long rowCount) {
        Cursor cursor = getCursor(name);
        // As in PostgreSQL, an earlier FETCH moves over all its rows, even if its client has not read them.
        while (cursor.readFetchedRows() != null) {
            Cancellation.checkInterrupted();
        }
        cursor.remainingCount = rowCount;
        long fetchNumber = ++cursor.fetchCount;
        BatchStream batches = new BatchStream() {
            @Override
            public @Nullable Batch readNext() {
                if (!cursor.equals(cursorsByName.get(name))) {
                    throw SqlState.INVALID_CURSOR_NAME.toException("cursor \"%s\" was closed during this FETCH", name);
                }
                if (cursor.fetchCount != fetchNumber) {
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "a later FETCH has moved cursor \"%s\" past the remaining rows of this one", name);
                }
                return cursor.readFetchedRows();
            }

            @Override
            public void close() {}
        };
        return new StatementResult.Rows(cursor.rows.columns(), batches, count -> "FETCH " + count);
    }

    /** Skips up to {@code rowCount} rows and returns their number. */
    long skipRows(String name, long rowCount) {
        BatchStream batches = fetchRows(name, rowCount).batches();
        long skippedCount = 0;
        for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
            skippedCount += batch.rowCount();
        }
        return skippedCount;
    }

    void closeCursor(String name) {
        closeCursors(getCursor(name)::equals);
    }

    /** Call it after an error: a client discards the rows of a failed FETCH, so that its next one would skip them. */
    void closeInterrupted() {
        closeCursors(cursor -> cursor.isFetching);
    }

    /** Call it at a Sync: a FETCH that has not reached its end by then is suspended at its client's row limit. */
    void markSuspended() {
        cursorsByName.values().forEach(cursor -> cursor.isFetching = false);
    }

    void closeAll() {
        closeCursors(_ -> true);
    }

    /** Lets the cursors that are declared WITH HOLD outlive {@link #closeUncommitted}. */
    void markCommitted() {
        cursorsByName.values().forEach(cursor -> cursor.isCommitted = cursor.withHold);
    }

    void closeUncommitted() {
        closeCursors(cursor -> !cursor.isCommitted);
    }

    private void closeCursors(Predicate<Cursor> isClosed) {
        List<Cursor> closed = cursorsByName.values().stream().filter(isClosed).toList();
        cursorsByName.values().removeAll(closed);
        closed.forEach(cursor -> cursor.rows.batches().close());
    }

    private Cursor getCursor(String name) {
        Cursor cursor = cursorsByName.get(name);
        if (cursor == null) {
            throw SqlState.INVALID_CURSOR_NAME.toException("cursor \"%s\" does not exist", name);
        }
        return cursor;
    }
}
