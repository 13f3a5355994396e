package com.sonmar.ingest.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sonmar.common.batch.VectorHashes;
import com.sonmar.ingest.format.InputRows;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Identifies a write, or a sequence of them, in two ways. A retry must match in one. The values are stored.
 *
 * @param request covers what the client sent, which is the same after ALTER TABLE
 * @param rows covers the rows if they depend on no cut, which are the same in another format or spelling
 */
record WriteDigest(long request, long rows) {
    static final WriteDigest EMPTY = new WriteDigest(0, 0);

    static WriteDigest of(long value) {
        return new WriteDigest(value, value);
    }

    static long combineHashes(long hash, long next) {
        return VectorHashes.hashLong(hash + 0x9e3779b97f4a7c15L) ^ next;
    }

    /** Returns the digest of the rows that {@code hash} covers, followed by {@code input}. It does not depend on batch boundaries. */
    static long combineRows(long hash, InputRows input) {
        long[] rowHashes =
                VectorHashes.hashRows(input.rows().columns(), input.rows().rowCount());
        long combined = hash;
        for (int row = 0; row < rowHashes.length; row++) {
            combined = combineHashes(combined, input.isDelete(row) ? ~rowHashes[row] : rowHashes[row]);
            if (input.findUpdatedColumns(row) instanceof BitSet columns) {
                combined = combineHashes(combined, Arrays.hashCode(columns.toLongArray()));
            }
        }
        return combined;
    }

    WriteDigest append(WriteDigest next) {
        return new WriteDigest(combineHashes(request, next.request), combineHashes(rows, next.rows));
    }

    WriteDigest appendText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return append(of(VectorHashes.hashBytes(bytes, 0, bytes.length)));
    }

    boolean matches(WriteDigest other) {
        return request == other.request || rows == other.rows;
    }
}
