package com.sonmar.testing.promises;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Takes large values, wide rows and many tables through every tier and a restart, on small heaps. */
class RowShapeTest {
    private static final int ROUND_COUNT = 2;
    private static final int MAX_VALUE_LENGTH = (8 << 20) - 4096;
    private static final int MAX_REQUEST_LENGTH = 32 << 20;
    private static final int SMALL_TABLE_COUNT = 40;

    private final TestCluster cluster = TestCluster.start(
            options -> options.addJvmOption(Role.TIERING, "-Xmx384m").putSetting("log.shards", "4"));

    /** A row has an ID and {@code values}, which satisfy {@code condition} only if they are intact. */
    private record Shape(
            String table,
            boolean isKeyed,
            String columns,
            IntFunction<List<String>> values,
            String condition,
            int roundRowCount) {

        static Shape ofText(String table, boolean isCompressible, int valueLength, int roundRowCount) {
            return new Shape(
                    table,
                    !isCompressible,
                    "body text, digest text",
                    id -> {
                        String body = createText(id, isCompressible ? 16 : valueLength, valueLength);
                        return List.of(body, computeMd5(body));
                    },
                    "md5(body) = digest",
                    roundRowCount);
        }

        static Shape ofColumnCount(int columnCount, boolean isKeyed) {
            return new Shape(
                    "columns_" + columnCount,
                    isKeyed,
                    IntStream.range(1, columnCount)
                            .mapToObj("c%d bigint"::formatted)
                            .collect(joining(", ")),
                    id -> IntStream.range(1, columnCount)
                            .mapToObj(index -> Integer.toString(id + index))
                            .toList(),
                    IntStream.range(1, columnCount)
                            .mapToObj("c%1$d = id + %1$d"::formatted)
                            .collect(joining(" AND ")),
                    1000);
        }

        Shape withKey() {
            return new Shape(table, true, columns, values, condition, roundRowCount);
        }

        List<String> createRow(int id) {
            return Stream.concat(Stream.of(Integer.toString(id)), values.apply(id).stream())
                    .toList();
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void servesEveryShapeFromBothTiers() throws SQLException, IOException {
        List<Shape> shapes = Stream.concat(
                        Stream.of(
                                Shape.ofText("repeated_1kb", true, 1000, 150_000),
                                Shape.ofText("random_1kb", false, 1000, 30_000),
                                Shape.ofText("repeated_20kb", true, 20_000, 6000),
                                Shape.ofText("random_20kb", false, 20_000, 1500),
                                Shape.ofText("repeated_1mb", true, 1_000_000, 140),
                                Shape.ofText("random_1mb", false, 1_000_000, 30),
                                Shape.ofText("repeated_8mb", true, MAX_VALUE_LENGTH, 12),
                                Shape.ofText("random_8mb", false, MAX_VALUE_LENGTH, 5),
                                Shape.ofText("keyed_repeated_20kb", true, 20_000, 6000)
                                        .withKey(),
                                Shape.ofText("keyed_repeated_8mb", true, MAX_VALUE_LENGTH, 12)
                                        .withKey(),
                                Shape.ofColumnCount(800, true),
                                Shape.ofColumnCount(1600, false)),
                        IntStream.range(0, SMALL_TABLE_COUNT)
                                .mapToObj(index -> Shape.ofText("small_" + index, index % 2 == 0, 20_000, 50)))
                .toList();
        for (Shape shape : shapes) {
            cluster.execute("CREATE TABLE %s (id bigint %s, %s) WITH (buckets = 4)"
                    .formatted(shape.table(), shape.isKeyed() ? "PRIMARY KEY" : "", shape.columns()));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            callProcedure("pause_tiering", shapes);
            for (Shape shape : shapes) {
                copyRows(shape, round);
                if (shape.isKeyed()) {
                    // The second round thus supersedes archived rows, which gives compaction deleted ones.
                    cluster.execute("INSERT INTO %1$s SELECT * FROM %1$s WHERE id %% 5 = 0".formatted(shape.table()));
                }
            }
            checkRows(shapes, round + 1);
            callProcedure("resume_tiering", shapes);
            callProcedure("tier", shapes);
        }
        callProcedure("compact", shapes);
        checkRows(shapes, ROUND_COUNT);

        cluster.restartCluster();

        checkRows(shapes, ROUND_COUNT);
    }

    private void copyRows(Shape shape, int round) throws SQLException, IOException {
        int rowCount = shape.roundRowCount();
        int requestRowCount =
                MAX_REQUEST_LENGTH / String.join("\t", shape.createRow(0)).length();
        try (Connection connection = cluster.openConnection()) {
            for (int index = 0; index < rowCount; index += requestRowCount) {
                String text = IntStream.range(index, Math.min(rowCount, index + requestRowCount))
                        .mapToObj(rowIndex -> String.join("\t", shape.createRow(round * rowCount + rowIndex)) + "\n")
                        .collect(joining());
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY %s FROM STDIN".formatted(shape.table()), new StringReader(text));
            }
        }
    }

    private void callProcedure(String name, List<Shape> shapes) throws SQLException {
        cluster.execute(shapes.stream()
                .map(shape -> "CALL sonmar.%s('%s')".formatted(name, shape.table()))
                .toArray(String[]::new));
    }

    /** The aggregate is repeated, so that it also becomes a view. */
    private void checkRows(List<Shape> shapes, int roundCount) throws SQLException {
        for (Shape shape : shapes) {
            long rowCount = (long) roundCount * shape.roundRowCount();
            String count = Long.toString(rowCount);
            for (int repetition = 0; repetition < 3; repetition++) {
                assertThat(cluster.queryRows("SELECT count(*), count(*) FILTER (WHERE %s), sum(id) FROM %s"
                                .formatted(shape.condition(), shape.table())))
                        .as(shape.table())
                        .containsExactly(List.of(count, count, Long.toString(rowCount * (rowCount - 1) / 2)));
            }
            int lastId = (int) rowCount - 1;
            assertThat(cluster.queryRows("SELECT * FROM %s WHERE id = %d".formatted(shape.table(), lastId))
                            .equals(List.of(shape.createRow(lastId))))
                    .as("row %d of %s is intact", lastId, shape.table())
                    .isTrue();
        }
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    /** Returns {@code length} random characters that repeat after {@code period}. */
    private static String createText(int seed, int period, int length) {
        byte[] bytes = new byte[period];
        new SplittableRandom(seed).nextBytes(bytes);
        return Base64.getEncoder()
                .encodeToString(bytes)
                .substring(0, period)
                .repeat(Math.ceilDiv(length, period))
                .substring(0, length);
    }

    @SuppressWarnings("deprecation") // The SQL function is MD5.
    private static String computeMd5(String text) {
        return Hashing.md5().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
