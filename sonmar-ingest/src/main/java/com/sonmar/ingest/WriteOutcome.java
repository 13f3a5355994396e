package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tracks whether a transaction may have written anything, which decides the SQLSTATE of its errors. */
public final class WriteOutcome {
    private final Map<Long, Long> rowCountsByTableId = new HashMap<>();
    private final ReusedNameGuard nameGuard = new ReusedNameGuard();
    private boolean possiblyWritten;
    private boolean isRetry;

    /** An error that every retry would repeat, and which must therefore not become 40003. */
    private @Nullable SonmarException permanentError;

    /** Returns the error for a failure after a part of the request may have been written. */
    public static SonmarException toUnknownOutcome(SonmarException error) {
        return error.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN || error.getState() == SqlState.OBJECT_IN_USE
                ? error
                : new SonmarException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the write may be applied in whole or in part: " + error.getMessage() + " (SQLSTATE "
                                + error.getState().getCode() + ")",
                        error);
    }

    ReusedNameGuard getNameGuard() {
        return nameGuard;
    }

    void addAppendedRows(long tableId, long rowCount) {
        rowCountsByTableId.merge(tableId, rowCount, Long::sum);
    }

    long getAppendedRowCount(long tableId) {
        return rowCountsByTableId.getOrDefault(tableId, 0L);
    }

    void markPossiblyWritten() {
        possiblyWritten = true;
    }

    /** Records that an earlier attempt has registered a write's key, and may have written. */
    void markRetry() {
        isRetry = true;
        markPossiblyWritten();
    }

    boolean isRetry() {
        return isRetry;
    }

    boolean isPossiblyWritten() {
        return possiblyWritten;
    }

    /** Returns the error for an attempt that another one with {@code clientKey} has overtaken. */
    SonmarException createOverlapError(String clientKey) {
        markPossiblyWritten();
        return SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                "another attempt with idempotency key \"%s\" has run at the same time; retry the transaction",
                clientKey);
    }

    /** Returns the error for a value of a column that was copied and dropped. */
    SonmarException createLostValueError(String columnName, String tableName) {
        String message = "column \"%s\" of relation \"%s\" was dropped before the write was applied"
                .formatted(columnName, tableName);
        if (!isRetry || !rowCountsByTableId.isEmpty()) {
            return SqlState.SERIALIZATION_FAILURE.toException("%s", message);
        }
        permanentError = SqlState.FEATURE_NOT_SUPPORTED.toException(
                "%s, so no retry can complete it; load the missing rows with a new key", message);
        return permanentError;
    }

    /** Returns the error for a partly stored write with a key, whose table or column was replaced. */
    SonmarException createReplacedTableError(String tableName) {
        permanentError = SqlState.OBJECT_IN_USE.toException(
                "relation \"%s\" or one of its columns was replaced after a part of the write may have been stored; a retry would store that part again or fill the former column, so load only the missing rows",
                tableName);
        return permanentError;
    }

    /** Returns the error for the client. */
    SonmarException translateFailure(Throwable failure) {
        SonmarException error = SonmarException.from(failure);
        if (!possiblyWritten || error.equals(permanentError)) {
            return nameGuard.translateDrop(error);
        }
        return nameGuard.findUnrepeatableTable() instanceof TableDefinition table
                ? createReplacedTableError(table.name())
                : toUnknownOutcome(error);
    }

    /** An earlier attempt with a key may have written. Invalid data (class 2x) and a refusal (0A000) would fail every retry alike. */
    SonmarException translateFailureBeforeAppend(SonmarException failure) {
        return failure.getState().getCode().startsWith("2") || failure.getState() == SqlState.FEATURE_NOT_SUPPORTED
                ? failure
                : translateFailure(failure);
    }
}
