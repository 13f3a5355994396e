package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After each of a random sequence of writes, tiering, compaction and expiry, every retained snapshot plus its log gives
 * the rows of a model. {@code -Dsonmar.seed=N} runs another seed.
 */
class SnapshotEquivalenceTest {
    private static final int STEP_COUNT = 60;
    private static final int MAX_STEP_COUNT = 4 * STEP_COUNT;
    private static final int MIN_SNAPSHOT_COUNT = 9;
    private static final int KEY_COUNT = 120;
    private static final long FIRST_SECOND =
            Instant.parse("2024-03-01T00:00:00Z").getEpochSecond();
    private static final long RECENT_SECOND = FIRST_SECOND + 30_000;
    private static final String QUERY = "SELECT id, amount, extract(epoch FROM changed_at)::bigint FROM ";

    private static InProcessDatabase database;

    private final Map<Long, Row> orders = new TreeMap<>();
    private final List<Row> events = new ArrayList<>();
    /** The states since the pin was last moved. */
    private final List<State> states = new ArrayList<>();

    private final List<String> steps = new ArrayList<>();
    private final Set<Long> snapshotIds = new HashSet<>();
    private final Set<String> filePaths = new HashSet<>();
    private Random random;
    private Pin pin;

    private record Row(long id, long amount, @Nullable Long second) {
        String toSql() {
            return "(%d, %d, %s)"
                    .formatted(id, amount, second == null ? "NULL::timestamptz" : "to_timestamp(" + second + ")");
        }

        List<String> toText() {
            return Arrays.asList("" + id, "" + amount, second == null ? null : "" + second);
        }
    }

    private record State(Cut cut, Map<String, List<Row>> rowsByTable) {}

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(
                directory,
                Map.of(
                        "log.shards",
                        "3",
                        "tiering.interval",
                        "1h",
                        "cut.retention",
                        "1ms",
                        "worker.tail-retention",
                        "50ms"));
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    static LongStream listSeeds() {
        Long seed = Long.getLong("sonmar.seed");
        return seed == null ? LongStream.rangeClosed(1, 3) : LongStream.of(seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void everyRetainedSnapshotPlusItsLogEqualsTheModel(long seed) {
        random = new Random(seed);
        database.execute(
                "CREATE TABLE events (id bigint, amount bigint, changed_at timestamptz) WITH (buckets = 7, time_column = 'changed_at')");
        database.execute(
                "CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint, changed_at timestamptz) WITH (buckets = 7, time_column = 'changed_at')");
        pin = acquireLatestPin();
        try {
            // A call of sonmar.tier commits no snapshot unless the log has grown, so a seed may need further steps.
            for (int step = 0; step < (snapshotIds.size() < MIN_SNAPSHOT_COUNT ? MAX_STEP_COUNT : STEP_COUNT); step++) {
                runRandomStep();
                checkSnapshots(recordState());
                checkSnapshots(states.get(random.nextInt(states.size())));
            }
            movePinAndExpire("orders");
            assertThat(snapshotIds).as("the snapshots that were read").hasSizeGreaterThanOrEqualTo(MIN_SNAPSHOT_COUNT);
            // The pin's release reaches the metadata asynchronously, so the first expiry may still see it.
            await("deletion of a file that was read")
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> {
                        database.execute("CALL sonmar.expire('orders')");
                        return filePaths.stream()
                                .anyMatch(path ->
                                        database.archive.getStore().list(path).isEmpty());
                    });
            checkSnapshots(recordState());
        } catch (SQLException | RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed %d failed (-Dsonmar.seed=%d) after:%n%s".formatted(seed, seed, String.join("\n", steps)), e);
        } finally {
            pin.close();
            database.execute("DROP TABLE events, orders");
        }
    }

    private void runRandomStep() throws SQLException {
        String table = random.nextInt(3) == 0 ? "events" : "orders";
        long firstKey = random.nextInt(KEY_COUNT);
        long endKey = firstKey + random.nextInt(1, KEY_COUNT / 3);
        String predicate = " WHERE id >= %d AND id < %d".formatted(firstKey, endKey);
        List<Row> selected = orders.values().stream()
                .filter(row -> row.id() >= firstKey && row.id() < endKey)
                .toList();
        switch (random.nextInt(14)) {
            case 0, 1 -> events.addAll(insertRows("events"));
            case 2, 3, 4 -> insertRows("orders").forEach(row -> orders.put(row.id(), row));
            case 5 -> {
                assertThat(execute("UPDATE orders SET amount = amount + 1" + predicate))
                        .isEqualTo(selected.size());
                selected.forEach(row -> orders.put(row.id(), new Row(row.id(), row.amount() + 1, row.second())));
            }
            case 6 -> {
                Long second = drawSecond();
                assertThat(execute("UPDATE orders SET changed_at = to_timestamp(" + second + "::bigint)" + predicate))
                        .isEqualTo(selected.size());
                selected.forEach(row -> orders.put(row.id(), new Row(row.id(), row.amount(), second)));
            }
            case 7 -> {
                assertThat(execute("DELETE FROM orders" + predicate)).isEqualTo(selected.size());
                selected.forEach(row -> orders.remove(row.id()));
            }
            case 8, 9, 10 -> execute("CALL sonmar.tier('" + table + "')");
            case 11, 12 -> execute("CALL sonmar.compact('" + table + "')");
            default -> movePinAndExpire(table);
        }
    }

    private void movePinAndExpire(String table) throws SQLException {
        try (Pin _ = pin) {
            pin = acquireLatestPin();
        }
        states.clear();
        execute("CALL sonmar.expire('" + table + "')");
    }

    private State recordState() throws SQLException {
        Cut cut = Cut.parseToken(database.client.queryValue("SELECT sonmar.current_cut()"));
        states.add(new State(cut, Map.of("events", List.copyOf(events), "orders", List.copyOf(orders.values()))));
        return states.getLast();
    }

    /** The rows may repeat a key. */
    private List<Row> insertRows(String table) throws SQLException {
        List<Row> rows = Stream.generate(() -> new Row(random.nextInt(KEY_COUNT), random.nextInt(1000), drawSecond()))
                .limit(random.nextInt(1, 60))
                .toList();
        execute(rows.stream()
                .map(Row::toSql)
                .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
        return rows;
    }

    /** Returns a time on one day, a time that is up to five years late, or null. */
    private @Nullable Long drawSecond() {
        return switch (random.nextInt(6)) {
            case 0 -> null;
            case 1 -> FIRST_SECOND - random.nextInt(150_000_000);
            default -> FIRST_SECOND + random.nextInt(80_000);
        };
    }

    /** Reads the state's log positions from the snapshot of each catalog version between the pin and the state. */
    private void checkSnapshots(State state) throws SQLException {
        Set<TableEntry> checkedEntries = new HashSet<>();
        for (long version = pin.getVersion(); version <= state.cut().catalogVersion(); version++) {
            // A timestamp less than a minute ahead passes the age check; the pin decides what is retained.
            String token = new Cut(
                            version,
                            state.cut().positions(),
                            ChronoUnit.MICROS.between(
                                    Instant.EPOCH, Instant.now().plusSeconds(50)))
                    .toToken();
            for (TableEntry entry : database.node
                    .metadata()
                    .getCatalogStore()
                    .getVersion(version)
                    .getTables()) {
                if (checkedEntries.add(entry)) {
                    checkTable(
                            entry,
                            token,
                            state.rowsByTable().get(entry.definition().name()));
                }
            }
        }
        assertThat(checkedEntries).isNotEmpty();
    }

    private void checkTable(TableEntry entry, String token, List<Row> expectedRows) throws SQLException {
        String query = addCutHint(QUERY, token) + entry.definition().name();
        checkRows(query, expectedRows.stream());
        // Pruning by time must not uncover an older version of a key whose newest version is outside the range.
        checkRows(
                query + " WHERE changed_at >= to_timestamp(" + RECENT_SECOND + ")",
                expectedRows.stream().filter(row -> row.second() != null && row.second() >= RECENT_SECOND));
        if (entry.archive() != null) {
            snapshotIds.add(entry.archive().snapshotId());
            database.archive.loadSnapshot(entry).planFiles(ScanBounds.ALL).forEach(file -> filePaths.add(file.path()));
        }
    }

    private static void checkRows(String query, Stream<Row> expectedRows) throws SQLException {
        assertThat(database.client.queryRows(query).stream()
                        .map(List::toString)
                        .sorted()
                        .toList())
                .as(query)
                .isEqualTo(expectedRows
                        .map(row -> row.toText().toString())
                        .sorted()
                        .toList());
    }

    private static Pin acquireLatestPin() {
        MetadataClient metadata = database.node.metadata();
        return metadata.getPinRegistry()
                .acquire(metadata.getCatalogStore().readLatest().getVersion());
    }

    private int execute(String sql) throws SQLException {
        steps.add(sql);
        return database.client.execute(sql);
    }
}
