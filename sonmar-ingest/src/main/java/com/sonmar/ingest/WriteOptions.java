package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.sonmar.ingest.mutation.ReturnedRows;
import com.sonmar.union.Cut;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session's settings for one write.
 *
 * @param timeZone as {@code SHOW TimeZone} prints it; it applies to expressions and to timestamps without an offset
 * @param idempotencyKey names the write's whole transaction
 * @param userName whose limits apply to the statement's scans; null if none do
 * @param statementDigest returns the SHA-256 of the SQL statement and its parameters, which identifies a retry even if its plan
 *     differs. It is called during {@link WriteTransaction#add} or never, and is null for rows that do not come from SQL.
 * @param precedingDelete the session's last DELETE from the table in an earlier transaction, if no load with a key has succeeded since
 * @param syntaxText returns the syntax tree and the parameters, by which releases 0.1.0 and 0.2.0 identified a statement
 * @param freshCut a cut that is fresh for this write and pinned during {@link WriteTransaction#add}; null if the write resolves its own
 * @param returnedRows receives the result of the RETURNING clause, if there is one
 */
public record WriteOptions(
        String timeZone,
        @Nullable String idempotencyKey,
        @Nullable String userName,
        @Nullable Supplier<HashCode> statementDigest,
        @Nullable PrecedingDelete precedingDelete,
        @Nullable Supplier<String> syntaxText,
        @Nullable Cut freshCut,
        @Nullable ReturnedRows returnedRows) {
    /** An idempotency key with this prefix names one send in the whole cluster. */
    public static final String UNIQUE_KEY_PREFIX = "sonmar-unique:";

    /** @param executionId differs between any two executions of the statement with {@code digest}, also in different sessions */
    public record PrecedingDelete(HashCode digest, long executionId) {}

    public WriteOptions(String timeZone, @Nullable String idempotencyKey, @Nullable String userName) {
        this(timeZone, idempotencyKey, userName, null, null, null, null, null);
    }

    public WriteOptions(String timeZone, @Nullable String idempotencyKey) {
        this(timeZone, idempotencyKey, null);
    }

    public WriteOptions withoutFreshCut() {
        return new WriteOptions(
                timeZone, idempotencyKey, userName, statementDigest, precedingDelete, syntaxText, null, returnedRows);
    }
}
