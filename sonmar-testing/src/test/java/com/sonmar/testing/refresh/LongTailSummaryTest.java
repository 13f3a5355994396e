package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** New views over a tail whose changes exceed the workers' limit, so that only their late rows remain. */
class LongTailSummaryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int BATCH_ROW_COUNT = 40_000;
    private static final int STORE_COUNT = 300;

    private final Instant startTime = Instant.now().truncatedTo(ChronoUnit.MINUTES);
    private int nextStore;

    private final TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2)
            .setNodeCount(Role.WORKER, 2)
            .addJvmOption(Role.WORKER, "-XX:MaxDirectMemorySize=512m")
            .putSetting("cache.replica-count", "1")
            .putSetting("memory.off-heap-fraction", "0.04")
            .putSetting("log.shards", "4")
            .putSetting("tiering.interval", "1h")
            .putSetting("summary.min-rows", "1000")
            .putSetting("summary.max-cell-fraction", "0.95"));

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void viewsStartFromASummaryWithoutScanningTheTail() throws SQLException {
        try (RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            createTrimmedTail(checker);
        }
    }

    @Test
    @ExpectedToFail(
            value = "a shape without a varying literal gets no cube at its first execution",
            withExceptions = TailScanException.class)
    void viewThatSharesNoCubeStartsWithoutScanningTheTail() throws SQLException {
        try (RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            createTrimmedTail(checker);

            String panel = "SELECT store, count(*) FROM events WHERE t >= now() - interval '2 hours' GROUP BY 1";
            List.of(checker.explainRefresh(panel), checker.explainRefresh(panel))
                    .forEach(LongTailSummaryTest::checkNoScan);
        }
    }

    /** Changes are trimmed in the background, so this starts new views until one scans. */
    @Test
    @ExpectedToFail(
            value = "a keyed table has no cube to replace the trimmed changes",
            withExceptions = TailScanException.class)
    void viewsOfAKeyedTableStartWithoutScanningTheTail() throws SQLException {
        try (RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            cluster.execute(
                    "CREATE TABLE events (t timestamptz NOT NULL, store integer, amount bigint PRIMARY KEY) WITH (time_column = 't')",
                    writeInsert(40, 30),
                    "CALL sonmar.tier('events')",
                    "CREATE MATERIALIZED VIEW totals AS SELECT date_trunc('minute', t) AS minute, store, count(*), sum(amount) FROM events GROUP BY 1, 2");
            waitForSummaryStart(checker, Long.MAX_VALUE);
            writeTail(checker);
            await().during(TIMEOUT)
                    .atMost(TIMEOUT.multipliedBy(2))
                    .pollInterval(Duration.ofSeconds(1))
                    .pollInSameThread()
                    .until(() -> {
                        checkNoScan(checker.explainRefresh(writePanel(nextStore++)));
                        return true;
                    });
        }
    }

    /** The only expected failure, which a failed assertion of the setup cannot be taken for. */
    private static final class TailScanException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        TailScanException(String plan) {
            super("a new view has scanned the tail: " + plan);
        }
    }

    private static void checkNoScan(String plan) {
        if (plan.contains("Cache: not used")
                || RefreshChecker.sumMatches("Tail: (\\d+) rows read", plan) >= 10L * BATCH_ROW_COUNT) {
            throw new TailScanException(plan);
        }
    }

    private void createTrimmedTail(RefreshChecker checker) throws SQLException {
        cluster.execute(
                "CREATE TABLE events (t timestamptz, store integer, amount bigint) WITH (time_column = 't')",
                writeInsert(40, 30),
                "CALL sonmar.tier('events')");
        long cellCount = waitForSummaryStart(checker, Long.MAX_VALUE);
        writeTail(checker);
        // Until the changes are trimmed, a new view reads all of its store's rows in the tail.
        waitForSummaryStart(checker, cellCount + 20L * BATCH_ROW_COUNT / STORE_COUNT * 9 / 10);
    }

    /** The tail has both history and recent times. */
    private void writeTail(RefreshChecker checker) throws SQLException {
        for (int ageMinutes = 38; ageMinutes >= 0; ageMinutes -= 2) {
            cluster.execute(writeInsert(ageMinutes, 2));
            // A refresh reads each insert as a change set of its own.
            checker.checkRefresh(writePanel(nextStore - 1));
        }
    }

    /** Checks the answers of new views, until one starts from a summary with fewer than {@code maxReadRowCount} rows and cells. Returns their number. */
    private long waitForSummaryStart(RefreshChecker checker, long maxReadRowCount) {
        return await().atMost(TIMEOUT)
                .pollInterval(Duration.ofSeconds(1))
                .pollInSameThread()
                .until(
                        () -> {
                            String panel = writePanel(nextStore++);
                            List<String> plans = List.of(checker.explainRefresh(panel), checker.explainRefresh(panel));
                            assertThat(checker.checkRefresh(panel).rows()).isNotEmpty();
                            return plans.stream()
                                    .filter(plan -> plan.contains(CacheOutcome.FROM_SUMMARY
                                            .toCacheUse()
                                            .explanation()))
                                    .mapToLong(plan -> RefreshChecker.sumMatches("(\\d+) rows read", plan))
                                    .findFirst()
                                    .orElse(Long.MAX_VALUE);
                        },
                        readRowCount -> readRowCount < maxReadRowCount);
    }

    private static String writePanel(int store) {
        return "SELECT date_trunc('minute', t), count(*), sum(amount) FROM events WHERE t >= now() - interval '2 hours' AND store = %d GROUP BY 1 ORDER BY 1"
                .formatted(store);
    }

    /** The rows' times span {@code lengthMinutes}, and end {@code ageMinutes} before the test's start. 1% of them are an hour earlier. */
    private String writeInsert(int ageMinutes, int lengthMinutes) {
        return """
                INSERT INTO events SELECT timestamptz '%s' - (%d + %d * random() + CASE WHEN i %% 100 = 0 THEN 60 ELSE 0 END) * interval '1 minute',
                  i %% %d, (random() * 1e9)::bigint FROM generate_series(1, %d) i""".formatted(startTime, ageMinutes, lengthMinutes, STORE_COUNT, BATCH_ROW_COUNT);
    }
}
