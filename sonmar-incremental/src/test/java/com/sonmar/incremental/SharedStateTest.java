package com.sonmar.incremental;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.mirror.ViewMirrors;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.PreparedPanel;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan that differs from another in one node or field must have other views and derived states, or an equal result. */
class SharedStateTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final String WINDOW = "t > now() - interval '100 s'";

    private final Random random = new Random(SEED);
    private final ViewMirrors mirrors = new ViewMirrors(1L << 30);
    private final AtomicInteger cachedStageCount = new AtomicInteger();
    private TableFixture tables;
    private LocalWorker worker;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        worker = new LocalWorker(tables);
        appendRows(200);
    }

    @AfterEach
    void closeTables() {
        worker.close();
        tables.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT channel, min(amount), count(DISTINCT store) FROM events WHERE @ AND store < 5 GROUP BY 1",
                "SELECT count(*) FILTER (WHERE t > now() - interval '30 s' OR store = 1), max(t) FROM orders WHERE @",
                "SELECT count(*) FILTER (WHERE date_bin('10 s', t, CASE WHEN t >= now() - interval '80 s' THEN now() ELSE now() - interval '3 s' END) >= now() - interval '30 s') FROM events WHERE @",
                "SELECT sum(amount) FROM events WHERE @ AND date_bin('10 s', t, CASE WHEN t < now() - interval '50 s' THEN t END) > now() - interval '1 hour'",
                "SELECT s.channel, count(*) FROM events e LEFT JOIN stores s ON s.id = e.id AND s.store < 4 WHERE e.@ GROUP BY 1",
                "SELECT sum(e.amount) FROM events e JOIN (SELECT store FROM orders) o USING (store) WHERE @",
                "SELECT count(*), sum(o.n) FROM events e LEFT JOIN (SELECT store, max(id) AS n FROM orders GROUP BY 1) o USING (store) WHERE @",
                "SELECT count(*) FROM events e WHERE @ AND id IN (SELECT id FROM orders WHERE store < 3)",
                "SELECT max(n), count(*) FROM (SELECT store, channel, count(*) AS n FROM events WHERE @ GROUP BY 1, 2 HAVING count(*) > 2) g",
                "SELECT count(p), sum(id - p) FROM (SELECT id, lag(id) OVER (PARTITION BY store ORDER BY id) AS p FROM events WHERE @) w",
                "SELECT sum(id) FROM (SELECT id, rank() OVER (PARTITION BY store ORDER BY channel DESC) AS r FROM events WHERE @) w WHERE r < 3",
                "SELECT store, count(*) FILTER (WHERE t < now() - interval '30 s') FROM stores WHERE t > now() - interval '50 s' GROUP BY 1"
            })
    void mutantSharesNoStateThatChangesItsResult(String template) {
        PlanNode original = tables.planQuery(template.replace("@", WINDOW));
        List<PlanNode> mutants = new ArrayList<>(PlanMutations.listMutants(original));
        Collections.shuffle(mutants, random);
        long nowMicros = NOW + 123;
        int checkedCount = 0;
        for (PlanNode mutant : mutants) {
            checkPlan(original, nowMicros);
            if (isValid(mutant, nowMicros)) {
                checkPlan(mutant, nowMicros);
                checkedCount++;
            }
            if (random.nextInt(4) == 0) {
                appendRows(3);
                nowMicros += SECOND / 10;
            }
        }
        assertThat(checkedCount).isGreaterThan(mutants.size() / 2);
        assertThat(cachedStageCount.get()).isGreaterThan(checkedCount);
    }

    private boolean isValid(PlanNode plan, long nowMicros) {
        try {
            TableFixture.runPlan(plan, nowMicros, new Runner(false));
            return true;
        } catch (RuntimeException _) {
            // A mutant may be a plan that no SQL has, such as count(DISTINCT *).
            return false;
        }
    }

    /** The second execution has a view even if the first one scans. */
    private void checkPlan(PlanNode plan, long nowMicros) {
        List<List<Object>> expected = TableFixture.runPlan(plan, nowMicros, new Runner(false));
        for (int execution = 0; execution < 2; execution++) {
            assertThat(TableFixture.runPlan(plan, nowMicros, new Runner(true)))
                    .as("seed %d, %s", SEED, plan)
                    .isEqualTo(expected);
        }
    }

    /** IDs repeat, so the append-only table has duplicates and the keyed ones have updates. */
    private void appendRows(int rowCount) {
        for (String table : List.of("events", "orders", "stores")) {
            tables.appendRows(
                    table,
                    Stream.generate(() -> TableFixture.drawRow(
                                    random, random.nextLong(60), NOW - random.nextLong(120 * SECOND)))
                            .limit(rowCount)
                            .toList(),
                    _ -> false);
        }
    }

    /** Does what a gateway does, with one worker. */
    private final class Runner implements FragmentRunner {
        private final boolean usesCache;

        Runner(boolean usesCache) {
            this.usesCache = usesCache;
        }

        @Override
        public BatchStream run(Fragment fragment) {
            return readView(fragment)
                    .map(TracedOutput::batches)
                    .orElseGet(() -> BatchStream.of(
                            tables.scanTable(tables.getCut(fragment.table().name()), fragment)));
        }

        @Override
        public Optional<TracedOutput> readView(Fragment fragment) {
            return refreshView(fragment, null).map(result -> new TracedOutput(BatchStream.of(result.batches())));
        }

        @Override
        public Optional<ViewMirrors> findMirrors() {
            return usesCache ? Optional.of(mirrors) : Optional.empty();
        }

        @Override
        public Optional<MirrorRefresh> refreshMirror(Fragment fragment) {
            return PreparedPanel.create(PanelTemplate.splitFragment(fragment).template())
                    .flatMap(panel -> mirrors.refreshMirror(
                            fragment,
                            panel.getPlacementKey(),
                            _ -> {},
                            cursors -> refreshView(fragment, cursors).map(CacheResult::batches)))
                    .map(version -> new MirrorRefresh(version, new TracedOutput(BatchStream.of(List.of()))));
        }

        @Override
        public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
            return TableFixture.getEstimatedRowCount(table);
        }

        private Optional<CacheResult> refreshView(Fragment fragment, List<ChangeCursor> cursors) {
            PanelTemplate.Split split = PanelTemplate.splitFragment(fragment);
            if (!usesCache
                    || !(fragment.output() instanceof FragmentOutput.PartialAggregate)
                    || PreparedPanel.create(split.template()).isEmpty()) {
                return Optional.empty();
            }
            CacheResult result = worker.handleRequest(new CacheRequest.PanelRefresh(
                    tables.getCut(fragment.table().name()),
                    new ByteString(Hashing.sha256()
                            .hashBytes(WireCodec.encode(split.template(), PanelTemplate.class))
                            .asBytes()),
                    split.template(),
                    split.times(),
                    fragment.context().nowMicros(),
                    cursors,
                    CacheRequest.Effort.LOAD_ROWS));
            cachedStageCount.addAndGet(result.hasOutput() ? 1 : 0);
            return Optional.of(result).filter(CacheResult::hasOutput);
        }
    }
}
