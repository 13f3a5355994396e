package com.sonmar.log;

import org.jspecify.annotations.Nullable;

/**
 * Primary keys of one table.
 *
 * @param keyHashes null for every row of the table
 */
public record TableKeys(long tableId, long @Nullable [] keyHashes) {
    public static TableKeys ofAllRows(long tableId) {
        return new TableKeys(tableId, null);
    }
}
