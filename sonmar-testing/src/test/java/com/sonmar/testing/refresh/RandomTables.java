package com.sonmar.testing.refresh;

import static com.sonmar.testing.refresh.FactRow.drawElement;

import com.google.common.base.Ascii;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One seed's append-only, keyed and dimension tables, and random changes to them. SQL refers to them as {@code $events},
 * {@code $orders} and {@code $stores}, and to the columns that are renamed as {@code $t}, {@code $amount} and {@code $extra}.
 */
final class RandomTables implements AutoCloseable {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\w+)");
    private static final List<String> FACT_TABLES = List.of("$events", "$orders");
    private static final int INITIAL_ROW_COUNT = 3000;
    private static final int MAX_TRACED_LENGTH = 200;

    private final TestCluster cluster;
    private final SqlClient client;
    private final Random random;

    /** Erasures have their own source, so that a seed's other statements do not depend on them. */
    private final Random erasureRandom;

    private final Instant anchor;
    private final Path importDirectory;
    private final Consumer<String> trace;
    private final Map<String, String> names = new HashMap<>();
    private long nextId;

    /** Creates and fills the tables. {@code trace} receives the start of each statement. */
    RandomTables(TestCluster cluster, long seed, Instant anchor, Path importDirectory, Consumer<String> trace)
            throws SQLException, IOException {
        this.cluster = cluster;
        this.anchor = anchor;
        this.importDirectory = importDirectory;
        this.trace = trace;
        client = new SqlClient(cluster.openConnection());
        random = new Random(new Random(~seed).nextLong());
        erasureRandom = new Random(new Random(seed + Integer.MAX_VALUE).nextLong());
        List.of("events", "orders", "stores").forEach(table -> names.put(table, table + "_" + seed));
        execute(
                "CREATE TABLE $stores (store integer PRIMARY KEY, area text, rate numeric(6,3), zone text, opened timestamptz)");
        upsertStores(IntStream.range(1, FactRow.STORE_COUNT));
        for (String table : FACT_TABLES) {
            execute(FactRow.writeCreateTable(table, table.equals("$orders")));
            execute("ALTER TABLE " + table + " ADD $extra integer");
            if (random.nextInt(4) == 0) {
                importRows(table, LongStream.range(0, INITIAL_ROW_COUNT));
            } else {
                insertRows(table, LongStream.range(0, INITIAL_ROW_COUNT));
            }
        }
        nextId = INITIAL_ROW_COUNT;
    }

    /** Replaces the placeholders of names in {@code sql}, by a result of {@link #getNames}. */
    static String resolveNames(String sql, Map<String, String> names) {
        return PLACEHOLDER.matcher(sql).replaceAll(match -> names.getOrDefault(match.group(1), match.group(1)));
    }

    Map<String, String> getNames() {
        return Map.copyOf(names);
    }

    void applyChange() throws SQLException, IOException {
        switch (random.nextInt(10)) {
            case 0, 1 -> changeArchive();
            case 2 -> changeSchema();
            default -> changeRows();
        }
    }

    /** Changes no name. */
    void changeRows() throws SQLException {
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> insertRows("$events", drawNewIds());
            case 3 -> insertRows("$orders", drawNewIds());
            case 4, 5 -> insertRows("$orders", drawExistingIds(random));
            case 6 -> execute("DELETE FROM $orders WHERE " + drawCondition(random));
            case 7, 8, 9 -> execute("UPDATE $orders SET " + drawAssignment(random) + " WHERE " + drawCondition(random));
            case 10 -> upsertStores(random.ints(2, 0, FactRow.STORE_COUNT).distinct());
            default -> execute("DELETE FROM $stores WHERE store = " + random.nextInt(FactRow.STORE_COUNT));
        }
        while (erasureRandom.nextInt(5) == 0) {
            String condition = drawCondition(erasureRandom).replace("$orders", "$events");
            execute((erasureRandom.nextBoolean()
                            ? "DELETE FROM $events"
                            : "UPDATE $events SET " + drawAssignment(erasureRandom))
                    + " WHERE " + condition);
        }
    }

    @Override
    public void close() throws SQLException {
        try (client) {
            client.execute(resolveNames("DROP TABLE $events, $orders, $stores", names));
        }
    }

    private void changeArchive() throws SQLException, IOException {
        String table = drawElement(random, FACT_TABLES);
        switch (random.nextInt(12)) {
            case 0 -> importRows("$events", drawNewIds());
            case 1 -> {
                // The limit is at most a week before the anchor, so the rows around the anchor usually stay.
                long days = anchor.until(Instant.now()).toDays() + random.nextInt(8);
                execute("ALTER TABLE %s SET (retention = '%d days')".formatted(table, days));
                execute("CALL sonmar.expire('" + table + "')");
            }
            case 2, 3, 4 -> execute("CALL sonmar.compact('" + table + "')");
            case 5 -> execute("CALL sonmar.tier('$stores')");
            default -> execute("CALL sonmar.tier('" + table + "')");
        }
    }

    private void changeSchema() throws SQLException {
        String alter = "ALTER TABLE " + drawElement(random, FACT_TABLES);
        switch (random.nextInt(5)) {
            case 0 -> {
                String table = drawElement(random, List.of("events", "orders", "stores"));
                String newName = resolveNames("$" + table, names) + "r";
                execute("ALTER TABLE $" + table + " RENAME TO " + newName);
                names.put(table, newName);
            }
            case 1 -> {
                String column = drawElement(random, List.of("t", "amount", "extra"));
                String newName = column + "_" + nextId++;
                for (String table : FACT_TABLES) {
                    execute("ALTER TABLE " + table + " RENAME $" + column + " TO " + newName);
                }
                names.put(column, newName);
            }
            case 2 -> {
                execute(alter + " DROP $extra");
                execute(alter + " ADD $extra " + drawElement(random, List.of("integer", "bigint", "numeric(5,1)")));
            }
            case 3 -> {
                execute(alter + " RENAME store TO swapped");
                execute(alter + " RENAME quantity TO store");
                execute(alter + " RENAME swapped TO quantity");
            }
            default -> execute(alter + " ADD unused_" + nextId++ + " text");
        }
    }

    private String drawAssignment(Random source) {
        return drawElement(
                source,
                List.of(
                        "$amount = $amount + 1.5",
                        "$amount = NULL, score = 1",
                        "kind = 'kind" + source.nextInt(7) + "', $extra = 2",
                        "store = " + source.nextInt(FactRow.STORE_COUNT),
                        "quantity = quantity",
                        "$t = $t + interval '" + source.nextInt(-90, 90) + " minutes'",
                        "$t = '" + FactRow.drawTime(source, anchor) + "'"));
    }

    private String drawCondition(Random source) {
        return switch (source.nextInt(8)) {
            case 0 -> "$amount = (SELECT max($amount) FROM $orders) OR $t = (SELECT min($t) FROM $orders)";
            case 1 -> "score NOT BETWEEN -100 AND 100 AND id % 2 = " + source.nextInt(2);
            case 2 -> "kind >= 'kind5' OR customer = " + source.nextInt(400);
            default ->
                drawExistingIds(source).mapToObj(Long::toString).collect(Collectors.joining(", ", "id IN (", ")"));
        };
    }

    private LongStream drawNewIds() {
        long firstId = nextId;
        nextId += 1 + random.nextInt(40);
        return LongStream.range(firstId, nextId);
    }

    /** Half of the draws are from a few keys, which therefore change several times between two refreshes. */
    private LongStream drawExistingIds(Random source) {
        return source.longs(1 + source.nextInt(30), 0, source.nextBoolean() ? 40 : nextId)
                .distinct();
    }

    private void insertRows(String table, LongStream ids) throws SQLException {
        execute("INSERT INTO %s (%s, $extra) VALUES %s"
                .formatted(
                        table,
                        FactRow.COLUMNS.stream()
                                .map(column -> "$" + column.name())
                                .collect(Collectors.joining(", ")),
                        drawRows(ids).stream()
                                .map(row -> "(" + row.writeLiterals() + ", " + random.nextInt(3) + ")")
                                .collect(Collectors.joining(", "))));
    }

    private void importRows(String table, LongStream ids) throws IOException {
        String name = resolveNames(table, names);
        trace.accept("sonmar import --table " + name);
        FactRow.importRows(cluster, name, drawRows(ids), column -> names.getOrDefault(column, column), importDirectory);
    }

    private List<FactRow> drawRows(LongStream ids) {
        return ids.mapToObj(id -> FactRow.drawRow(random, id, anchor)).toList();
    }

    private void upsertStores(IntStream stores) throws SQLException {
        execute(stores.mapToObj(store -> "(%d, 'area%d', %s, '%s', '%s')"
                        .formatted(
                                store,
                                random.nextInt(3),
                                random.nextInt(1, 20) / 8.0,
                                drawElement(random, List.of(ClockChange.values()))
                                        .getTimeZone(),
                                FactRow.drawTime(random, anchor)))
                .collect(Collectors.joining(", ", "INSERT INTO $stores VALUES ", "")));
    }

    private void execute(String template) throws SQLException {
        String sql = resolveNames(template, names);
        trace.accept(Ascii.truncate(sql, MAX_TRACED_LENGTH, "..."));
        client.execute(sql);
    }
}
