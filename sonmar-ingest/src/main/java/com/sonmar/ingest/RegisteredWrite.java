package com.sonmar.ingest;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A statement that was registered with a cut. It records its row count, because a retry cannot evaluate it again once
 * that cut has expired.
 *
 * @param appendParts appends {@code parts} and returns the row count
 */
record RegisteredWrite(List<Part> parts, IdempotentRequest request, ToLongFunction<CountChange> appendParts)
        implements BufferedWrite {
    @Override
    public List<Part> getParts() {
        return parts;
    }

    @Override
    public List<Long> append(CountChange countChange) {
        long rowCount = appendParts.applyAsLong(countChange);
        request.recordCompletion(rowCount);
        return List.of(rowCount);
    }
}
