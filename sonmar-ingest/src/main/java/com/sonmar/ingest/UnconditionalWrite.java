package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive statements whose rows are appended whatever the table holds. */
final class UnconditionalWrite implements BufferedWrite {
    private final WriteContext context;
    private final TableDefinition table;
    private final @Nullable IdempotentRequest request;
    private final WriteOutcome outcome;
    private final PartBuilder parts;
    private final List<Long> rowCounts = new ArrayList<>();

    UnconditionalWrite(
            WriteContext context,
            TableDefinition table,
            @Nullable IdempotentRequest request,
            WriteMemoryPool.Reservation memory,
            WriteOutcome outcome) {
        this.context = context;
        this.table = table;
        this.request = request;
        this.outcome = outcome;
        this.parts = context.createPartBuilder(table, request, memory);
    }

    /** Returns whether a statement without an idempotency key can share this write's entries. */
    boolean acceptsRowsOf(TableDefinition otherTable) {
        return request == null && table.equals(otherTable);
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
    public List<Long> append(CountChange countChange) {
        List<Part> sentParts = getParts();
        if (request != null) {
            sentParts = sentParts.stream()
                    .map(part -> part instanceof Part.Unencoded small ? small.encode() : part)
                    .toList();
            request.registerParts(sentParts, context.recentPositions().getPositions());
        }
        PartAppender.appendAll(context, table, PartAppender.Append.createAll(sentParts, request, null), outcome);
        return rowCounts;
    }
}
