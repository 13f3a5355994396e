package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.QueryClass;
import java.time.Duration;
import java.util.List;

/** Derives one statement of the retail mix, whose panels are more than one aggregation of a table. */
final class RetailGrammar {
    static final List<QueryClass> CLASSES = List.of(
            QueryClass.TOP_ROWS,
            QueryClass.CHANGING_JOIN,
            QueryClass.SEMI_JOIN,
            QueryClass.AGEING,
            QueryClass.NESTED_AGGREGATE,
            QueryClass.SEQUENCE);

    private final Author author;
    private final QueryClass queryClass;
    private final Choices shape;
    private final long literalSeed;
    private final long timeMicros;
    private final Duration length;

    RetailGrammar(VariedPanel panel, long timeMicros) {
        author = panel.shape().author();
        queryClass = panel.shape().queryClass();
        shape = new Choices(panel.shape().seed());
        literalSeed = panel.literalSeed();
        this.timeMicros = timeMicros;
        length = Duration.ofMinutes(shape.drawElement(List.of(2, 5, 5, 10, 10)));
    }

    String writeStatement() {
        return switch (queryClass) {
            case TOP_ROWS -> writeTopRows();
            case CHANGING_JOIN -> writeChangingJoin();
            case SEMI_JOIN -> writeSemiJoin();
            case AGEING -> writeAgeing();
            case NESTED_AGGREGATE -> writeNestedAggregate();
            case SEQUENCE -> writeSequence();
            default -> throw new IllegalArgumentException("the retail mix has no query class " + queryClass);
        };
    }

    private String writeTopRows() {
        String key = shape.drawText("f.channel", "f.payment_method", "f.region");
        return switch (shape.drawInteger(1, 3)) {
            case 1 ->
                "SELECT DISTINCT ON (%s) %<s, f.event_time, f.amount %s ORDER BY 1, f.event_time DESC"
                        .formatted(key, writeRows(Table.EVENTS));
            case 2 ->
                "SELECT * FROM (SELECT %s, f.event_id, f.amount, %s() OVER (PARTITION BY %1$s ORDER BY f.amount DESC, f.event_id) AS n %s) r WHERE n <= 3 ORDER BY 1, n"
                        .formatted(key, shape.drawText("row_number", "rank"), writeRows(Table.EVENTS));
            default ->
                "SELECT * FROM (SELECT f.status, f.order_id, f.total, row_number() OVER (PARTITION BY f.status ORDER BY f.created_at DESC) AS n %s) r WHERE n <= 5 ORDER BY 1, n"
                        .formatted(writeRows(Table.ORDERS));
        };
    }

    private String writeChangingJoin() {
        return shape.drawBoolean(70)
                ? "SELECT p.category, %s FROM (SELECT f.* %s) x %s products p USING (product_id) GROUP BY 1 ORDER BY 1"
                        .formatted(
                                shape.drawText(
                                        "sum(x.amount)",
                                        "sum(x.amount - p.unit_cost * x.quantity)",
                                        "count(*) FILTER (WHERE p.unit_cost > 20)"),
                                writeRows(Table.EVENTS),
                                shape.drawText("JOIN", "LEFT JOIN"))
                : "SELECT o.status, count(*), sum(x.amount) FROM (SELECT f.* %s) x JOIN (SELECT f.* %s) o USING (customer_id) GROUP BY 1 ORDER BY 1"
                        .formatted(writeRows(Table.EVENTS), writeRows(Table.ORDERS));
    }

    private String writeSemiJoin() {
        String others =
                shape.drawBoolean(60) ? writeRows(Table.EVENTS) + " AND f.kind = 'refund'" : writeRows(Table.ORDERS);
        return "SELECT %s FROM (SELECT f.* %s AND f.kind = 'sale') x WHERE %s"
                .formatted(
                        shape.drawText("count(DISTINCT x.customer_id)", "count(*), sum(x.amount)"),
                        writeRows(Table.EVENTS),
                        shape.drawText(
                                "x.customer_id IN (SELECT f.customer_id " + others + ")",
                                "NOT EXISTS (SELECT 1 " + others + " AND f.customer_id = x.customer_id)"));
    }

    private String writeAgeing() {
        String now = author.writeNow(timeMicros);
        String open = writeRows(Table.ORDERS) + " AND f.status IN ('placed', 'paid')";
        return shape.drawText(
                "SELECT f.channel, count(*), sum(f.total) %s AND f.created_at + f.quantity * interval '20 seconds' < %s GROUP BY 1 ORDER BY 1"
                        .formatted(open, now),
                "SELECT f.status, avg(extract(epoch FROM %s - f.created_at)) %s GROUP BY 1 ORDER BY 1"
                        .formatted(now, open));
    }

    private String writeNestedAggregate() {
        return "SELECT channel, %s FROM (SELECT f.channel, f.customer_id, sum(f.amount) AS total, count(*) AS line_count %s GROUP BY 1, 2) b GROUP BY 1 ORDER BY 1"
                .formatted(
                        shape.drawText(
                                "avg(total)", "avg(line_count), max(total)", "count(*) FILTER (WHERE line_count > 1)"),
                        writeRows(Table.EVENTS));
    }

    private String writeSequence() {
        return shape.drawBoolean(70)
                ? "SELECT count(*) FILTER (WHERE gap IS NULL OR gap > interval '1 minute') FROM (SELECT f.event_time - lag(f.event_time) OVER (PARTITION BY f.customer_id ORDER BY f.event_time) AS gap %s) g"
                        .formatted(writeRows(Table.EVENTS))
                : "SELECT f.channel, string_agg(f.event_id::text, ', ' ORDER BY f.event_time) %s AND f.kind = 'void' AND f.amount > 300 GROUP BY 1 ORDER BY 1"
                        .formatted(writeRows(Table.EVENTS));
    }

    /** Returns the {@code FROM} and {@code WHERE} clauses. A view with a group for each customer or row covers one store or a few. */
    private String writeRows(Table table) {
        Scope scope = queryClass == QueryClass.TOP_ROWS || author.scope().isFewStores() ? author.scope() : Scope.STORE;
        return "FROM %s f %s WHERE %s AND %s"
                .formatted(
                        table.getSqlName(),
                        scope.requiresStoreJoin() ? "JOIN stores s USING (store_id)" : "",
                        new TimeWriter(
                                        author,
                                        shape,
                                        "f." + table.getTimeField().getColumnName(),
                                        timeMicros)
                                .writeWindow(length),
                        scope.writeCondition(new Choices(literalSeed)));
    }
}
