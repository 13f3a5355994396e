package com.sonmar.pgwire;

import com.sonmar.common.batch.BatchStream;
import java.util.List;
import java.util.function.LongFunction;

/** What executing a statement returns. */
public sealed interface StatementResult {
    /** A finished statement and its command tag, such as {@code INSERT 0 3}. */
    record Completion(String tag) implements StatementResult {}

    /** A result set. The receiver closes {@code batches}; {@code tagFormatter} maps the row count to the command tag. */
    record Rows(List<ResultColumn> columns, BatchStream batches, LongFunction<String> tagFormatter)
            implements StatementResult {}
}
