package com.sonmar.testing.refresh;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The table of combinations in docs/dashboards.md says of each whether its refresh is incremental. */
class CombinedPanelsTest {
    /** An incremental panel has its views after three executions. */
    private static final int MIN_ROUND_COUNT = 6;

    /** A loaded worker may need more executions. */
    private static final int MAX_ROUND_COUNT = 100;

    private static final Pattern RECOMPUTED_STAGE =
            Pattern.compile("Cache: [a-z ]*\\((?!a view was refreshed\\)|a copy of a small table\\))");

    /** Each panel replaces $id by its own number, so that it cannot refresh a view that another one has computed. */
    private static final String WINDOW = "t > now() - interval '1 day' AND quantity <> -$id";

    private static final String JOIN =
            "(SELECT t, category AS store, customer, quantity FROM events JOIN products USING (product) WHERE "
                    + WINDOW;
    private static final String SEMI_JOIN =
            "events WHERE " + WINDOW + " AND customer IN (SELECT customer FROM orders WHERE ";
    private static final String IS_DUE = "due < now() AND quantity <> -$id";

    private static final Map<String, List<String>> INPUTS_BY_HEADING = Map.of(
            "One table", List.of("events WHERE " + WINDOW),
            "A join or semi-join to a large table that changes", List.of(JOIN + ") joined", SEMI_JOIN + WINDOW + ")"),
            "`due < now()` on its only table", List.of("orders WHERE " + IS_DUE),
            "`due < now()` on a large joined table or subquery",
                    List.of(JOIN + " AND expires < now() AND cost <> -$id) joined", SEMI_JOIN + IS_DUE + ")"));

    private static final Map<String, List<String>> QUERIES_BY_HEADING = Map.of(
            "Ordinary aggregates, distinct counts and percentiles",
            List.of(
                    "SELECT store, sum(quantity) FROM %s GROUP BY 1",
                    "SELECT store, count(DISTINCT quantity) FROM %s GROUP BY 1",
                    "SELECT store, percentile_cont(0.5) WITHIN GROUP (ORDER BY quantity) FROM %s GROUP BY 1"),
            "An aggregate of an aggregate",
            List.of("SELECT avg(n) FROM (SELECT customer, count(*) n FROM %s GROUP BY 1) counts"),
            "Other `DISTINCT` aggregates, such as `sum(DISTINCT x)`",
            List.of("SELECT store, sum(DISTINCT quantity) FROM %s GROUP BY 1"),
            "`ROLLUP` and other grouping sets",
            List.of("SELECT store, sum(quantity) FROM %s GROUP BY ROLLUP (1)"),
            "The latest or top rows of each group, over rows",
            List.of("SELECT DISTINCT ON (store) store, t, quantity FROM %s ORDER BY store, t DESC"),
            "A window function under an aggregate",
            List.of(
                    "SELECT store, avg(gap) FROM (SELECT store, t - lag(t) OVER (PARTITION BY customer ORDER BY t) gap FROM %s) gaps GROUP BY 1"),
            "`string_agg` and other lists",
            List.of("SELECT store, string_agg(quantity::text, ',' ORDER BY t) FROM %s GROUP BY 1"));

    private record Panel(String sql, boolean isIncremental) {}

    @Test
    void exactlyTheDocumentedCombinationsAreComputedAgain() throws IOException, SQLException {
        List<Panel> panels = readDocumentedPanels();
        try (TestCluster cluster = RefreshChecker.startCluster();
                RefreshChecker checker = new RefreshChecker(cluster, "UTC")) {
            createTables(cluster);
            Set<Panel> pendingPanels = new HashSet<>(panels);
            for (int round = 1; !pendingPanels.isEmpty(); round++) {
                assertThat(round).as("never refreshed: %s", pendingPanels).isLessThanOrEqualTo(MAX_ROUND_COUNT);
                checker.execute("INSERT INTO events VALUES (now(), 1, 1, 1, 1)");
                checker.execute("UPDATE orders SET quantity = quantity + 1 WHERE id = 1");
                checker.execute("UPDATE products SET category = category + 1, cost = cost + 1 WHERE product = 1");
                for (Panel panel :
                        panels.stream().filter(pendingPanels::contains).toList()) {
                    String plan = checker.explainRefresh(panel.sql());
                    boolean isRefreshed = plan.contains("a view was refreshed")
                            && !RECOMPUTED_STAGE.matcher(plan).find();
                    if (!panel.isIncremental()) {
                        assertThat(isRefreshed).as("%s%n%s", panel.sql(), plan).isFalse();
                    }
                    if (panel.isIncremental() ? isRefreshed : round == MIN_ROUND_COUNT) {
                        pendingPanels.remove(panel);
                    }
                }
            }
        }
    }

    /** The other test compares each cell of the table with the cluster's behavior. */
    @Test
    @ExpectedToFail(value = "each combination needs a new kind of view", withExceptions = AssertionError.class)
    void everyCombinationIsIncremental() throws IOException {
        assertThat(readDocumentedPanels()).allMatch(Panel::isIncremental);
    }

    private static List<Panel> readDocumentedPanels() throws IOException {
        List<List<String>> rows = Files.readAllLines(Path.of("../docs/dashboards.md")).stream()
                .dropWhile(line -> !line.startsWith("| Result | One table |"))
                .takeWhile(line -> line.startsWith("|"))
                .filter(line -> !line.startsWith("| ---"))
                .map(Splitter.on('|').trimResults().omitEmptyStrings()::splitToList)
                .toList();
        List<String> header = rows.getFirst();
        assertThat(header.stream().skip(1)).containsExactlyInAnyOrderElementsOf(INPUTS_BY_HEADING.keySet());
        assertThat(rows.stream().skip(1).map(List::getFirst))
                .containsExactlyInAnyOrderElementsOf(QUERIES_BY_HEADING.keySet());
        List<Panel> panels = new ArrayList<>();
        for (List<String> row : rows.subList(1, rows.size())) {
            for (int column = 1; column < header.size(); column++) {
                assertThat(row.get(column)).isIn("Incremental", "Computed again");
                for (String query : requireNonNull(QUERIES_BY_HEADING.get(row.getFirst()))) {
                    for (String input : requireNonNull(INPUTS_BY_HEADING.get(header.get(column)))) {
                        String sql = query.formatted(input).replace("$id", Integer.toString(panels.size() + 1));
                        panels.add(new Panel(sql, row.get(column).equals("Incremental")));
                    }
                }
            }
        }
        return panels;
    }

    private static void createTables(TestCluster cluster) throws SQLException {
        String time = "now() - n % 600 * interval '100 ms'";
        String dueTime = "date_trunc('second', now()) + (n % 600 - 300) * interval '1 s'";
        cluster.execute(
                "CREATE TABLE events (t timestamptz NOT NULL, store int, product int, customer int, quantity int) WITH (time_column = 't', buckets = 16)",
                "CREATE TABLE orders (id bigint PRIMARY KEY, t timestamptz NOT NULL, store int, customer int, quantity int, due timestamptz) WITH (time_column = 't', buckets = 16)",
                "CREATE TABLE products (product int PRIMARY KEY, category int, cost numeric(8,2), expires timestamptz) WITH (buckets = 16)",
                "INSERT INTO events SELECT " + time
                        + ", n % 17, n % 25000, n % 900, n % 5 FROM generate_series(1, 40000) n",
                "INSERT INTO orders SELECT n, " + time + ", n % 17, n % 900, n % 5, " + dueTime
                        + " FROM generate_series(1, 30000) n",
                "INSERT INTO products SELECT n, n % 5, n % 100, " + dueTime + " FROM generate_series(0, 24999) n",
                "CALL sonmar.tier('events')",
                "CALL sonmar.tier('orders')",
                "CALL sonmar.tier('products')");
    }
}
