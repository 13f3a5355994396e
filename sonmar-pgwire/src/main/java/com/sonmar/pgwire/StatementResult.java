package com.sonmar.pgwire;

import com.sonmar.common.batch.BatchStream;
import java.util.List;
import java.util.function.LongFunction;

/** What executing a statement returns. */
public sealed interface StatementResult {
    /**
     * A finished statement and its command tag, such as {@code INSERT 0 3}.
     *
     * @param isChange whether the statement has added a write or DDL to its transaction
     */
    record Completion(String tag, boolean isChange) implements StatementResult {
        public Completion(String tag) {
            this(tag, false);
        }
    }

    /** A result set. The receiver closes {@code batches}; {@code tagFormatter} maps the row count to the command tag.
     *
     * @param isChange whether they are the RETURNING rows of a write. That is committed or reported before they are read.
     */
    record Rows(List<ResultColumn> columns, BatchStream batches, LongFunction<String> tagFormatter, boolean isChange)
            implements StatementResult {
        public Rows(List<ResultColumn> columns, BatchStream batches, LongFunction<String> tagFormatter) {
            this(columns, batches, tagFormatter, false);
        }
    }
}
