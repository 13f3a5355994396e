package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.cli.Sonmar;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A row of the refresh tests' fact tables, with a value or NULL for each column. */
record FactRow(List<Optional<Object>> values) {
    static final int STORE_COUNT = 12;

    /** The lengths of the windows that end at {@code now()}. Rows are dense at their trailing edges. */
    static final List<Integer> WINDOW_SECONDS = List.of(2, 60, 3600, 86_400);

    static final List<Column> COLUMNS = List.of(
            new Column(1, "id", DataType.BIGINT, true),
            new Column(2, "t", DataType.TIMESTAMPTZ, true),
            new Column(3, "store", DataType.INTEGER, true),
            new Column(4, "kind", DataType.TEXT, true),
            new Column(5, "customer", DataType.BIGINT, true),
            new Column(6, "amount", DataType.ofNumeric(12, 2), true),
            new Column(7, "quantity", DataType.INTEGER, true),
            new Column(8, "score", DataType.DOUBLE, true));

    private static final int NULL_PERIOD = 30;
    private static final int SPECIAL_SCORE_PERIOD = 150;
    private static final List<Double> SPECIAL_SCORES =
            List.of(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, 0.0, 1e100, -1e100, 1e-100);

    static String writeCreateTable(String table, boolean isKeyed) {
        return "CREATE TABLE %s (%s%s) WITH (time_column = 't', buckets = 16)"
                .formatted(
                        table,
                        COLUMNS.stream()
                                .map(column -> column.name() + " " + column.type())
                                .collect(Collectors.joining(", ")),
                        isKeyed ? ", PRIMARY KEY (id)" : "");
    }

    /** Draws a row whose time is near {@code anchor}, near the current time, or at the edge of a window that ends now. */
    static FactRow drawRow(Random random, long id, Instant anchor) {
        Stream<Object> values = Stream.of(
                drawTime(random, anchor),
                random.nextInt(1 + random.nextInt(STORE_COUNT)),
                "kind" + random.nextInt(1 + random.nextInt(5)),
                random.nextLong(1 + random.nextInt(400)),
                BigDecimal.valueOf(random.nextInt(-2000, 20_000), 2),
                random.nextInt(6),
                random.nextInt(SPECIAL_SCORE_PERIOD) == 0
                        ? drawElement(random, SPECIAL_SCORES)
                        : Double.valueOf(random.nextInt(-30, 90) / 7.0));
        return new FactRow(Stream.concat(
                        Stream.of(Optional.<Object>of(id)),
                        values.map(value -> Optional.of(value).filter(_ -> random.nextInt(NULL_PERIOD) > 0)))
                .toList());
    }

    static Instant drawTime(Random random, Instant anchor) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        return switch (random.nextInt(10)) {
            // Bounds are often whole minutes, so these rows are on a bound or a microsecond from it.
            case 0, 1 ->
                anchor.plus(Duration.ofMinutes(random.nextInt(-180, 180)))
                        .plus(random.nextInt(-1, 2), ChronoUnit.MICROS);
            case 2, 3, 4 -> anchor.plusMillis(random.nextInt(-10_000_000, 10_000_000));
            case 5 -> anchor.plus(Duration.ofMinutes(random.nextInt(-12_000, 3000)));
            case 6 -> now.minusMillis(random.nextInt(1000));
            default -> now.minusSeconds(drawElement(random, WINDOW_SECONDS)).plusMillis(random.nextInt(-2000, 20_000));
        };
    }

    static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Runs {@code sonmar import} on a new file in {@code directory}. {@code columnNames} gives each column's current name. */
    static void importRows(
            TestCluster cluster, String table, List<FactRow> rows, UnaryOperator<String> columnNames, Path directory)
            throws IOException {
        List<Column> columns = new ArrayList<>();
        List<Vector> vectors = new ArrayList<>();
        for (Column column : COLUMNS) {
            vectors.add(buildVector(rows, columns.size()));
            columns.add(new Column(columns.size() + 1, columnNames.apply(column.name()), column.type(), true));
        }
        ParquetFileWriter writer = new ParquetFileWriter(columns);
        writer.writeRowGroup(new Batch(vectors, rows.size()));
        Path file = Files.write(Files.createTempFile(directory, table, ".parquet"), writer.finishFile());
        StringWriter output = new StringWriter();
        String url = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute("import", "--url", url, "--table", table, file.toString());
        assertThat(exitStatus).as(output::toString).isZero();
    }

    /** Returns the values as SQL literals, separated by commas. */
    String writeLiterals() {
        return values.stream()
                .map(value -> value.map(present -> "'" + present + "'").orElse("NULL"))
                .collect(Collectors.joining(", "));
    }

    private static Vector buildVector(List<FactRow> rows, int columnIndex) {
        VectorBuilder builder = new VectorBuilder(COLUMNS.get(columnIndex).type(), rows.size());
        for (FactRow row : rows) {
            switch (row.values.get(columnIndex).orElse(null)) {
                case null -> builder.appendNull();
                case Instant time -> builder.appendLong(ChronoUnit.MICROS.between(Instant.EPOCH, time));
                case BigDecimal amount ->
                    builder.appendLong(amount.unscaledValue().longValueExact());
                case Double score -> builder.appendDouble(score);
                case Number number -> builder.appendLong(number.longValue());
                case Object text -> {
                    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
                    builder.appendBytes(bytes, 0, bytes.length);
                }
            }
        }
        return builder.build();
    }
}
