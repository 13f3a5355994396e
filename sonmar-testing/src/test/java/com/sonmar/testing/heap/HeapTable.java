package com.sonmar.testing.heap;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table whose rows follow from their IDs, 1 to {@link #getRowCount}, so that each answer is known.
 *
 * @param scale at 1, the rows exceed a query's memory; at 10, a node's heap
 */
record HeapTable(String name, Shape shape, boolean isKeyed, int scale) {
    /** What makes the table large. */
    enum Shape {
        MANY_ROWS(200_000, 1, 1),
        LONG_VALUES(4000, 320, 1),
        HUGE_VALUES(100, 12_800, 1),
        MANY_COLUMNS(10_000, 1, 200);

        private final int rowCount;
        private final int digestCount;
        private final int measureCount;

        Shape(int rowCount, int digestCount, int measureCount) {
            this.rowCount = rowCount;
            this.digestCount = digestCount;
            this.measureCount = measureCount;
        }
    }

    /** Each INSERT has this part of the rows of scale 1. */
    private static final int INSERTS_PER_SCALE = 4;

    long getRowCount() {
        return (long) shape.rowCount * scale;
    }

    long getPayloadLength() {
        return 32L * shape.digestCount;
    }

    int getMeasureCount() {
        return shape.measureCount;
    }

    /** Returns a table of the same rows. */
    HeapTable withName(String newName) {
        return new HeapTable(newName, shape, isKeyed, scale);
    }

    void createTable(SqlClient client) throws SQLException {
        client.execute(formatSql(
                "CREATE TABLE {table} (id bigint%s, t timestamptz, store int, payload text, revision int, %s) WITH (time_column = 't', buckets = 4)"
                        .formatted(isKeyed ? " PRIMARY KEY" : "", joinMeasures("m%d numeric(12,2)"))));
    }

    List<String> listInserts() {
        int stepRowCount = shape.rowCount / INSERTS_PER_SCALE;
        return IntStream.range(0, scale * INSERTS_PER_SCALE)
                .mapToObj(step -> formatSql("""
                        INSERT INTO {table} SELECT id, now() - id * interval '10 ms', id %% 10, repeat(md5(id::text), %d), 0, %s
                        FROM generate_series(%d, %d) id""".formatted(
                                shape.digestCount,
                                joinMeasures("id + %d"),
                                step * stepRowCount + 1,
                                (step + 1) * stepRowCount)))
                .toList();
    }

    /** {@code {sums}} has a column {@code sN} for each measure, and {@code {greatest}} is the greatest of them. */
    String formatSql(String template) {
        return template.replace("{table}", name)
                .replace("{rows}", Long.toString(getRowCount()))
                .replace("{measures}", joinMeasures("m%d"))
                .replace("{sums}", joinMeasures("sum(m%1$d) AS s%1$d"))
                .replace("{greatest}", "greatest(%s)".formatted(joinMeasures("s%d")));
    }

    private String joinMeasures(String template) {
        return IntStream.rangeClosed(1, shape.measureCount)
                .mapToObj(template::formatted)
                .collect(Collectors.joining(", "));
    }
}
