package com.sonmar.testing.refresh;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables of retail-panels.sql, as statements that Sonmar and PostgreSQL both run. Rows are 10 seconds apart, and a basket has three. */
final class RetailTables {
    static final List<String> FACT_TABLES = List.of("events", "orders");
    static final List<String> ALL_TABLES = List.of("events", "orders", "products", "stores");

    private static final String START = "timestamptz '2024-06-01 00:00+00'";

    /** A smaller dimension is a build side. */
    private static final int MIN_PRODUCT_COUNT = 3900;

    private final Random random;
    private final int productCount;
    private int rowCount;

    RetailTables(long seed, int rowCount) {
        random = new Random(seed);
        this.rowCount = rowCount;
        productCount = Math.max(MIN_PRODUCT_COUNT, rowCount / 2);
    }

    /** Returns each panel for each fact table, with the placeholders of {@link #writePanel}. */
    static List<String> readPanels() throws IOException {
        return Resources.readLines(
                        Resources.getResource(RetailTables.class, "retail-panels.sql"), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> !line.startsWith("--"))
                .flatMap(line -> FACT_TABLES.stream().map(table -> line.replace("$facts", table)))
                .distinct()
                .toList();
    }

    /** {@code $now} becomes a time among those of the rows, with the fraction of a second of the expression {@code now}. */
    static String writePanel(String template, int step, String now) {
        return template.replace("$window", "t >= %s + interval '%d seconds'".formatted(START, 600 + 25 * step))
                .replace(
                        "$now",
                        "(%s + interval '%d seconds' + (%s - date_trunc('second', %<s)))"
                                .formatted(START, 20_000 + 25 * step, now));
    }

    /** {@code factOptions} follows the columns of the fact tables. */
    List<String> listDefinitions(String factOptions) {
        String columns =
                "t timestamptz, store integer, kind text, basket bigint, product integer, amount numeric(12,2), quantity integer, score float8, due timestamptz";
        return List.of(
                "CREATE TABLE events (id bigint, %s) %s".formatted(columns, factOptions),
                "CREATE TABLE orders (id bigint PRIMARY KEY, %s) %s".formatted(columns, factOptions),
                "CREATE TABLE products (product integer PRIMARY KEY, category text, cost numeric(8,2), weight float8)",
                "CREATE TABLE stores (store integer PRIMARY KEY, area text, rate numeric(6,3))",
                "INSERT INTO stores SELECT i, 'area' || i % 3, 1 + i / 8.0 FROM generate_series(0, 7) i",
                writeProducts(0, productCount),
                writeFacts("events", 0, rowCount, 0),
                writeFacts("orders", 0, rowCount, 0));
    }

    /** Returns a few new rows, late rows, updates and deletes of each large table. */
    List<String> drawChanges() {
        List<String> statements = new ArrayList<>();
        for (String table : FACT_TABLES) {
            statements.add(writeFacts(table, rowCount, 12, 0));
            statements.add(writeFacts(table, rowCount + 12, 3, random.nextInt(rowCount)));
        }
        rowCount += 15;
        statements.add("UPDATE orders SET %s WHERE id IN (%s)"
                .formatted(
                        FactRow.drawElement(
                                random,
                                List.of(
                                        "amount = amount + 900, score = -score",
                                        "kind = 'kind2', quantity = 5",
                                        "t = t - interval '3 hours', due = NULL",
                                        "basket = basket + 1, product = 7",
                                        "store = 2, due = due - interval '5 days'")),
                        drawKeys(rowCount)));
        statements.add("DELETE FROM orders WHERE id IN (%s)".formatted(drawKeys(rowCount)));
        statements.add("UPDATE products SET cost = cost + 0.25, category = 'c%d' WHERE product IN (%s)"
                .formatted(random.nextInt(6), drawKeys(productCount)));
        int product = random.nextInt(productCount);
        statements.add("DELETE FROM products WHERE product IN (%d, %s)".formatted(product, drawKeys(productCount)));
        statements.add(writeProducts(product, 1));
        return statements;
    }

    /** Returns a change of many rows, after which a view has forgotten its extremes, or drops its empty groups. */
    String drawLargeChange() {
        return FactRow.drawElement(
                random,
                List.of(
                        "DELETE FROM orders WHERE id > " + (rowCount - 900),
                        "DELETE FROM orders WHERE basket % 3 = " + random.nextInt(3) + " AND id % 5000 < 4000",
                        "UPDATE orders SET basket = basket + 1000000, amount = -amount WHERE id % 2 = 0",
                        "UPDATE products SET cost = cost + 1",
                        "UPDATE stores SET rate = rate + 0.5, area = 'area' || store % 2"));
    }

    /** Half of the keys are among the last. */
    private String drawKeys(int keyCount) {
        return IntStream.range(0, 6)
                .mapToObj(index -> Integer.toString(keyCount - 1 - random.nextInt(index % 2 == 0 ? 30 : keyCount)))
                .collect(Collectors.joining(", "));
    }

    /** The rows' times and baskets are those of {@code lateness} rows earlier. */
    private String writeFacts(String table, int firstId, int count, int lateness) {
        return """
                INSERT INTO %1$s SELECT i, %2$s + nullif(j, 700) * interval '10 seconds', i * 7 %% 10, 'kind' || i * i %% 7 %% 3, nullif(j / 3, 90),
                  i * 31 %% %3$d, nullif(i * 37 %% 9973, 5) / 4.0 - 100, nullif(i %% 7, 4), (i * 13 %% 701 - 350)::float8 / 4, %2$s + nullif(i * 17 %% %4$d, 3) * interval '30 seconds'
                FROM (SELECT i, i - %5$d j FROM generate_series(%6$d::bigint, %7$d) i) s""".formatted(table, START, productCount + 50, productCount, lateness, firstId, firstId + count - 1);
    }

    private static String writeProducts(int first, int count) {
        return "INSERT INTO products SELECT i, 'c' || i %% 5, nullif(i %% 41, 0) / 4.0, i %% 9 FROM generate_series(%d, %d) i"
                .formatted(first, first + count - 1);
    }
}
