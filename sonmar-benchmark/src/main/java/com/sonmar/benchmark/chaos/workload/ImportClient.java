package com.sonmar.benchmark.chaos.workload;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.target.HistoryImport;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Runs {@code sonmar import} on a directory that gains a file after each success, so each run also repeats all earlier files. One thread uses it. */
final class ImportClient {
    private static final String TABLE = "chaos_imports";
    private static final int FILE_ROW_COUNT = 1000;

    private final Gateways gateways;
    private final List<HistoryImport> importers;
    private final Consumer<Assertion> assertions;
    private final Path directory;
    private int acknowledgedFileCount;

    /** {@code importers} has one element for each gateway. */
    ImportClient(Gateways gateways, List<HistoryImport> importers, Consumer<Assertion> assertions) {
        this.gateways = gateways;
        this.importers = importers;
        this.assertions = assertions;
        directory = importers.getFirst().stagingDirectory().resolve(TABLE);
    }

    /** The statement may be retried. */
    static String getSetupStatement() {
        return "CREATE TABLE IF NOT EXISTS %s (file_number bigint, amount bigint) WITH (buckets = 4)".formatted(TABLE);
    }

    /** Imports the next file through a random gateway, and checks the table whether or not that succeeds. */
    void importNextFile(Random random, Duration readTimeout) throws SQLException {
        long startMicros = Micros.readClock();
        try {
            writeFile(acknowledgedFileCount + 1);
            importers.get(random.nextInt(importers.size())).runImport(TABLE, directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SonmarException e) {
            checkTable(random, readTimeout, startMicros, true);
            throw new SQLException(e.getMessage(), e);
        }
        acknowledgedFileCount++;
        checkTable(random, readTimeout, startMicros, false);
    }

    /** Each acknowledged file must be whole and loaded once. That of a failed import may also be absent. */
    private void checkTable(Random random, Duration timeout, long startMicros, boolean hasFailed) throws SQLException {
        String query = "SELECT file_number, count(*), sum(amount) FROM %s GROUP BY 1 ORDER BY 1".formatted(TABLE);
        List<String> lines = gateways.sendWithRetries(
                random, timeout, gateway -> gateway.runInSession(statement -> Gateway.queryLines(statement, query)));
        int expectedFileCount = acknowledgedFileCount + (hasFailed && lines.size() > acknowledgedFileCount ? 1 : 0);
        String expected = LongStream.rangeClosed(1, expectedFileCount)
                .mapToObj(number -> "%d,%d,%d"
                        .formatted(
                                number,
                                FILE_ROW_COUNT,
                                LongStream.range(0, FILE_ROW_COUNT).sum()))
                .collect(Collectors.joining(" "));
        assertions.accept(new Assertion(
                Assertion.Subject.IMPORT, Interval.endNow(startMicros), query, expected, String.join(" ", lines)));
    }

    private void writeFile(long number) throws IOException {
        ParquetFileWriter writer = new ParquetFileWriter(List.of(
                new Column(1, "file_number", DataType.BIGINT, false), new Column(2, "amount", DataType.BIGINT, false)));
        writer.writeRowGroup(Batch.of(
                LongVector.of(
                        LongStream.generate(() -> number).limit(FILE_ROW_COUNT).toArray()),
                LongVector.of(LongStream.range(0, FILE_ROW_COUNT).toArray())));
        Files.write(Files.createDirectories(directory).resolve(number + ".parquet"), writer.finishFile());
    }
}
