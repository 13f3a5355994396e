package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PositionMapTest {
    private static final long START = (1L << 32) - 700;

    private final Random random = new Random(1);
    private final PositionMap map = new PositionMap(START);
    private final List<CommitRecord.Part> parts = new ArrayList<>();

    /** Every 300th staging index is unlisted, and the others are listed slightly out of order. */
    @BeforeEach
    void addParts() {
        List<Long> indexes = new ArrayList<>(LongStream.range(START, START + 2000)
                .filter(index -> index % 300 != 0)
                .boxed()
                .toList());
        for (int offset = 0; offset < indexes.size() - 400; offset += 50) {
            Collections.swap(indexes, offset, offset + random.nextInt(400));
        }
        indexes.forEach(index -> parts.add(
                new CommitRecord.Part(new StagedPart(0, index / 500, index, random.nextLong()), random.nextLong())));
        parts.forEach(map::addPart);
    }

    @Test
    void agreesWithAListOfThePartsAfterEachDiscard() {
        for (long floor = START; floor < START + 2000; floor += 130) {
            map.discardBefore(Long.MAX_VALUE, floor);
            long fromIndex = floor;
            assertThat(map.findUnlistedIndex(fromIndex, START + 1900))
                    .isEqualTo(Math.min(START + 1900, Math.ceilDiv(fromIndex, 300) * 300));
            for (long position = map.getStartPosition(); position < map.getEndPosition(); position++) {
                List<CommitRecord.Part> laterParts = parts.subList((int) (position - START), parts.size());
                assertThat(new CommitRecord.Part(
                                new StagedPart(
                                        0, map.getEpoch(position), map.getIndex(position), map.getTableId(position)),
                                map.getCatalogVersion(position)))
                        .isEqualTo(laterParts.getFirst());
                assertThat(map.findMinIndex(position))
                        .isEqualTo(laterParts.stream()
                                .mapToLong(part -> part.staged().index())
                                .min()
                                .orElseThrow());
            }
        }
        assertThat(map.getStartPosition()).isGreaterThan(START + 1000);
        assertThat(map.findMinIndex(map.getEndPosition())).isEqualTo(Long.MAX_VALUE);
    }
}
