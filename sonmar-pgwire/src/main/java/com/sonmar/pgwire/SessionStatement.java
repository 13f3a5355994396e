package com.sonmar.pgwire;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement, which may be executed many times. */
public interface SessionStatement {
    /**
     * Resolves the statement's types. Parameters that are UNKNOWN in {@code declaredTypes}, or beyond its end, are
     * inferred. A statement that is executed without this call has no parameters.
     */
    Description describe(List<DataType> declaredTypes);

    /** Returns whether no rollback can undo the statement, so that the session's write group must be committed before it. */
    default boolean commitsWriteGroup() {
        return false;
    }

    /** Returns whether the statement is ROLLBACK TO, which closes the portals that were opened since its savepoint. */
    default boolean rollsBackToSavepoint() {
        return false;
    }

    /**
     * Returns what replaces this statement for its next execution, if that is the retry of a committed write whose first attempt has
     * inferred other parameter types. The same text of a parameter then gives the same value.
     */
    default @Nullable Retry findRetry() {
        return null;
    }

    StatementResult execute(List<Value> parameters);

    record Retry(SessionStatement statement, List<DataType> parameterTypes) {}

    /** A statement's parameter types and result columns; {@code columns} is null if it has no result set. */
    record Description(
            List<DataType> parameterTypes, @Nullable List<ResultColumn> columns) {}
}
