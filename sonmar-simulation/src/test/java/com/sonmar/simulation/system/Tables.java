package com.sonmar.simulation.system;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.simulation.environment.ThreadedProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The workload's tables, which all have the same columns, and the files that it imports. */
final class Tables {
    /** Append-only; also takes the imports. */
    static final String EVENTS = "events";
    /** Keyed; rows are replaced and deleted. */
    static final String ORDERS = "orders";
    /** Keyed; one statement increments all rows. */
    static final String COUNTERS = "counters";
    /** Append-only; it is dropped and created again. */
    static final String SCRATCH = "scratch";

    static final List<String> NAMES = List.of(EVENTS, ORDERS, COUNTERS, SCRATCH);

    // The indexes of the columns. The source is 0 in a logged row, and the file's number, from 1, in an imported one.
    static final int ID = 0;
    static final int SOURCE = 1;
    static final int AMOUNT = 2;
    static final int CREATED_AT = 3;

    static final int COUNTER_COUNT = 3;
    static final int IMPORT_ROW_COUNT = 3;
    static final List<Path> IMPORT_FILES =
            LongStream.rangeClosed(1, 4).mapToObj(Tables::writeImportFile).toList();

    private Tables() {}

    static String createTable(String name) {
        boolean isKeyed = List.of(ORDERS, COUNTERS, TransactionWorkload.ACCOUNTS, ErasureWorkload.BALANCES)
                .contains(name);
        return "CREATE TABLE IF NOT EXISTS %s (id bigint %s, source bigint, amount bigint, created_at timestamptz) WITH (buckets = 6, time_column = 'created_at')"
                .formatted(name, isKeyed ? "PRIMARY KEY" : "NOT NULL");
    }

    static String formatCall(String procedure, String table) {
        return "CALL sonmar.%s('%s')".formatted(procedure, table);
    }

    static String formatInsert(String table, Stream<String> rows) {
        return rows.collect(
                Collectors.joining(", ", "INSERT INTO " + table + " (id, source, amount, created_at) VALUES ", ""));
    }

    /** Returns the VALUES item of a logged row. */
    static String formatRow(long id, long amount) {
        return "(%d, 0, %d, '%s')".formatted(id, amount, computeTime(amount));
    }

    /** Follows the simulated time roughly. Every eighth amount is a day late, and so in another partition. */
    static Instant computeTime(long amount) {
        return ThreadedProcess.START_TIME.plusMillis(amount * 150).minus(Duration.ofDays(amount % 8 == 0 ? 1 : 0));
    }

    static long[] getImportedIds(long source) {
        return LongStream.range(0, IMPORT_ROW_COUNT)
                .map(row -> -source * IMPORT_ROW_COUNT - row)
                .toArray();
    }

    /** The path is relative to the build directory, so that it is the same in every run. */
    private static Path writeImportFile(long source) {
        ParquetFileWriter writer = new ParquetFileWriter(List.of(
                new Column(1, "id", DataType.BIGINT, false),
                new Column(2, "source", DataType.BIGINT, false),
                new Column(3, "amount", DataType.BIGINT, false)));
        long[] ids = getImportedIds(source);
        writer.writeRowGroup(Batch.of(
                LongVector.of(ids),
                LongVector.of(Arrays.stream(ids).map(_ -> source).toArray()),
                LongVector.of(ids)));
        try {
            Path directory = Files.createDirectories(Path.of("target", "imports"));
            Path file = directory.resolve(source + ".parquet");
            byte[] content = writer.finishFile();
            // The test JVMs share the files, and an import fails if its file is rewritten meanwhile.
            try (RandomAccessFile lockFile =
                            new RandomAccessFile(directory.resolve("lock").toFile(), "rw");
                    FileLock _ = lockFile.getChannel().lock()) {
                return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content)
                        ? file
                        : Files.write(file, content);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
