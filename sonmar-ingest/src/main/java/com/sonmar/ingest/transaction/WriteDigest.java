package com.sonmar.ingest.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Interval;
import com.sonmar.ingest.format.InputRows;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a write, or a sequence of them, in two ways. A retry must match in one. The values are stored.
 *
 * @param request covers what the client sent, which is the same after ALTER TABLE
 * @param rows covers the rows if they depend on no cut, which are the same in another format or spelling
 * @param representation distinguishes {@code rows} that are equal in SQL, such as 1.0 and 1.00, or that have other columns; 0 if an earlier release has not recorded it
 */
record WriteDigest(long request, long rows, long representation) {
    static final WriteDigest EMPTY = of(0);

    static WriteDigest of(long value) {
        return new WriteDigest(value, value, 1);
    }

    /** Returns the digest of no rows. The same values in other columns, after ALTER TABLE, are another write. */
    static WriteDigest forColumns(List<Column> columns) {
        return new WriteDigest(0, 0, columns.stream().mapToLong(Column::id).reduce(1, WriteDigest::combineHashes));
    }

    static long combineHashes(long hash, long next) {
        return VectorHashes.hashLong(hash + 0x9e3779b97f4a7c15L) ^ next;
    }

    /** Returns the digest of these rows, followed by {@code input}. It does not depend on batch boundaries. */
    WriteDigest appendRows(InputRows input) {
        long[] representationHashes = hashRepresentations(input.rows());
        long combinedRepresentation = representation;
        long[] rowHashes =
                VectorHashes.hashRows(input.rows().columns(), input.rows().rowCount());
        long combined = rows;
        for (int row = 0; row < rowHashes.length; row++) {
            combined = combineHashes(combined, input.isDelete(row) ? ~rowHashes[row] : rowHashes[row]);
            if (input.findUpdatedColumns(row) instanceof BitSet columns) {
                combined = combineHashes(combined, Arrays.hashCode(columns.toLongArray()));
            }
            if (representationHashes[row] != 0) {
                combinedRepresentation = combineHashes(combinedRepresentation ^ combined, representationHashes[row]);
            }
        }
        return new WriteDigest(combined, combined, combinedRepresentation);
    }

    WriteDigest withRequest(long requestHash) {
        return new WriteDigest(requestHash, rows, representation);
    }

    /** Returns the digest of a write without a key in an outcome of format version 1, which identified an INSERT only by its rows. */
    WriteDigest toFormatVersion1() {
        return withRequest(rows);
    }

    /** Returns, for each row, a hash of what {@link VectorHashes} ignores, or 0. */
    private static long[] hashRepresentations(Batch batch) {
        long[] hashes = new long[batch.rowCount()];
        for (int column = 0; column < batch.columns().size(); column++) {
            Vector vector = batch.getColumn(column);
            if (vector instanceof DoubleVector || vector instanceof ObjectVector) {
                for (int row = 0; row < hashes.length; row++) {
                    long hash = hashRepresentation(vector.getObject(row));
                    if (hash != 0) {
                        hashes[row] = combineHashes(hashes[row] + column, hash);
                    }
                }
            }
        }
        return hashes;
    }

    private static long hashRepresentation(@Nullable Object value) {
        return switch (value) {
            case Double number -> number.equals(-0.0) ? 1 : 0;
            case BigDecimal number -> VectorHashes.hashLong(number.scale());
            case Interval interval -> combineHashes(interval.months(), interval.days());
            case List<?> elements ->
                elements.stream().mapToLong(WriteDigest::hashRepresentation).reduce(0, WriteDigest::combineHashes);
            case null, default -> 0;
        };
    }

    WriteDigest append(WriteDigest next) {
        return new WriteDigest(
                combineHashes(request, next.request),
                combineHashes(rows, next.rows),
                combineHashes(representation, next.representation));
    }

    WriteDigest appendText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return append(of(VectorHashes.hashBytes(bytes, 0, bytes.length)));
    }

    /** This digest is the recorded one. */
    boolean matches(WriteDigest other) {
        return request == other.request
                || (rows == other.rows && (representation == 0 || representation == other.representation));
    }
}
