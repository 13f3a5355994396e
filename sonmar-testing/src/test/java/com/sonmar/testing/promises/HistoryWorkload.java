package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.union.Cut;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Concurrent writers and readers of an append-only and a keyed table on both gateways. Every answer is checked. */
final class HistoryWorkload implements AutoCloseable {
    private static final int WRITERS_PER_TABLE = 2;
    private static final Duration STEP_DELAY = Duration.ofMillis(20);

    /** The errors that a failed object store or worker may cause. */
    private static final Set<String> OUTAGE_STATES = Set.of("58000", "58030");

    final BackgroundTasks tasks = new BackgroundTasks();
    private final TestCluster cluster;
    private final Duration retention;
    private final List<SqlClient> clients = new ArrayList<>();
    private final List<WriteHistory> histories;
    private final Map<String, AtomicLong> verifiedReadCounts = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> unionSnapshotIds = new ConcurrentHashMap<>();
    private final AtomicLong errorCount = new AtomicLong();
    private volatile boolean areErrorsAllowed;

    HistoryWorkload(TestCluster cluster, Duration retention) throws SQLException {
        this.cluster = cluster;
        this.retention = retention;
        histories = List.of(
                new WriteHistory(openClient(), "events", false), new WriteHistory(openClient(), "orders", true));
        for (WriteHistory history : histories) {
            verifiedReadCounts.put(history.getTable(), new AtomicLong());
            unionSnapshotIds.put(history.getTable(), ConcurrentHashMap.newKeySet());
            for (int index = 0; index < WRITERS_PER_TABLE; index++) {
                HistoryWriter writer = new HistoryWriter(
                        cluster,
                        openClient(),
                        history,
                        history.listKeysOfWriter(index, WRITERS_PER_TABLE),
                        this::recordError);
                tasks.repeatStep(STEP_DELAY, writer::writeChanges);
            }
            SqlClient first = openClient();
            SqlClient second = openClient();
            tasks.repeatStep(STEP_DELAY, () -> readAndCheck(history, first, second));
            SqlClient third = openClient();
            SqlClient fourth = openClient();
            tasks.repeatStep(STEP_DELAY, () -> readAndCheck(history, fourth, third));
        }
    }

    /** Returns a connection to the gateway after the previous one. The workload closes it. */
    SqlClient openClient() throws SQLException {
        clients.add(PromiseClusters.connect(cluster, clients.size()));
        return clients.getLast();
    }

    void allowOutageErrors() {
        areErrorsAllowed = true;
    }

    long getErrorCount() {
        return errorCount.get();
    }

    void waitForVerifiedReads(int readCount) {
        tasks.waitForIncrease(
                "verified reads",
                () -> verifiedReadCounts.values().stream()
                        .mapToLong(AtomicLong::get)
                        .min()
                        .orElseThrow(),
                readCount);
    }

    /** Waits until verified reads of each table have combined {@code snapshotCount} more snapshots with a log tail. */
    void waitForSnapshots(int snapshotCount) {
        tasks.waitForIncrease(
                "union reads of new snapshots",
                () -> unionSnapshotIds.values().stream()
                        .mapToLong(Set::size)
                        .min()
                        .orElseThrow(),
                snapshotCount);
    }

    @Override
    public void close() throws SQLException, InterruptedException {
        try {
            tasks.close();
        } finally {
            for (SqlClient client : clients) {
                client.close();
            }
        }
    }

    private void readAndCheck(WriteHistory history, SqlClient client, SqlClient otherGateway) throws SQLException {
        int[] minimumEnds = history.getCommittedEnds();
        String token = null;
        try {
            List<List<String>> rows = client.queryRows(history.getQuery());
            token = client.queryValue("SHOW sonmar.last_cut");
            List<List<String>> offsets = client.queryRows(
                    "SELECT end_offset, archive_offset, snapshot_id FROM sonmar.cut_offsets('%s') WHERE table_name = '%s' ORDER BY bucket"
                            .formatted(token, history.getTable()));
            history.checkRead(
                    minimumEnds,
                    offsets.stream()
                            .mapToInt(row -> Integer.parseInt(row.get(0)))
                            .toArray(),
                    rows);
            assertThat(otherGateway.queryRows(PromiseClusters.addCutHint(history.getQuery(), token)))
                    .as("the rerun of %s", token)
                    .isEqualTo(rows);

            verifiedReadCounts.get(history.getTable()).incrementAndGet();
            if (offsets.stream()
                    .anyMatch(row -> !row.get(1).equals("0") && !row.get(1).equals(row.get(0)))) {
                unionSnapshotIds.get(history.getTable()).add(offsets.getFirst().get(2));
            }
        } catch (SQLException e) {
            if (token == null || !e.getSQLState().equals("72000") || !isExpired(token)) {
                recordError(e);
            }
        }
    }

    private boolean isExpired(String token) {
        return Instant.EPOCH
                .plus(Cut.parseToken(token).timestampMicros(), ChronoUnit.MICROS)
                .plus(retention)
                .isBefore(Instant.now());
    }

    private void recordError(SQLException error) {
        if (!areErrorsAllowed || !OUTAGE_STATES.contains(error.getSQLState())) {
            throw new AssertionError("unexpected SQLSTATE " + error.getSQLState(), error);
        }
        errorCount.incrementAndGet();
    }
}
