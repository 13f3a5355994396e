package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Table;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** The dimension tables and views that the varied workload adds, and the changes to those tables. */
final class VariedSchema {
    static final int CATEGORY_COUNT = 24;

    static final List<String> STATEMENTS = List.of(
            "CREATE TABLE products (product_id integer PRIMARY KEY, name text, category text, brand text, unit_cost numeric(12,2))",
            """
            INSERT INTO products SELECT id, 'product ' || id, 'category ' || id %% %d + 1, 'brand ' || id %% 600, id * 37 %% 4000 / 100.0
            FROM generate_series(1, %d) id""".formatted(CATEGORY_COUNT, Retail.PRODUCT_COUNT),
            "CREATE TABLE currencies (currency text PRIMARY KEY, usd_rate numeric(8,4)) WITH (buckets = 1)",
            "INSERT INTO currencies VALUES ('USD', 1), ('CAD', 0.73)",
            "CREATE TABLE regions (region text PRIMARY KEY, time_zone text) WITH (buckets = 1)",
            """
            INSERT INTO regions VALUES ('northeast', 'America/New_York'), ('southeast', 'America/New_York'),
              ('midwest', 'America/Chicago'), ('plains', 'America/Chicago'), ('southwest', 'America/Phoenix'),
              ('mountain', 'America/Denver'), ('pacific', 'America/Los_Angeles'), ('northwest', 'America/Los_Angeles')""",
            "CREATE VIEW sales AS SELECT * FROM events WHERE kind = 'sale'",
            "CREATE VIEW store_events AS SELECT e.*, s.store_format FROM events e JOIN stores s USING (store_id)",
            "CREATE VIEW open_orders AS SELECT * FROM orders WHERE status IN ('placed', 'paid', 'shipped')");

    private static final int CHANGED_PRODUCTS_PER_SECOND = 5;
    private static final int RATE_CHANGE_SECONDS = 60;

    private VariedSchema() {}

    /** Returns the views that have all columns of {@code table}, each as often as its weight. */
    static List<String> listViews(Table table) {
        return table == Table.EVENTS ? List.of("sales", "sales", "store_events") : List.of("open_orders");
    }

    /** Returns the statement for one {@code second} of a run. */
    static String writeChange(long second, Random random) {
        if (second % RATE_CHANGE_SECONDS == 0) {
            return "UPDATE currencies SET usd_rate = 0.%d WHERE currency = 'CAD'".formatted(random.nextInt(7000, 7600));
        }
        return "UPDATE products SET unit_cost = unit_cost + 0.05, category = 'category %d' WHERE product_id IN (%s)"
                .formatted(
                        1 + random.nextInt(CATEGORY_COUNT),
                        random.ints(CHANGED_PRODUCTS_PER_SECOND, 1, Retail.PRODUCT_COUNT + 1)
                                .mapToObj(Integer::toString)
                                .collect(Collectors.joining(", ")));
    }
}
