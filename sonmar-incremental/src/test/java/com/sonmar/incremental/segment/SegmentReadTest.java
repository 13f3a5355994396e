package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentReadTest extends StoreFixture {
    private static final TimeRanges EARLIER = TimeRanges.of(0, 10);
    private static final TimeRanges LATER = TimeRanges.of(10, 20);

    @Test
    void unitesOnlyReadsThatDifferInDisjointTimes() {
        cuts.add(tables.getPositions());
        upsertRows(0, 20, id -> (long) id);
        List<SegmentRead> reads = new ArrayList<>();
        for (TimeRanges times : List.of(EARLIER, LATER)) {
            store.getChanges().planReads(new ChangeWindow(times, cuts.getFirst()), cuts.getLast(), List.of(), reads);
        }
        assertThat(reads).hasSize(2);
        assertThat(SegmentRead.uniteReads(reads)).map(SegmentRead::times).containsExactly(TimeRanges.of(0, 20));

        Segment segment = reads.getFirst().segment();
        for (SegmentRead other : List.of(
                new SegmentRead(segment, true, LATER, null),
                new SegmentRead(segment, false, TimeRanges.of(9, 20), null),
                new SegmentRead(segment, false, LATER, new LogWindow(cuts.getFirst(), cuts.getLast())))) {
            assertThat(SegmentRead.uniteReads(List.of(reads.getFirst(), other))).hasSize(2);
        }
    }
}
