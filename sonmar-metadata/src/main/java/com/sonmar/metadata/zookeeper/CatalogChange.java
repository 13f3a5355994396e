package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.TableEntry;
import org.jspecify.annotations.Nullable;

/**
 * What one catalog version changed.
 *
 * @param commitId lets the writer recognize its change after a lost reply
 * @param tableId {@link #NO_TABLE} if no table changed
 * @param entry the table's new entry; null if the table does not exist in this version
 */
record CatalogChange(
        long commitId,
        long contentVersion,
        long tableId,
        @Nullable TableEntry entry) {
    static final long NO_TABLE = 0;
}
