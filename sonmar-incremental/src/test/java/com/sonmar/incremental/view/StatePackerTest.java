package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.GroupChanges;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatePackerTest {
    private static final List<String> PANELS = List.of(
            "SELECT id, sum(amount) s, max(amount) FROM events WHERE t > now() - interval '1 minute' GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5",
            "SELECT id, sum(amount) s FROM events WHERE t > now() - interval '1 minute' AND store < 2 GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5");

    private final Random random = new Random(1);
    private final MemoryPool pool = new MemoryPool(1 << 27, 1 << 27, null);
    private final StatePacker packer = new StatePacker(pool, Runnable::run);
    private TableFixture tables;
    private LocalWorker worker;
    private Views views;
    private List<IncrementalView> viewsBySize;

    @BeforeEach
    void startViews(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        worker = new LocalWorker(tables);
        views = new Views(worker, tables.getContext().snapshots(), tables::getPositions, pool, 1 << 26, _ -> {});
        appendRows(20_000);
        checkPanels(NOW);
        checkPanels(NOW);
        viewsBySize = views.listViews().stream()
                .sorted(Comparator.comparingLong(IncrementalView::getSizeInBytes))
                .toList();
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @Test
    void idleViewsShrinkAndAreRefreshedWithoutARestart() {
        List<Long> sizes = Transforms.mapList(viewsBySize, IncrementalView::getSizeInBytes);
        packer.packStates(viewsBySize, Long.MAX_VALUE, viewsBySize.getFirst().getLastUseNanos());
        assertThat(Transforms.mapList(viewsBySize, IncrementalView::getSizeInBytes))
                .isEqualTo(sizes);

        packer.packStates(
                viewsBySize,
                Long.MAX_VALUE,
                System.nanoTime() + Duration.ofMinutes(1).toNanos());
        for (int index = 0; index < sizes.size(); index++) {
            assertThat(viewsBySize.get(index).getSizeInBytes()).isLessThan(sizes.get(index) / 3);
        }
        appendRows(20_000);
        assertThat(checkPanels(NOW + 5 * SECOND)).containsOnly(CacheOutcome.REFRESHED);
    }

    @Test
    void packedViewSendsOnlyTheChangesOfAnIdleStep() {
        IncrementalView view = viewsBySize.getLast();
        ChangeCursor cursor = readChanges(view, List.of()).end();
        appendRows(100);
        views.stepIdleView(view, tables.getPositions());
        view.packState(pool.createBudget());

        GroupChanges changes = readChanges(view, List.of(cursor));
        assertThat(changes.start()).isEqualTo(cursor);
        assertThat(changes.states().rowCount()).isBetween(1, 100);
    }

    @Test
    void onlyTheActiveViewsThatExceedTheBudgetAndAreRarelyRefreshedArePacked() {
        IncrementalView small = viewsBySize.getFirst();
        IncrementalView large = viewsBySize.getLast();
        long bothBytes = small.getSizeInBytes() + large.getSizeInBytes();
        assertThat(packActiveViews(2 * bothBytes, 5, 5)).isEmpty();
        assertThat(packActiveViews(bothBytes, 5, 5)).containsExactly(large);
        assertThat(packActiveViews(bothBytes, 10, 5)).contains(small);
        assertThat(packActiveViews(0, 5, 1)).containsExactly(small);
    }

    @Test
    void smallNewViewSurvivesUntilItsRefreshWhenTheBudgetIsFull() {
        long fullBytes =
                viewsBySize.stream().mapToLong(IncrementalView::getSizeInBytes).sum();
        String panel = "SELECT count(*) FROM events WHERE t > now() - interval '1 minute'";
        assertThat(checkPanel(panel, NOW)).isEqualTo(CacheOutcome.FROM_SEGMENTS);
        assertThat(views.evictViews(fullBytes)).isLessThanOrEqualTo(fullBytes);
        assertThat(checkPanel(panel, NOW)).isEqualTo(CacheOutcome.REFRESHED);
    }

    @Test
    void standbyCopiesCountTowardsTheBudgetOfActiveViews() {
        IncrementalView small = viewsBySize.getFirst();
        IncrementalView large = viewsBySize.getLast();
        large.recordUse(IncrementalView.Usage.STANDBY);
        assertThat(packActiveViews(large.getSizeInBytes() + small.getSizeInBytes() / 2, 5))
                .containsExactly(small);
    }

    /** Returns the views that are packed after a refresh, given the refresh intervals of the small and of the large one. */
    private List<IncrementalView> packActiveViews(long maxBytes, int... intervalSeconds) {
        for (int index = 0; index < intervalSeconds.length; index++) {
            IncrementalView view = viewsBySize.get(index);
            for (int refresh = 0; refresh < 20; refresh++) {
                view.getForecast()
                        .recordRefresh(
                                view.getVersion().plan(),
                                Duration.ofSeconds((long) refresh * intervalSeconds[index])
                                        .toNanos());
            }
        }
        packer.packStates(viewsBySize, maxBytes, viewsBySize.getFirst().getLastUseNanos() - TimeUnit.HOURS.toNanos(1));
        viewsBySize.forEach(packer::packIfInExcess);
        List<IncrementalView> packed =
                viewsBySize.stream().filter(view -> !view.hasTable()).toList();
        appendRows(100);
        assertThat(checkPanels(NOW)).containsOnly(CacheOutcome.REFRESHED);
        return packed;
    }

    private GroupChanges readChanges(IncrementalView view, List<ChangeCursor> cursors) {
        return view.accessState(() -> view.getTable(pool.createBudget()).readChanges(cursors, _ -> {}))
                .orElseThrow();
    }

    private void appendRows(int rowCount) {
        tables.appendRows(
                "events",
                LongStream.range(0, rowCount)
                        .mapToObj(id -> TableFixture.drawRow(random, id, NOW - random.nextLong(60 * SECOND)))
                        .toList(),
                _ -> false);
    }

    private List<CacheOutcome> checkPanels(long nowMicros) {
        return Transforms.mapList(PANELS, panel -> checkPanel(panel, nowMicros));
    }

    private CacheOutcome checkPanel(String panel, long nowMicros) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(panel, nowMicros, tables.getPositions(), (cut, fragment) -> {
            CacheResult result = views.refreshView(
                    new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null), pool.createBudget());
            outcomes.add(result.getOutcome());
            return result.batches();
        });
        return Iterables.getOnlyElement(outcomes);
    }
}
