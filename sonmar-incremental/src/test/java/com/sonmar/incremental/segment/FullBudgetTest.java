package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window of {@code events} that exceeds the memory. All partitions count as active, unless a test says otherwise. */
class FullBudgetTest extends StoreFixture {
    private static final int ROW_COUNT = 60_000;
    private static final String PANEL =
            "SELECT count(*), sum(id), sum(amount) FROM events WHERE t > now() - interval '%d seconds'";

    private final List<SegmentStore> stores = new ArrayList<>();
    private SegmentBudget budget = createBudget(1 << 28, 0);

    @BeforeEach
    void archiveWindow() {
        tables.archiveEvents(IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> TableFixture.drawRow(random, id, NOW - id * (590 * SECOND / ROW_COUNT)))
                .toList());
    }

    @AfterEach
    void closeStores() {
        stores.forEach(SegmentStore::close);
    }

    @Test
    void refusesAWindowOfWhichEachHalfWouldFit() {
        long windowBytes = openEvents(0.7, 0);
        checkPanel(300);
        List<Partition> firstHalf = listPartitions();
        long lastUseNanos = firstHalf.getFirst().lastUseNanos().get();

        assertThat(requestPanel(600)).isEqualTo(CacheOutcome.TOO_MANY_ROWS);

        assertThat(listPartitions()).isEqualTo(firstHalf);
        assertThat(firstHalf.getFirst().lastUseNanos()).hasValue(lastUseNanos);
        assertThat(countBytes(Medium.MEMORY)).isLessThan(windowBytes);
    }

    @Test
    void servesTheExcessOfAWindowFromTheDiskUntilTheMemoryHasRoom() {
        openEvents(0.7, 1 << 28);
        checkPanel(300);
        checkPanel(600);
        assertThat(countBytes(Medium.DISK)).isPositive();

        budget = createBudget(1, 1 << 28);
        assertThat(evictPartitions()).isTrue();
        assertThat(countBytes(Medium.MEMORY)).isZero();
        checkResidentPanel(600);

        budget = createBudget(1 << 28, 1 << 28);
        assertThat(evictPartitions()).isFalse();
        assertThat(countBytes(Medium.DISK)).isZero();
        checkResidentPanel(600);
    }

    /** The archive does not show the size of the rows in a tail. */
    @Test
    void dropsTheLargestTableOnceAndKeepsASmallOne() {
        budget = createBudget(ROW_COUNT, 0);
        tables.appendRows("stores", List.of(TableFixture.drawRow(random, 1, NOW)), _ -> false);
        SegmentStore small = openStore("stores");
        assertThat(requestRows("SELECT count(*) FROM stores", "stores")).isEqualTo(CacheOutcome.REFRESHED);
        upsertRows(0, ROW_COUNT, _ -> NOW - SECOND);
        openStore("orders");
        assertThat(requestRows(TOTALS, "orders")).isEqualTo(CacheOutcome.REFRESHED);

        evictPartitions();

        assertThat(small.getPartitions().getPartitions()).anyMatch(partition -> partition.getRowCount() == 1);
        assertThat(requestRows(TOTALS, "orders")).isEqualTo(CacheOutcome.TOO_MANY_ROWS);
    }

    @Test
    void onlyIdlePartitionsMakeRoomForIndexes() {
        openEvents(2, 0);
        checkPanel(300);
        List<Partition> active = listPartitions();
        checkPanel(600);
        listPartitions()
                .forEach(partition -> partition.lastUseNanos().addAndGet(-2 * Partition.ACTIVE_PERIOD.toNanos()));
        List<Partition> all = listPartitions();
        PartitionEviction eviction = new PartitionEviction(stores, budget, this::countBytes);

        eviction.evictIdlePartitions(countBytes(Medium.MEMORY));
        assertThat(listPartitions()).isEqualTo(all);

        PartitionMap.recordUse(active);
        eviction.evictIdlePartitions(0);
        assertThat(listPartitions())
                .filteredOn(partition -> partition.getRowCount() > 0)
                .isNotEmpty()
                .isSubsetOf(active);
        checkResidentPanel(300);
        checkPanel(600);
    }

    @Test
    void takesOverOnlyRowsThatFit() {
        openEvents(0.5, 1 << 28);
        checkPanel(10);
        ResidentRows own = store.describeRows(Duration.ZERO);
        ResidentRows rows = new ResidentRows(
                own.cut(), TimeRanges.of(NOW - 600 * SECOND, NOW), own.agesByColumn(), own.now(), own.filterBitmaps());

        assertThat(store.loadRows(rows, false, tables::getPositions)).isFalse();
        assertThat(store.loadRows(rows, true, tables::getPositions)).isTrue();
    }

    /** Makes the memory {@code windowFraction} of the window's size, and returns that size. */
    private long openEvents(double windowFraction, long diskBytes) {
        openStore("events");
        checkPanel(600);
        long windowBytes = countBytes(Medium.MEMORY);
        stores.clear();
        budget = createBudget((long) (windowFraction * windowBytes), diskBytes);
        openStore("events");
        return windowBytes;
    }

    private SegmentStore openStore(String tableName) {
        TableCut cut = tables.getCut(tableName);
        store.close();
        store = new SegmentStore(new StoreSource(tables.getContext(), cut, cut.listShards()), budget);
        stores.add(store);
        return store;
    }

    private SegmentBudget createBudget(long memoryBytes, long diskBytes) {
        return new SegmentBudget(memoryBytes, diskBytes, this::countBytes, this::countBytes);
    }

    private long countBytes(Medium medium) {
        return stores.stream()
                .flatMap(counted -> counted.getPartitions().getPartitions().stream())
                .filter(partition -> partition.medium() == medium)
                .mapToLong(Partition::getSizeInBytes)
                .sum();
    }

    private boolean evictPartitions() {
        stores.forEach(used -> PartitionMap.recordUse(used.getPartitions().getPartitions()));
        return new PartitionEviction(stores, budget, this::countBytes).evictPartitions(Duration.ofDays(1));
    }

    private void checkPanel(int seconds) {
        checkQuery(PANEL.formatted(seconds), tables.getPositions());
    }

    private void checkResidentPanel(int seconds) {
        checkQuery(
                PANEL.formatted(seconds), tables.getPositions(), delta -> computeDelta(createNonWaitingDelta(delta)));
    }

    private CacheOutcome requestPanel(int seconds) {
        return requestRows(PANEL.formatted(seconds), "events");
    }

    private CacheOutcome requestRows(String sql, String tableName) {
        return computeDelta(createDelta(tables.getCut(tableName), tables.planView(sql, NOW)))
                .getOutcome();
    }
}
