package com.sonmar.benchmark.chaos.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import com.sonmar.benchmark.chaos.history.CutState;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Query;
import com.sonmar.benchmark.chaos.history.Query.Shape;
import com.sonmar.benchmark.chaos.history.Query.Window;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.Rerun;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws random queries, runs them and records their results. */
final class Readers {
    private static final String CUT_EXPIRED = "72000";
    private static final String WARNING = "01000";
    private static final int CACHE_ATTEMPT_COUNT = 4;
    private static final long SECOND_MICROS = 1_000_000;
    private static final Duration MAX_RERUN_AGE = Duration.ofMinutes(1);
    private static final int HTTP_PERCENT = 15;
    private static final int TRANSACTION_PERCENT = 10;
    private static final Duration TRANSACTION_DURATION = Duration.ofMillis(500);
    private static final Duration CUT_STATE_TIMEOUT = Duration.ofSeconds(20);

    private final Gateways gateways;
    private final long maxRerunAgeMicros;
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    private final Queue<Rerun> reruns = new ConcurrentLinkedQueue<>();
    private final NavigableMap<Long, Read> readsByStart = new ConcurrentSkipListMap<>();
    private final Interner<StoredRow> orderVersions = Interners.newStrongInterner();

    /** {@code repeatedLines} is a second result from the same {@code REPEATABLE READ} transaction. */
    private record Answer(
            Gateway gateway,
            Interval interval,
            List<String> lines,
            String token,
            @Nullable List<String> repeatedLines) {}

    /** Some reruns are older than {@code cutRetention}, where they may fail but must not differ. */
    Readers(Gateways gateways, Duration cutRetention) {
        this.gateways = gateways;
        this.maxRerunAgeMicros = Math.min(cutRetention.toNanos() * 6 / 5, MAX_RERUN_AGE.toNanos()) / 1000;
    }

    List<Read> getReads() {
        return List.copyOf(reads);
    }

    List<Rerun> getReruns() {
        return List.copyOf(reruns);
    }

    /** Draws from few shapes and window lengths, so that panels repeat as a dashboard's do. */
    static Query drawQuery(Random random, Table table) {
        Shape shape = Writers.pickOne(
                random,
                Shape.SUMS,
                Shape.SUMS,
                Shape.TIMELINE,
                Shape.PIVOT,
                Shape.EXTREMES,
                Shape.EXTREMES,
                Shape.ROWS,
                Shape.UNORDERED,
                Shape.INEXACT);
        Integer channel = random.nextInt(3) == 0 ? random.nextInt(Row.CHANNEL_COUNT) : null;
        long nowMicros = Micros.readClock();
        if (shape == Shape.ROWS) {
            long startMicros = nowMicros - random.nextLong(20 * SECOND_MICROS);
            long lengthMicros = table == Table.EVENTS ? SECOND_MICROS / 10 : 5 * SECOND_MICROS;
            return new Query(shape, table, new Window.Fixed(startMicros, startMicros + lengthMicros), channel);
        }
        int seconds = Writers.pickOne(random, 5, 30, 90);
        Window window = switch (random.nextInt(5)) {
            case 0 -> new Window.Unbounded();
            case 1, 2 -> new Window.Trailing(seconds);
            default -> new Window.Fixed(nowMicros - seconds * SECOND_MICROS, nowMicros);
        };
        return new Query(shape, table, window, channel);
    }

    /** Runs a query on a fresh cut, and then reads that cut's state from any gateway. */
    void runQuery(Random random, Query query) throws SQLException {
        // The text of a floating-point value differs between the protocols, and only modelled results have none.
        boolean usesHttp = query.isModelled() && random.nextInt(100) < HTTP_PERCENT;
        boolean usesTransaction = random.nextInt(100) < TRANSACTION_PERCENT;
        Answer answer = gateways.sendOnce(
                random,
                gateway -> usesHttp ? queryOverHttp(gateway, query) : queryOverSql(gateway, query, usesTransaction));
        answer.gateway().recordRead(answer.interval().startMicros());
        CutState cut = gateways.sendWithRetries(
                random, CUT_STATE_TIMEOUT, gateway -> readCutState(gateway, answer.token(), query.table()));
        Read read =
                new Read(query, answer.interval(), answer.gateway().toString(), answer.token(), answer.lines(), cut);
        reads.add(read);
        readsByStart.put(read.interval().startMicros(), read);
        if (answer.repeatedLines() != null) {
            reruns.add(new Rerun(
                    read, read.interval(), read.gateway() + " in its transaction", true, answer.repeatedLines()));
        }
    }

    void rerunQuery(Random random) throws SQLException {
        Map.Entry<Long, Read> earlier =
                readsByStart.floorEntry(Micros.readClock() - random.nextLong(maxRerunAgeMicros));
        Read original = requireNonNull(earlier == null ? readsByStart.firstEntry() : earlier)
                .getValue();
        boolean isCacheEnabled = random.nextBoolean();
        reruns.add(gateways.sendOnce(random, gateway -> {
            long startMicros = Micros.readClock();
            List<String> lines;
            try {
                lines = gateway.runInSession(statement -> {
                    statement.execute("SET sonmar.cut = '" + original.token() + "'; SET sonmar.cache = "
                            + (isCacheEnabled ? "on" : "off"));
                    List<String> result =
                            Gateway.queryLines(statement, original.query().toSql());
                    statement.execute("RESET sonmar.cut; RESET sonmar.cache");
                    return result;
                });
            } catch (SQLException e) {
                if (!CUT_EXPIRED.equals(e.getSQLState())) {
                    throw e;
                }
                lines = null;
            }
            return new Rerun(original, Interval.endNow(startMicros), gateway.toString(), isCacheEnabled, lines);
        }));
    }

    /** Fails unless the cache answers one of the workload's aggregates, so that a run which bypasses it cannot pass. */
    void requireCacheUse(Random random) throws SQLException {
        Table table = Writers.pickOne(random, Table.EVENTS, Table.ORDERS);
        Query query = Stream.generate(() -> drawQuery(random, table))
                .filter(drawn -> drawn.isModelled() && drawn.shape() != Shape.ROWS)
                .findFirst()
                .orElseThrow();
        for (int attempt = 0; attempt < CACHE_ATTEMPT_COUNT; attempt++) {
            List<String> plan = gateways.sendOnce(
                    random,
                    gateway -> gateway.runInSession(
                            statement -> Gateway.queryLines(statement, "EXPLAIN ANALYZE " + query.toSql())));
            if (plan.stream().anyMatch(line -> line.contains("Cache: used"))) {
                return;
            }
        }
        throw new SQLException("the cache did not answer a repeated aggregate of " + table.getSqlName(), WARNING);
    }

    /** Reads one bucket at a time, which bounds the size of each result. */
    List<StoredRow> readAllEvents(Random random, Duration timeout) throws SQLException {
        List<StoredRow> rows = new ArrayList<>();
        for (int bucket = 0; bucket < Table.BUCKET_COUNT; bucket++) {
            String sql = "SELECT " + StoredRow.SELECT_LIST + " FROM " + Table.EVENTS.getSqlName() + " WHERE _bucket = "
                    + bucket;
            gateways.sendWithRetries(
                            random,
                            timeout,
                            gateway -> gateway.runInSession(statement -> Gateway.queryLines(statement, sql)))
                    .forEach(line -> rows.add(StoredRow.parseLine(line)));
        }
        return rows;
    }

    private static Answer queryOverHttp(Gateway gateway, Query query) throws SQLException {
        long startMicros = Micros.readClock();
        JsonNode reply = gateway.postQuery(query.toSql());
        List<String> lines = Streams.stream(reply.path("rows"))
                .map(row -> Streams.stream(row).map(JsonNode::asText).collect(Collectors.joining(",")))
                .toList();
        return new Answer(
                gateway, Interval.endNow(startMicros), lines, reply.path("cut").asText(), null);
    }

    private static Answer queryOverSql(Gateway gateway, Query query, boolean usesTransaction) throws SQLException {
        return gateway.runInSession(statement -> {
            long startMicros = Micros.readClock();
            if (usesTransaction) {
                statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            }
            List<String> lines = Gateway.queryLines(statement, query.toSql());
            Interval interval = Interval.endNow(startMicros);
            String token = Gateway.queryLines(statement, "SHOW sonmar.last_cut").getFirst();
            List<String> repeatedLines = null;
            if (usesTransaction) {
                Futures.sleep(TRANSACTION_DURATION);
                repeatedLines = Gateway.queryLines(statement, query.toSql());
                statement.execute("COMMIT");
            }
            return new Answer(gateway, interval, lines, token, repeatedLines);
        });
    }

    private CutState readCutState(Gateway gateway, String token, Table readTable) throws SQLException {
        String select = "SELECT /*+ cut('" + token + "') */ ";
        return gateway.runInSession(statement -> {
            List<List<String>> rows = Gateway.queryLines(
                            statement,
                            select
                                    + "table_name, archive_offset, end_offset, (extract(epoch FROM now()) * 1000000)::bigint"
                                    + " FROM sonmar.cut_offsets('" + token + "') ORDER BY bucket")
                    .stream()
                    .map(Splitter.on(',')::splitToList)
                    .toList();
            List<StoredRow> orders = readTable != Table.ORDERS
                    ? null
                    : Gateway.queryLines(statement, Query.ALL_ORDERS.toSql().replace("SELECT ", select)).stream()
                            .map(line -> orderVersions.intern(StoredRow.parseLine(line)))
                            .toList();
            return new CutState(
                    Long.parseLong(rows.getFirst().get(3)), collectOffsets(rows, 1), collectOffsets(rows, 2), orders);
        });
    }

    private static Map<Table, ImmutableLongArray> collectOffsets(List<List<String>> rows, int column) {
        return Maps.toMap(
                List.of(Table.values()),
                table -> ImmutableLongArray.copyOf(rows.stream()
                        .filter(row -> row.getFirst().equals(table.getSqlName()))
                        .mapToLong(row -> Long.parseLong(row.get(column)))));
    }
}
