package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.type.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A key's row in {@link DeletedKeys}.
 *
 * @param columnVersions encoded {@link ColumnVersions}; null if a delete or a whole row has written the entry
 */
record DeletedKeyEntry(long version, @Nullable ByteString columnVersions) {
    boolean hasColumnVersionsAt(@Nullable Long rowVersion) {
        return columnVersions != null && rowVersion != null && rowVersion == version;
    }
}
