package com.sonmar.common.schema;

import com.sonmar.common.type.DataType;

/** The columns that every scan offers beside the table's own. They have negative column indexes. */
public enum HiddenColumn {
    /** {@code _bucket}. */
    BUCKET(DataType.INTEGER),
    /** {@code _offset}; NULL for imported rows. */
    OFFSET(DataType.BIGINT),
    /** Unique within a table, never NULL, and unchanged by tiering and compaction. It has no SQL name. */
    ROW_IDENTITY(DataType.BIGINT);

    private static final int OFFSET_BITS = 48;

    private final DataType type;

    HiddenColumn(DataType type) {
        this.type = type;
    }

    public static HiddenColumn forIndex(int index) {
        return values()[-1 - index];
    }

    /** Returns the identity of a logged row. Imported rows have negative identities. */
    public static long toRowIdentity(long bucket, long offset) {
        return bucket << OFFSET_BITS | offset;
    }

    public int getIndex() {
        return -1 - ordinal();
    }

    public DataType getType() {
        return type;
    }
}
