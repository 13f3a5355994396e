package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.logserver.wal.EntryLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PositionIndexTest {
    private static final int ENTRY_COUNT = 10_000;

    private final PositionIndex index = new PositionIndex();

    @Test
    void keepsLocationsOfEveryWidthThroughPackingAndRepair() {
        Random random = new Random(1);
        List<EntryLocation> locations = new ArrayList<>();
        for (int position = 0; position < ENTRY_COUNT; position++) {
            int offset = random.nextInt(Integer.MAX_VALUE) >> (position / 256 % Integer.SIZE);
            locations.add(new EntryLocation(random.nextInt(), offset, 1 + position % 7));
            index.putLocation(position, locations.getLast(), position % 3);
        }
        index.removeLocation(300);
        assertThat(index.getContiguousEnd()).isEqualTo(300);
        assertThat(index.findLocation(300)).isNull();
        index.putLocation(300, locations.get(300), 0);

        assertThat(index.getContiguousEnd()).isEqualTo(ENTRY_COUNT);
        assertThat(LongStream.range(0, ENTRY_COUNT).mapToObj(index::findLocation))
                .isEqualTo(locations);
        assertThat(LongStream.range(0, ENTRY_COUNT))
                .allMatch(position -> index.hasOtherTable(position, 1) == (position % 3 != 1));
        index.discardBefore(Long.MAX_VALUE);
        assertThat(index.getHeapBytes()).isZero();
    }
}
