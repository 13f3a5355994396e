package com.sonmar.ingest.transaction;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An idempotency key, as one write of a transaction has used it.
 *
 * @param stepIndex that of the write
 */
record IdempotencyKey(
        int stepIndex,
        String clientKey,
        TableDefinition table,
        WriteOptions.@Nullable PrecedingDelete precedingDelete) {
    private static final int MAX_LENGTH = 1024;

    IdempotencyKey {
        if (clientKey.isEmpty() || clientKey.length() > MAX_LENGTH) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the idempotency key has %d characters; expected 1 to %d", clientKey.length(), MAX_LENGTH);
        }
    }

    /** Returns whether the key names one send in the whole cluster, whatever happens to its table. */
    boolean isUnique() {
        return clientKey.startsWith(WriteOptions.UNIQUE_KEY_PREFIX);
    }

    /** Returns the log's key in the scope of the table's ID. */
    String getScopedKey() {
        return isUnique() ? clientKey : table.id() + ":" + clientKey;
    }

    /** Returns the keys in the log. A retry may find another table under the name, or the table under another name. */
    List<String> listLogKeys() {
        return isUnique()
                ? List.of(clientKey)
                : List.of(getScopedKey(), "name:" + table.name().length() + ":" + table.name() + ":" + clientKey);
    }

    SonmarException createReuseError() {
        return SqlState.INVALID_PARAMETER_VALUE.toException(
                "idempotency key \"%s\" was already used for a different write or transaction on table \"%s\"",
                clientKey, table.name());
    }

    SonmarException createRemovedRowsError(String cause) {
        return SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "the first attempt with idempotency key \"%s\" was applied, but %s; this retry has written nothing, so use a new key to write the rows again",
                clientKey, cause);
    }
}
