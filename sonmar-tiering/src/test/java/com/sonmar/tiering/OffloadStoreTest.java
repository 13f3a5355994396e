package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.CacheShares;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import com.sonmar.metadata.ClusterInfo;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OffloadStoreTest {
    private static final int ENTRY_COUNT = 600;
    private static final int MAX_READ_BYTES = 200_000;

    @Test
    void readsEachEntryOnceWithoutFetchingItsWholeSegment(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            fixture.stopNode("tiering-1");
            OffloadStore store = new OffloadStore(fixture.store, fixture.metadata.getClusterInfo());
            Random random = new Random(1);
            List<DataEntry> entries = LongStream.range(0, ENTRY_COUNT)
                    .mapToObj(position -> new DataEntry(
                            position, random.nextInt(20) == 0 ? 2 : 1, 1, 1, new byte[random.nextInt(20_000)]))
                    .toList();
            store.writeSegment(new SegmentRange(0, 0, ENTRY_COUNT), entries, SegmentRetention.ALL);

            for (Long tableId : Arrays.asList(1L, 2L, 3L, null)) {
                long start = random.nextInt(100);
                List<DataEntry> actualEntries = new ArrayList<>();
                for (long position = start; position < ENTRY_COUNT; ) {
                    // The first read takes several requests.
                    int maxBytes = position == start ? 15 * MAX_READ_BYTES : MAX_READ_BYTES;
                    ReadResult result =
                            store.readEntries(new ReadRequest(0, position, tableId, maxBytes, Duration.ZERO));
                    assertThat(result.nextPosition()).isGreaterThan(position);
                    actualEntries.addAll(result.entries());
                    position = result.nextPosition();
                }
                assertThat(actualEntries)
                        .map(OffloadStoreTest::describeEntry)
                        .isEqualTo(entries.stream()
                                .filter(entry ->
                                        entry.position() >= start && (tableId == null || tableId == entry.tableId()))
                                .map(OffloadStoreTest::describeEntry)
                                .toList());
            }

            String location = fixture.store.toLocation(
                    fixture.metadata.getClusterInfo().clusterId() + "/log/0/entries/0-" + ENTRY_COUNT + "-table1");
            byte[] prefix = Arrays.copyOf(fixture.store.read(location), 2 * MAX_READ_BYTES);
            fixture.store.delete(location);
            fixture.store.write(location, prefix);
            assertThat(store.readEntries(new ReadRequest(0, 0, 1L, MAX_READ_BYTES, Duration.ZERO))
                            .entries())
                    .isNotEmpty();
            assertThatThrownBy(() ->
                            store.readEntries(new ReadRequest(0, ENTRY_COUNT / 2, 1L, MAX_READ_BYTES, Duration.ZERO)))
                    .hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
        }
    }

    @Test
    void keepsOnlyTheEntriesOfSavedCuts(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            fixture.stopNode("tiering-1");
            OffloadStore store = new OffloadStore(fixture.store, fixture.metadata.getClusterInfo());
            List<DataEntry> entries = LongStream.range(0, ENTRY_COUNT)
                    .mapToObj(position -> new DataEntry(position, 1, 1, 1, new byte[position % 2 == 0 ? 1 : 2000]))
                    .toList();
            store.writeSegment(new SegmentRange(0, 0, ENTRY_COUNT), entries, SegmentRetention.ALL);
            List<Long> ends = List.of((long) ENTRY_COUNT);

            for (long end : List.of(400L, 200L)) {
                RangeSet<Long> saved = ImmutableRangeSet.of(Range.closedOpen(101L, end));
                assertThat(store.hasOtherEntries(0, 1, saved)).isTrue();
                store.deleteSegments(
                        0,
                        new LogRetention(
                                ends,
                                Map.of(1L, ends),
                                ends,
                                Map.of(1L, List.of(new LogRetention.SavedRange(List.of(101L), List.of(end))))));

                assertThat(store.hasOtherEntries(0, 1, saved)).isFalse();
                ReadResult result = store.readEntries(new ReadRequest(0, 101, 1L, Integer.MAX_VALUE, Duration.ZERO));
                assertThat(result.nextPosition()).isEqualTo(end);
                assertThat(result.entries())
                        .map(OffloadStoreTest::describeEntry)
                        .isEqualTo(Lists.transform(entries.subList(101, (int) end), OffloadStoreTest::describeEntry));
                assertThatThrownBy(() -> store.readEntries(new ReadRequest(0, end, 1L, MAX_READ_BYTES, Duration.ZERO)))
                        .hasFieldOrPropertyWithValue("state", SqlState.SNAPSHOT_TOO_OLD);
            }
        }
    }

    /** A paused table retains every segment since its pause. Other caches of this JVM may shrink during an attempt. */
    @Test
    void countsListingsAmongTheCaches(@TempDir Path directory) {
        try (TieringFixture fixture = new TieringFixture(directory, Map.of())) {
            fixture.stopNode("tiering-1");
            ClusterInfo cluster = fixture.metadata.getClusterInfo();
            int segmentCount = 50;
            OffloadStore writer = new OffloadStore(fixture.store, cluster);
            for (int start = 0; start < segmentCount; start++) {
                writer.writeEmptySegment(new SegmentRange(0, start, start + 1));
            }
            CacheShares caches = MemoryTree.PROCESS.getCaches();
            await().atMost(Duration.ofMinutes(1))
                    .ignoreException(ConditionTimeoutException.class)
                    .untilAsserted(() -> {
                        OffloadStore reader = new OffloadStore(fixture.store, cluster);
                        long initialBytes = caches.getSizeInBytes();
                        assertThat(reader.listRanges(0)).hasSize(segmentCount);
                        await().atMost(Duration.ofSeconds(5))
                                .untilAsserted(() -> assertThat(caches.getSizeInBytes() - initialBytes)
                                        .isGreaterThan(64L * segmentCount));
                        Reference.reachabilityFence(reader);
                    });
        }
    }

    private static List<Long> describeEntry(DataEntry entry) {
        return List.of(entry.position(), entry.tableId(), (long) entry.payload().length);
    }
}
