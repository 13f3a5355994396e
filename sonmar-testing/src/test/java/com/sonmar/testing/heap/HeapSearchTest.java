package com.sonmar.testing.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link HeapLoad} on small heaps, at two sizes, singly and together. Each gives the right answer or is refused, and no node exits.
 * Eight consecutive seeds have each shape of table, with and without a key. A seed also decides what is tiered, and the order of the loads.
 */
class HeapSearchTest {
    private static final int FIRST_SEED = Integer.getInteger("heap.first-seed", 0);
    private static final int SEED_COUNT = Integer.getInteger("heap.seeds", 1);

    private static final String HEAP_OPTION = "-Xmx" + System.getProperty("heap.size", "256m");
    private static final String LOAD_PATTERN = System.getProperty("heap.loads", ".*");

    /** The loads that also run at scale 10, where all of them take ten minutes. */
    private static final String LARGE_LOAD_PATTERN =
            System.getProperty("heap.large-loads", "aggregation|UPDATE|panel of top keys");

    private static final int CLIENT_COUNT = 8;

    /** Too little memory or other resources, a stated limit, or a conflict with another load. */
    private static final Set<String> REFUSAL_STATES = Set.of("53000", "53200", "54000", "40001");

    private final TestCluster cluster = TestCluster.startOptimized(options -> options.setNodeCount(Role.WORKER, 2)
            .addJvmOption(Role.GATEWAY, HEAP_OPTION)
            .addJvmOption(Role.WORKER, HEAP_OPTION)
            .addJvmOption(Role.TIERING, HEAP_OPTION)
            .putSetting("log.shards", "4")
            // The loads saturate the cores, and a worker that is only slow must not count as failed.
            .putSetting("query.worker-timeout", "2m")
            .putSetting("query.retry-timeout", "5m")
            .putSetting("metadata.session-timeout", "2m"));

    static IntStream listSeeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void answersOrRefusesEachLoadAndNoNodeExits(int seed) {
        runWhileAllNodesRun(() -> runSeed(seed));
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void backfillsViewsWithManyGroupsAndManyMeasuresTogether() {
        List<HeapTable> tables = List.of(
                new HeapTable("many_groups", HeapTable.Shape.MANY_ROWS, false, 3),
                new HeapTable("many_measures", HeapTable.Shape.MANY_COLUMNS, false, 3));
        HeapLoad load = new HeapLoad("INSERT and materialized view", (client, table) -> {
            loadRows(client, table, 0);
            HeapLoad.backfillView(client, table);
        });

        runWhileAllNodesRun(() -> assertThat(
                        TaskGroup.mapConcurrently(tables, tables.size(), table -> runLoad(load, table)))
                .containsOnly(true));
    }

    private void runWhileAllNodesRun(Runnable work) {
        FutureTask<Void> search = new FutureTask<>(work, null);
        Thread.startVirtualThread(search);
        try {
            // A statement may wait without end for a node that has exited.
            do {
                Futures.sleep(Duration.ofMillis(200));
                assertThat(cluster.getProcesses().getNodes())
                        .as("the nodes that have exited")
                        .filteredOn(node -> !node.isRunning())
                        .extracting(node -> node.name() + ": " + readLastLines(node.logFile()))
                        .isEmpty();
            } while (!search.isDone());
            Futures.getResult(search);
        } finally {
            search.cancel(true);
        }
    }

    private static String readLastLines(Path logFile) {
        try {
            List<String> lines = Files.readAllLines(logFile);
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runSeed(int seed) {
        Random random = new Random(seed);
        HeapTable.Shape[] shapes = HeapTable.Shape.values();
        for (int scale : List.of(1, 10)) {
            HeapTable table =
                    new HeapTable("scale_" + scale, shapes[seed % shapes.length], seed / shapes.length % 2 == 0, scale);
            int tieredInsertCount = random.nextInt(table.listInserts().size() + 1);
            assertThat(runLoad(
                            new HeapLoad("INSERT", (client, _) -> loadRows(client, table, tieredInsertCount)), table))
                    .as("whether %s was loaded", table)
                    .isTrue();
            List<HeapLoad> loads = HeapLoad.ALL.stream()
                    .filter(load -> load.name().matches(scale == 1 ? LOAD_PATTERN : LARGE_LOAD_PATTERN))
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(loads, random);

            List<HeapLoad> answeredLoads =
                    loads.stream().filter(load -> runLoad(load, table)).toList();
            TaskGroup.mapConcurrently(loads, CLIENT_COUNT, load -> runLoad(load, table));

            assertThat(answeredLoads)
                    .as("the loads that %s answered singly", table)
                    .hasSizeGreaterThanOrEqualTo(loads.size() / 2);
            runLoad(new HeapLoad("final tiering", HeapLoad::archiveRows), table);
        }
    }

    private static void loadRows(SqlClient client, HeapTable table, int tieredInsertCount) throws SQLException {
        table.createTable(client);
        client.execute(table.formatSql("CALL sonmar.pause_tiering('{table}')"));
        List<String> inserts = table.listInserts();
        for (int index = 0; index < inserts.size(); index++) {
            client.execute(inserts.get(index));
            if (index + 1 == tieredInsertCount || index + 1 == inserts.size()) {
                client.execute(table.formatSql("CALL sonmar.resume_tiering('{table}')"));
            }
            if (index + 1 == tieredInsertCount) {
                client.execute(table.formatSql("CALL sonmar.tier('{table}')"));
            }
        }
    }

    /** Returns false if {@code load} was refused. */
    private boolean runLoad(HeapLoad load, HeapTable table) {
        long startNanos = System.nanoTime();
        System.out.printf("Starting %s on %s%n", load, table);
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            load.action().runOn(client, table);
            System.out.printf("Answered %s in %d ms%n", load, (System.nanoTime() - startNanos) / 1_000_000);
            return true;
        } catch (SQLException e) {
            if (!REFUSAL_STATES.contains(String.valueOf(e.getSQLState()))) {
                throw new AssertionError("%s on %s failed with SQLSTATE %s".formatted(load, table, e.getSQLState()), e);
            }
            System.out.printf(
                    "Refused %s in %d ms: %s%n", load, (System.nanoTime() - startNanos) / 1_000_000, e.getMessage());
            return false;
        }
    }
}
