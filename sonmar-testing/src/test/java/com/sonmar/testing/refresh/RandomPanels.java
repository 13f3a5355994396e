package com.sonmar.testing.refresh;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws panels as SQL with placeholders: {@code $now} for a moving timestamp literal, {@code $scope} for a store number, and
 * those of {@link RandomTables} for names that can change.
 */
final class RandomPanels {
    private final Random random;
    private final String zone;

    RandomPanels(Random random, String timeZone) {
        this.random = random;
        zone = "'" + timeZone + "'";
    }

    String drawPanel() {
        boolean hasJoin = random.nextInt(4) == 0;
        String source = drawText("$events", "$orders") + " f" + (hasJoin ? drawJoin() : "");
        if (random.nextInt(15) == 0) {
            return "SELECT f.id, $t, $amount FROM %s WHERE %s AND %s ORDER BY 2 DESC, 1, 3 LIMIT 10"
                    .formatted(source, drawWindow(), drawFilter(hasJoin));
        }
        List<String> keys = Stream.generate(() -> drawKey(hasJoin))
                .limit(random.nextInt(3))
                .distinct()
                .toList();
        List<String> columns = new ArrayList<>(keys);
        Stream.generate(() -> drawMeasure(hasJoin)).limit(1 + random.nextInt(3)).forEach(columns::add);
        String select =
                "SELECT " + String.join(", ", columns) + " FROM " + source + " WHERE " + drawFilter(hasJoin) + " AND ";
        if (keys.isEmpty()) {
            return select + drawWindow() + (random.nextInt(5) == 0 ? " UNION ALL " + select + drawWindow() : "");
        }
        String ordinals = IntStream.rangeClosed(1, keys.size())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", "));
        return select + drawWindow() + " GROUP BY "
                + switch (random.nextInt(8)) {
                    case 0 -> "ROLLUP (" + ordinals + ")";
                    case 1 -> ordinals + " HAVING count(*) > 2";
                    case 2, 3 -> "%1$s ORDER BY %2$d DESC, %1$s LIMIT 5".formatted(ordinals, keys.size() + 1);
                    default -> ordinals;
                };
    }

    /** Draws a panel that ranks rows, joins both fact tables, or aggregates groups or neighboring rows. */
    String drawCompositePanel() {
        String key = drawText("f.customer", "f.customer", "f.id % 700", "f.kind", "round(f.score)", "$extra");
        String order = drawText(
                "$t DESC", "$t", "$amount DESC NULLS LAST", "f.score, f.kind DESC", "round($amount, f.quantity)");
        String columns = "f.id, f.store, f.kind, f.customer, f.quantity, f.score, $t, $amount, $extra";
        String top = "(SELECT *, %s() OVER (PARTITION BY %s ORDER BY %s) n FROM %s) f WHERE n <= %d"
                .formatted(drawText("row_number", "rank", "dense_rank"), key, order, drawRows(), 1 + random.nextInt(3));
        String other = drawText(
                        "(SELECT f.id k, f.kind area, $amount rate FROM %s) d",
                        "(SELECT f.customer k, min(f.kind) area, sum($amount) rate FROM %s GROUP BY 1) d",
                        "(SELECT DISTINCT ON (f.customer) f.customer k, f.kind area, $amount rate FROM %s ORDER BY 1, $t DESC) d")
                .replace("%s", drawRows());
        String match = drawText("d.k = f.id", "d.k = f.customer", "d.k = f.id / 2 AND d.rate > $amount");
        return switch (random.nextInt(11)) {
            case 9 ->
                "SELECT * FROM (SELECT *, %s() OVER (PARTITION BY store ORDER BY v DESC) n FROM (SELECT f.store, %s k, %s v FROM %s GROUP BY 1, 2) g) r WHERE n <= 2"
                        .formatted(drawText("row_number", "rank", "dense_rank"), key, drawMeasure(false), drawRows());
            case 10 ->
                drawAggregation(
                        "%s WHERE f.customer NOT IN (SELECT k FROM %s %s)"
                                .formatted(drawRows(), other, drawText("", "WHERE k > 50")),
                        false);
            case 0 -> "SELECT n, f.kind, f.score, $amount FROM " + top;
            case 1 -> drawAggregation(top, false);
            case 2, 3, 4 ->
                drawAggregation(drawRows() + drawText(" JOIN ", " LEFT JOIN ") + other + " ON " + match, true);
            case 5 ->
                drawAggregation(
                        "%s WHERE %s (SELECT FROM %s WHERE %s)"
                                .formatted(drawRows(), drawText("EXISTS", "NOT EXISTS"), other, match),
                        false);
            case 6 ->
                "SELECT n > 1, count(*), count(v), min(k), %s FROM (SELECT %s k, count(*) n, %s v, sum($amount) s FROM %s GROUP BY 1) g GROUP BY 1"
                        .formatted(
                                drawText(
                                        "avg(s)",
                                        "count(DISTINCT v)",
                                        "percentile_disc(0.5) WITHIN GROUP (ORDER BY s)"),
                                key,
                                drawMeasure(false),
                                drawRows());
            case 7 ->
                drawAggregation(
                                "(SELECT %s, lag(f.kind) OVER w area, lead($amount) OVER w rate FROM %s WINDOW w AS (PARTITION BY %s ORDER BY %s)) f"
                                        .formatted(columns, drawRows(), key, order),
                                true)
                        .replaceAll("\\bd\\.(area|rate)", "f.$1");
            default ->
                "SELECT f.store, string_agg(f.kind, ',' ORDER BY %s), array_agg(f.score) FROM %s GROUP BY 1"
                        .formatted(order, drawRows());
        };
    }

    /** The rows of either fact table, some of them selected by the current time beside another column. */
    private String drawRows() {
        return "(SELECT * FROM %s f WHERE %s AND %s) f"
                .formatted(
                        drawText("$events", "$orders"),
                        drawFilter(false),
                        random.nextInt(6) == 0 ? "$t + f.quantity * interval '1 second' < now()" : drawWindow());
    }

    private String drawAggregation(String source, boolean hasJoin) {
        String key = hasJoin && random.nextBoolean() ? drawText("d.area", "d.rate > 50") : drawKey(false);
        return "SELECT %s, %s, %s FROM %s GROUP BY 1%s"
                .formatted(
                        key,
                        drawMeasure(hasJoin),
                        hasJoin
                                ? drawText(
                                        "count(*) FILTER (WHERE d.rate > 50)",
                                        "avg(d.rate)",
                                        "sum(CASE WHEN d.area = 'kind0' THEN $amount ELSE 0 END)")
                                : "count(*)",
                        source,
                        drawText("", "", " ORDER BY 3 DESC, 1 LIMIT 4"));
    }

    private String drawJoin() {
        return drawText(" JOIN", " JOIN", " LEFT JOIN") + " $stores d ON "
                + drawText(
                        "d.store = f.store",
                        "d.store = f.store",
                        "d.store = f.store AND $t >= d.opened",
                        "d.store % 4 = f.quantity",
                        "$t >= d.opened AND $t < d.opened + interval '20 minutes'",
                        "($t AT TIME ZONE " + zone + ")::date = d.opened::date AND d.store < 3");
    }

    private String drawWindow() {
        boolean usesClock = random.nextInt(5) < 2;
        int seconds = FactRow.drawElement(
                random, usesClock ? FactRow.WINDOW_SECONDS : List.of(300, 1800, 3600, 7200, 604_800));
        return drawText(
                        "true",
                        "$t >= $now - $length",
                        "$t > $now - $length",
                        "$t >= $now - $length AND $t < $now",
                        "$t >= $now - $length AND $t < $now",
                        "$t BETWEEN $now - $length AND $now",
                        "$t NOT BETWEEN $now - $length AND $now",
                        "$now - $t < $length",
                        "$t + $length >= $now",
                        "$t - interval '1 day' < $now - interval '24 hours'",
                        "extract(epoch FROM $t) > extract(epoch FROM $now) - " + seconds,
                        "extract(epoch FROM $now - $t) <= " + seconds,
                        "($t >= $now - $length OR $t IS NULL OR f.store = 3)",
                        "($t > $now - $length OR $t BETWEEN $now - interval '1 hour' - $length AND $now - interval '1 hour')",
                        "CASE WHEN f.quantity > 2 THEN $t > $now - $length ELSE $t < $now END",
                        "$t >= date_trunc('minute', $now) - $length",
                        "date_trunc('minute', $t) > $now - $length",
                        "$t >= date_trunc('day', $now, $zone) AND $t <= $now",
                        "date_trunc('hour', $t) = date_trunc('hour', $now)",
                        "$t::date = $now::date",
                        "$t::date >= 'today'::date - 1",
                        "$t::time < $now::time",
                        "extract(hour FROM $t AT TIME ZONE $zone) = extract(hour FROM $now AT TIME ZONE $zone)",
                        "$t AT TIME ZONE $zone >= $now AT TIME ZONE $zone - $length")
                .replace("$length", "interval '" + seconds + " seconds'")
                .replace("$zone", zone)
                .replace("$now", usesClock ? "now()" : "$now");
    }

    private String drawFilter(boolean hasJoin) {
        if (hasJoin && random.nextInt(3) == 0) {
            return drawText("d.area = 'area1'", "d.rate > 1", "d.area IS NULL", "$amount > d.rate * 30");
        }
        return drawText(
                "true",
                "true",
                "f.store = $scope",
                "f.store = $scope AND f.kind = 'kind0'",
                "f.store IN (1, 4, $scope)",
                "(f.store = $scope OR f.kind = 'kind2')",
                "f.store BETWEEN 1 AND $scope",
                "$amount > $scope * 10",
                "f.kind IS DISTINCT FROM 'kind0'",
                "$extra IS NULL",
                "f.store IN (SELECT store FROM $stores WHERE area = 'area0')",
                "NOT EXISTS (SELECT FROM $stores s WHERE s.store = f.store AND s.rate > 1)");
    }

    private String drawKey(boolean hasJoin) {
        if (hasJoin && random.nextBoolean()) {
            return drawText("d.area", "d.area", "d.rate", "extract(hour FROM $t AT TIME ZONE d.zone)");
        }
        return drawText(
                "f.kind",
                "f.store",
                "f.customer",
                "$extra",
                "f.quantity > 2",
                "round(f.score / 20)",
                "round(sign($amount), f.quantity % 3)",
                "date_trunc('minute', $t)",
                "date_trunc('hour', $t)",
                "date_trunc('day', $t)",
                "date_bin(interval '7 minutes', $t, timestamptz '2000-01-01 00:00:00+00')",
                "date_trunc('hour', $t AT TIME ZONE " + zone + ")",
                "(" + drawWindow() + " AND f.id >= 0)");
    }

    private String drawMeasure(boolean hasJoin) {
        if (hasJoin && random.nextInt(3) == 0) {
            return drawText("sum($amount * d.rate)", "count(d.area)", "max(d.rate)", "count(DISTINCT d.area)");
        }
        String number = drawText(
                "$amount",
                "$amount",
                "f.quantity",
                "f.score",
                "$amount * f.quantity",
                "coalesce($amount, 0)",
                "$amount / nullif(f.quantity, 0)",
                "round($amount, f.quantity)",
                "coalesce($extra, -1)");
        String anyValue = drawText(number, "f.customer", "f.kind", "$t");
        return switch (random.nextInt(14)) {
            case 0, 1 -> "count(*)";
            case 2, 3, 4 -> drawText("sum(", "sum(", "avg(", "count(") + number + ")";
            case 5 -> drawText("var_pop(", "stddev_samp(") + number + ")";
            case 6, 7 -> drawText("min(", "max(") + anyValue + ")";
            case 8 -> "count(DISTINCT " + anyValue + ")";
            case 9 -> "approx_count_distinct(" + anyValue + ")";
            case 10 -> "approx_percentile($amount, " + drawText("0", "0.5", "0.95", "1") + ")";
            case 11 -> "sum(" + number + ") FILTER (WHERE " + drawWindow() + ")";
            case 12 -> "sum(CASE WHEN " + drawWindow() + " THEN " + number + " ELSE 0 END)";
            default ->
                drawText(
                        "percentile_disc(0.9) WITHIN GROUP (ORDER BY $amount)",
                        "bool_and($amount > -19)",
                        "bit_xor(f.customer)",
                        "corr($amount, f.quantity)",
                        "sum(DISTINCT f.quantity)",
                        "string_agg(DISTINCT f.kind, ',' ORDER BY f.kind)",
                        "max($now - $t)");
        };
    }

    private String drawText(String... texts) {
        return FactRow.drawElement(random, List.of(texts));
    }
}
