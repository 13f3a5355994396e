package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import java.util.Arrays;

/** An encoded batch, which takes about a fifth of the memory, as one row of a fragment's output. */
public record TaggedBatch(long tag, byte[] bytes) {
    static TaggedBatch encodeRows(long tag, Batch rows) {
        return new TaggedBatch(tag, BatchCodec.encodeTransient(rows));
    }

    public static TaggedBatch fromRow(Batch row) {
        BinaryVector bytes = (BinaryVector) row.getColumn(1);
        return new TaggedBatch(
                ((LongVector) row.getColumn(0)).values()[0],
                bytes.getEnd(0) - bytes.getStart(0) == bytes.data().length
                        ? bytes.data()
                        : Arrays.copyOfRange(bytes.data(), bytes.getStart(0), bytes.getEnd(0)));
    }

    public Batch decodeRows() {
        return BatchCodec.decode(bytes);
    }

    Batch toRow() {
        return Batch.of(LongVector.of(tag), new BytesVector(bytes, new int[] {0, bytes.length}, null, 1));
    }
}
