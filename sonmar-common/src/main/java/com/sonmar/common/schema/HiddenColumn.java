package com.sonmar.common.schema;

import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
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

    /** Returns the bucket of a logged row's identity. */
    public static int getBucket(long identity) {
        return (int) (identity >> OFFSET_BITS);
    }

    /** Returns the offset of a logged row's identity. */
    public static long getOffset(long identity) {
        return identity & ((1L << OFFSET_BITS) - 1);
    }

    /** Returns the identities of logged rows. */
    public static EncodedColumn deriveIdentities(EncodedColumn buckets, EncodedColumn offsets) {
        return (rows, count, pool) -> {
            long[] bucketValues = ((LongVector) buckets.decodeRows(rows, count, pool)).values();
            long[] offsetValues = ((LongVector) offsets.decodeRows(rows, count, pool)).values();
            long[] identities = pool.takeLongs(count);
            for (int i = 0; i < count; i++) {
                identities[i] = toRowIdentity(bucketValues[i], offsetValues[i]);
            }
            return new LongVector(identities, null, count);
        };
    }

    public int getIndex() {
        return -1 - ordinal();
    }

    public DataType getType() {
        return type;
    }
}
