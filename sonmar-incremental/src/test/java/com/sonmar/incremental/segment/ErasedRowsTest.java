package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.union.SignedRows;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ErasedRowsTest {
    private static final SegmentLayout LAYOUT = new SegmentLayout(
            List.of(0, 1), List.of(DataType.TIMESTAMPTZ, DataType.BIGINT), 0, SegmentLayout.NONE, List.of());

    /** The batches select some of their rows, as those of a partition's segments do. */
    @Test
    void cancellationKeepsTheSignedCountOfEachRow() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            SignedRows rows = new SignedRows(
                    List.of(drawBatch(random, 40), drawBatch(random, 10)),
                    List.of(drawBatch(random, 8), drawBatch(random, 4)));

            SignedRows remaining = ErasedRows.cancelRemovals(rows, LAYOUT);

            assertThat(countRows(remaining.added()))
                    .isEqualTo(Multisets.difference(countRows(rows.added()), countRows(rows.removed())));
            assertThat(countRows(remaining.removed()))
                    .isEqualTo(Multisets.difference(countRows(rows.removed()), countRows(rows.added())));
        }
    }

    private static EncodedBatch drawBatch(Random random, int rowCount) {
        int[] selected =
                IntStream.range(0, rowCount).filter(_ -> random.nextBoolean()).toArray();
        return EncodedBatch.of(Batch.of(
                        LongVector.of(random.longs(rowCount, 0, 12).toArray()),
                        LongVector.of(random.longs(rowCount, 0, 2).toArray())))
                .selectRows(selected, selected.length);
    }

    private static Multiset<List<Object>> countRows(List<EncodedBatch> batches) {
        Multiset<List<Object>> counts = HashMultiset.create();
        for (EncodedBatch encoded : batches) {
            Batch batch = encoded.decodeRows();
            for (int row = 0; row < batch.rowCount(); row++) {
                counts.add(List.of(
                        batch.getColumn(0).getObject(row), batch.getColumn(1).getObject(row)));
            }
        }
        return counts;
    }
}
