package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.List;

/** Consecutive statements without an idempotency key, whose rows are appended whatever the table holds. */
final class UnconditionalWrite implements BufferedWrite {
    private final WriteContext context;
    private final TableDefinition table;
    private final WriteOutcome outcome;
    private final PartBuilder parts;
    private final BufferedRows buffered;
    private final int writeIndex;
    private final List<Long> rowCounts = new ArrayList<>();

    /** {@code buffered} has the transaction's rows of the table, among which this write has the index {@code writeIndex}. */
    UnconditionalWrite(
            WriteContext context,
            TableDefinition table,
            WriteMemoryPool.Reservation memory,
            WriteOutcome outcome,
            BufferedRows buffered,
            int writeIndex) {
        this.buffered = buffered;
        this.writeIndex = writeIndex;
        this.context = context;
        this.table = table;
        this.outcome = outcome;
        this.parts = context.createPartBuilder(table, null, memory);
    }

    /** Returns whether another statement can share this write's entries. */
    boolean acceptsRowsOf(TableDefinition otherTable) {
        return table.equals(otherTable);
    }

    void addRows(InputRows rows) {
        parts.add(rows);
    }

    void endStatement(long rowCount) {
        rowCounts.add(rowCount);
    }

    @Override
    public List<Part> getParts() {
        return parts.finish();
    }

    @Override
    public boolean isUnconditional() {
        return true;
    }

    @Override
    public List<Long> append(CountChange countChange) {
        List<RegisteredWrite> laterWrites = buffered.listIdempotentWritesAfter(writeIndex).stream()
                .filter(write -> !getParts().isEmpty() && write.sharesKeyWith(getParts()))
                .toList();
        if (laterWrites.isEmpty() && buffered.getDeferredKeys().isEmpty()) {
            PartAppender.appendAll(context, table, PartAppender.Append.createAll(getParts(), null, null), outcome);
        } else {
            Runnable checkLaterWrites = () -> {
                buffered.getDeferredKeys().forEach(DeferredKey::checkNotStored);
                laterWrites.forEach(RegisteredWrite::checkNoPartStored);
            };
            new PrecedingRowsAppender(context, table, outcome, checkLaterWrites).appendParts(getParts());
        }
        return rowCounts;
    }
}
