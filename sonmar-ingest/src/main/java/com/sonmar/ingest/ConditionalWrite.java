package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An evaluated {@link KeyedStatement}. It keeps its cut, at which every later evaluation reads all but the target's rows.
 *
 * @param buffered the transaction's rows of the table, among which this write has the index {@code writeIndex}
 */
record ConditionalWrite(
        KeyedStatement statement,
        CutEvaluator cut,
        ReadVersion readVersion,
        BufferedRows buffered,
        int writeIndex,
        List<Part> parts,
        @Nullable IdempotentRequest request,
        WriteOutcome outcome)
        implements BufferedWrite {
    /** The memory of a statement's plan, for accounting. */
    static final long ESTIMATED_BYTES = 1024;

    TableDefinition getTable() {
        return cut.getTable();
    }

    long getRowCount() {
        return parts.stream().mapToLong(Part::getRowCount).sum();
    }

    @Override
    public List<Part> getParts() {
        return parts;
    }

    @Override
    public List<Long> append(CountChange countChange) {
        return new ConditionalRun(List.of(this)).append(countChange);
    }

    /** Passes the validated changes of {@code keys} for the rows of {@code input} to {@code consumer}. */
    void evaluateKeys(
            List<RowKey> keys,
            KeyedStatement.InputLookup input,
            WriteMemoryPool.Reservation memory,
            BiConsumer<RowKey, KeyChange> consumer) {
        RowValidator validator = new RowValidator(getTable());
        List<InputRows> changes = new ArrayList<>();
        runAtOwnCut(() -> statement.evaluateKeys(cut, keys, input, rows -> {
            // A part is a copy of its changes.
            memory.reserve(2 * Batches.getFlatSizeInBytes(rows.rows()));
            changes.add(validator.validate(rows));
        }));
        changes.forEach(rows -> KeyChange.forEachChange(getTable(), rows, consumer));
    }

    /** Runs {@code reader}, which uses {@link #cut}. That may have expired while the transaction was idle. */
    void runAtOwnCut(Runnable reader) {
        try {
            reader.run();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            throw new SonmarException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access to table \"%s\": a statement must be evaluated again, but %s"
                            .formatted(getTable().name(), e.getMessage()),
                    e);
        }
    }
}
