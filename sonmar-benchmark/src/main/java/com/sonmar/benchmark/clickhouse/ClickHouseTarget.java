package com.sonmar.benchmark.clickhouse;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.ObservedCut;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.model.StreamProgress;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.query.Query;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** ClickHouse in this process, as a peer. docs/benchmarks.md lists what it is spared compared with Sonmar. */
public final class ClickHouseTarget implements Target, AutoCloseable {
    private static final String CONFIGURATION = """
            <clickhouse>
              <send_crash_reports><enabled>false</enabled></send_crash_reports>
              <timezone>UTC</timezone>
              <s3><use_environment_credentials>false</use_environment_credentials></s3>
              <uncompressed_cache_size>4294967296</uncompressed_cache_size>
              <merge_tree><old_parts_lifetime>10</old_parts_lifetime></merge_tree>
            </clickhouse>""";

    private static final int QUERY_CONNECTIONS_PER_CORE = 2;
    private static final int CHUNKS_PER_INSERT = 8;
    private static final int CHECKED_DASHBOARD_COUNT = 1000;

    /** About a second of the fastest catching up. */
    private static final int MAX_BUFFERED_ROWS = 2_500_000;

    private static final long CHECK_TIMEOUT_MICROS = 5 * Micros.MINUTE;
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");

    private final Options options;
    private final Console console;
    private final Path directory;
    private final ConnectionPool writers;
    private final ConnectionPool readers;
    private final NativeEncoder encoder = new NativeEncoder();
    private final Map<Table, InsertBuffer> buffers = new EnumMap<>(Table.class);
    private volatile List<Holiday> holidays = List.of();

    /** {@code settings} are ClickHouse's own, for queries, and override the driver's. */
    public record Options(Path libraryFile, Path parentDirectory, boolean hasRollups, Map<String, String> settings) {}

    public ClickHouseTarget(Options options, Console console) {
        this.options = options;
        this.console = console;
        ChdbLibrary library = new ChdbLibrary(options.libraryFile);
        try {
            directory = Files.createTempDirectory(Files.createDirectories(options.parentDirectory), "clickhouse-");
            Files.writeString(directory.resolve("config.xml"), CONFIGURATION);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int coreCount = Runtime.getRuntime().availableProcessors();
        Map<String, String> querySettings = new TreeMap<>(Map.of(
                "max_threads", "1",
                "use_uncompressed_cache", "1",
                "max_execution_time", Long.toString(CHECK_TIMEOUT_MICROS / Micros.SECOND),
                "date_time_output_format", "iso"));
        querySettings.putAll(options.settings);
        writers = new ConnectionPool(library, listArguments(Map.of("parallel_view_processing", "1")), coreCount);
        readers = new ConnectionPool(library, listArguments(querySettings), QUERY_CONNECTIONS_PER_CORE * coreCount);
        for (Table table : Table.values()) {
            buffers.put(table, new InsertBuffer(writers, table.getSqlName(), MAX_BUFFERED_ROWS));
        }
    }

    public String readVersion() {
        return readers.runStatement("SELECT version()").strip();
    }

    @Override
    public void loadHistory(Dataset dataset) {
        holidays = dataset.getHolidays();
        ClickHouseSchema.listBaseStatements(dataset).forEach(writers::runStatement);
        if (options.hasRollups) {
            ClickHouseSchema.listRollupStatements().forEach(writers::runStatement);
        }
        for (Table table : Table.values()) {
            try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
                for (List<RowChunk> chunks : Lists.partition(dataset.listHistory(table), CHUNKS_PER_INSERT)) {
                    tasks.submit(() -> writers.insertBlocks(
                            table.getSqlName(),
                            chunks.stream()
                                    .map(chunk ->
                                            encoder.encodeRows(chunk.generator().get()))
                                    .toList()));
                }
                tasks.awaitCompletion();
            }
            console.printProgress("Inserted the history of %s", table.getSqlName());
        }
        // Years of history would long have been merged.
        writers.runStatement(
                        "SELECT name FROM system.tables WHERE database = currentDatabase() AND engine LIKE '%MergeTree'")
                .lines()
                .forEach(table ->
                        writers.runStatement("OPTIMIZE TABLE " + table + (table.equals("events") ? "" : " FINAL")));
    }

    /** The action returns once the rows are buffered; queries see them within about a second. */
    @Override
    public Runnable prepareWrite(Rows rows, String requestId) {
        return () -> requireNonNull(buffers.get(rows.getTable())).addRows(rows, encoder);
    }

    @Override
    public boolean hasCuts() {
        return false;
    }

    @Override
    public Session openSession(long deadlineMicros) {
        return new Session() {
            @Override
            public Answer runQuery(Query query, long queryDeadlineMicros) {
                return ClickHouseTarget.this.runQuery(query, queryDeadlineMicros);
            }

            @Override
            public ObservedCut readLastCut() {
                throw new UnsupportedOperationException("ClickHouse has no cuts");
            }

            @Override
            public void close() {}
        };
    }

    /** Runs one panel of every shape after ingest has stopped at {@code progress}, when each answer is determined. */
    public List<Sample> sampleFinalAnswers(Dataset dataset, Function<Table, StreamProgress> progress) {
        buffers.values().forEach(InsertBuffer::waitUntilFlushed);
        PanelGenerator generator = new PanelGenerator(dataset, 0);
        Map<Panel.Shape, Query> queries = new LinkedHashMap<>();
        long now = Micros.readClock();
        Stream.concat(
                        Stream.generate(generator::createDashboard)
                                .limit(CHECKED_DASHBOARD_COUNT)
                                .flatMap(List::stream)
                                .map(PanelGenerator.PanelInstance::panel),
                        Stream.of(generator.inventShape().panel(), generator.createAdHocQuery()))
                .map(panel -> ClickHouseSqlWriter.alignQuery(new Query(panel, now, 0)))
                .forEach(query -> queries.putIfAbsent(query.panel().getShape(), query));
        Map<Table, long[]> endOffsets = new EnumMap<>(Table.class);
        for (Table table : Table.values()) {
            endOffsets.put(table, progress.apply(table).computeEndOffsets(dataset.getStream(table)));
        }
        return queries.values().parallelStream()
                .map(query -> new Sample(
                        query,
                        runQuery(query, Micros.readClock() + CHECK_TIMEOUT_MICROS),
                        new ObservedCut("of all writes", query.clientTimeMicros(), endOffsets),
                        progress.apply(query.panel().table()),
                        progress.apply(query.panel().table())))
                .toList();
    }

    @Override
    public void close() {
        buffers.values().forEach(InsertBuffer::close);
        readers.close();
        writers.close();
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> listArguments(Map<String, String> settings) {
        List<String> arguments = new ArrayList<>(
                List.of("--path=" + directory.resolve("data"), "--config-file=" + directory.resolve("config.xml")));
        settings.forEach((name, value) -> arguments.add("--" + name + "=" + value));
        return arguments;
    }

    private Answer runQuery(Query query, long deadlineMicros) {
        String sql =
                new ClickHouseSqlWriter(query, options.hasRollups ? Rollup.ALL : List.of(), holidays).writeStatement();
        String result = Futures.getResult(readers.submitCall(connection -> {
            checkDeadline(deadlineMicros);
            return connection.runStatement(sql);
        }));
        checkDeadline(deadlineMicros);
        return new Answer(result.lines()
                .map(line -> Splitter.on('\t')
                        .splitToStream(line)
                        .map(ClickHouseTarget::parseCell)
                        .toList())
                .toList());
    }

    private static void checkDeadline(long deadlineMicros) {
        if (Micros.readClock() > deadlineMicros) {
            throw SqlState.QUERY_CANCELED.toException("the query timed out");
        }
    }

    private static Object parseCell(String text) {
        if (text.equals("\\N") || text.equals("nan")) {
            return Answer.NULL;
        }
        return NUMBER.matcher(text).matches() ? new BigDecimal(text) : text;
    }
}
