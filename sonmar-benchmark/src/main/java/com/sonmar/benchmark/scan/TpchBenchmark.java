package com.sonmar.benchmark.scan;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import com.google.common.primitives.Doubles;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.scan.ScanEngine.Timing;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The {@code tpch} workload: the 22 TPC-H queries beside DuckDB on the same Parquet files. It is not an audited TPC-H result. */
public record TpchBenchmark(double scaleFactor, int sampleCount, Console console) {
    private static final int QUERY_COUNT = 22;
    private static final double BASE_BYTES = 3e9;
    private static final double BYTES_PER_SCALE_FACTOR = 0.7e9;

    /** DuckDB computes averages and quotients in floating point. */
    private static final double RELATIVE_TOLERANCE = 1e-12;

    private static final String ROW_FORMAT = "%-6s %14s %14s %6s %16s %16s";

    /** Runs the workload and prints its report. Returns whether both engines gave the same answers. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        double bytes = BASE_BYTES + scaleFactor * BYTES_PER_SCALE_FACTOR;
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(clusterOptions, bytes, bytes, console);
                SonmarTarget target = new SonmarTarget(cluster, console);
                ScanEngine sonmar = ScanEngine.connectToCluster(cluster);
                ScanEngine duckDb = ScanEngine.connectToDuckDb()) {
            Set<String> knownFiles = new HashSet<>();
            for (TpchTable<?> table : TpchTable.getTables()) {
                new TpchLoader<>(table, scaleFactor).loadTable(target, cluster.getStagingDirectory());
                duckDb.createParquetView(
                        table.getTableName(),
                        duckDb.listAppendOnlyFiles(cluster).stream()
                                .filter(knownFiles::add)
                                .toList());
                console.printProgress("Imported %s", table.getTableName());
            }
            return compareEngines(sonmar, duckDb);
        }
    }

    private boolean compareEngines(ScanEngine sonmar, ScanEngine duckDb) {
        console.printLine(
                "%nScale factor %s on %d cores",
                scaleFactor, Runtime.getRuntime().availableProcessors());
        console.printLine("%43s %33s", "wall time in ms (worst)", "CPU time in ms (worst)");
        console.printLine(ROW_FORMAT, "", "Sonmar", "DuckDB", "ratio", "Sonmar", "DuckDB");
        double wallRatioProduct = 1;
        double cpuRatioProduct = 1;
        List<Integer> wrongQueries = new ArrayList<>();
        for (int number = 1; number <= QUERY_COUNT; number++) {
            List<String> statements = readStatements(number);
            for (String definition : statements.subList(0, statements.size() - 1)) {
                sonmar.runStatement(definition);
                duckDb.runStatement(definition);
            }
            String sql = statements.getLast();
            if (!haveEqualRows(sonmar.runStatement(sql), duckDb.runStatement(sql))) {
                wrongQueries.add(number);
            }
            Samples.Pair samples = Samples.timeAlternately(sonmar, sql, duckDb, sql, sampleCount);
            double wallRatio = samples.own().getMedian(Timing::wallSeconds)
                    / samples.peer().getMedian(Timing::wallSeconds);
            wallRatioProduct *= wallRatio;
            cpuRatioProduct *=
                    samples.own().getMedian(Timing::cpuSeconds) / samples.peer().getMedian(Timing::cpuSeconds);
            console.printLine(
                    ROW_FORMAT,
                    "Q" + number,
                    samples.own().formatMillis(Timing::wallSeconds),
                    samples.peer().formatMillis(Timing::wallSeconds),
                    ScanBenchmark.formatRatio(wallRatio),
                    samples.own().formatMillis(Timing::cpuSeconds),
                    samples.peer().formatMillis(Timing::cpuSeconds));
        }
        console.printLine(
                "%n%s",
                wrongQueries.isEmpty()
                        ? "time relative to DuckDB, geometric mean: wall %s, CPU %s"
                                .formatted(
                                        ScanBenchmark.formatRatio(Math.pow(wallRatioProduct, 1.0 / QUERY_COUNT)),
                                        ScanBenchmark.formatRatio(Math.pow(cpuRatioProduct, 1.0 / QUERY_COUNT)))
                        : "invalid: the answers to queries " + wrongQueries + " differ from DuckDB's");
        return wrongQueries.isEmpty();
    }

    /** Returns the views that a query defines, and then the query. */
    private List<String> readStatements(int number) {
        try {
            String text = Resources.toString(
                    Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), StandardCharsets.UTF_8);
            // The specification divides the threshold of query 11 by the scale factor.
            return Splitter.on(';')
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToList(text.replaceAll("--.*", "")
                            .replace("0.0001", String.format(Locale.ROOT, "%.10f", 0.0001 / scaleFactor)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ignores the order, because the engines may order ties differently. */
    private static boolean haveEqualRows(List<List<String>> left, List<List<String>> right) {
        return left.size() == right.size()
                && Streams.zip(sortCells(left), sortCells(right), TpchBenchmark::areEqualCells)
                        .allMatch(Boolean::booleanValue);
    }

    private static Stream<String> sortCells(List<List<String>> rows) {
        return rows.stream().sorted(Comparator.comparing(List::toString)).flatMap(List::stream);
    }

    private static boolean areEqualCells(String left, String right) {
        return left.equals(right)
                || (Doubles.tryParse(left) instanceof Double first
                        && Doubles.tryParse(right) instanceof Double second
                        && Math.abs(first - second) <= RELATIVE_TOLERANCE * Math.abs(second));
    }
}
