package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.pgwire.SessionStatement.Description;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A session over a list of integers, with a statement for each behavior that the protocol must handle.
 *
 * <pre>
 * insert N | insert $1   buffers N; the commit of a group with a negative value fails
 * series N               returns 0 to N - 1, in batches of three
 * broken                 returns one batch and then fails
 * returning              buffers 1, and then returns rows like broken
 * echo $1                returns its parameter
 * show NAME | set NAME VALUE | sleep | notice | BEGIN | COMMIT | copy in | copy out
 * </pre>
 */
final class FakeSession implements Session {
    private static final int BATCH_ROW_COUNT = 3;

    private final Store store;
    private final Client client;
    private final List<Long> bufferedValues = new ArrayList<>();
    private int reportedCount;
    private Map<String, String> settings;
    private TransactionStatus status = TransactionStatus.IDLE;

    /** What the sessions of one server share. */
    static final class Store {
        final List<List<Long>> committedGroups = new CopyOnWriteArrayList<>();
        final AtomicInteger openStreamCount = new AtomicInteger();
        final Semaphore sleepingStatements = new Semaphore(0);
        final Semaphore endedSleeps = new Semaphore(0);
        volatile String seriesLabel = "n";
    }

    FakeSession(Store store, Map<String, String> startupSettings, Client client) {
        this.store = store;
        this.client = client;
        settings = new HashMap<>(startupSettings);
        settings.putAll(Map.of(
                "server_version",
                "15.0",
                "client_encoding",
                "UTF8",
                "DateStyle",
                "ISO, MDY",
                "TimeZone",
                "UTC",
                "standard_conforming_strings",
                "on",
                "integer_datetimes",
                "on"));
    }

    @Override
    public List<SessionStatement> parse(String sql) {
        return Arrays.stream(sql.split(";"))
                .filter(text -> !text.isBlank())
                .<SessionStatement>map(
                        text -> new FakeStatement(List.of(text.strip().split(" +"))))
                .toList();
    }

    @Override
    public boolean hasWriteGroup() {
        return !bufferedValues.isEmpty();
    }

    @Override
    public boolean blocksOtherWrites() {
        return false;
    }

    @Override
    public boolean onOutputFlush() {
        return true;
    }

    @Override
    public void reportWriteGroup() {
        reportedCount = bufferedValues.size();
    }

    /** The final count of a write is its value, and the provisional count is 1. */
    @Override
    public List<String> commitWriteGroup() {
        List<Long> values = List.copyOf(bufferedValues);
        if (values.stream().anyMatch(value -> value < 0)) {
            throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException("the append timed out");
        }
        store.committedGroups.add(values);
        bufferedValues.clear();
        List<Long> unreported = values.subList(reportedCount, values.size());
        reportedCount = 0;
        return unreported.stream().map(value -> "INSERT 0 " + value).toList();
    }

    @Override
    public void endImplicitTransaction() {
        assertThat(bufferedValues).isEmpty();
    }

    @Override
    public void abort(SonmarException error) {
        reportedCount = 0;
        bufferedValues.clear();
    }

    @Override
    public long getSavepointId() {
        return 0;
    }

    @Override
    public void checkNotFailed() {}

    @Override
    public void onInputExhausted() {}

    @Override
    public TransactionStatus getTransactionStatus() {
        return status;
    }

    @Override
    public Map<String, String> getReportedParameters() {
        return settings;
    }

    @Override
    public long getUserId() {
        return 0;
    }

    @Override
    public String getTimeZone() {
        return "UTC";
    }

    @Override
    public Duration getIdleInTransactionTimeout() {
        return Duration.ZERO;
    }

    @Override
    public Optional<List<ResultColumn>> findCursorColumns(String name) {
        return Optional.empty();
    }

    @Override
    public Duration getStatementTimeout() {
        return Duration.ofMillis(Long.parseLong(settings.getOrDefault("statement_timeout", "0")));
    }

    @Override
    public void setMoreStatements(boolean hasMoreStatements) {}

    @Override
    public void close() {}

    private final class FakeStatement implements SessionStatement {
        private final List<String> words;
        private List<DataType> parameterTypes = List.of();

        FakeStatement(List<String> words) {
            this.words = words;
        }

        @Override
        public Description describe(List<DataType> declaredTypes) {
            parameterTypes = declaredTypes.stream()
                    .map(type -> type.equals(DataType.UNKNOWN) ? DataType.BIGINT : type)
                    .toList();
            return new Description(parameterTypes, getColumns());
        }

        @Override
        public StatementResult execute(List<Value> parameters) {
            switch (words.getFirst()) {
                case "series", "broken" -> {
                    return createRows(new SeriesStream(words.size() > 1 ? Integer.parseInt(words.get(1)) : -1));
                }
                case "returning" -> {
                    bufferedValues.add(1L);
                    reportedCount = bufferedValues.size();
                    return new StatementResult.Rows(
                            getColumns(), new SeriesStream(-1), rowCount -> "INSERT 0 " + rowCount, true);
                }
                case "echo" -> {
                    return createRows(createSingleRow(parameters.getFirst()));
                }
                case "show" -> {
                    return createRows(createSingleRow(Value.ofText(settings.get(words.get(1)))));
                }
                case "copy" -> {
                    return new StatementResult.Completion(
                            "COPY " + (words.get(1).equals("in") ? copyIn() : copyOut()));
                }
                case "insert" -> {
                    bufferedValues.add(
                            parameters.isEmpty()
                                    ? Long.valueOf(words.get(1))
                                    : (Long) parameters.getFirst().object());
                    return new StatementResult.Completion("INSERT 0 1", true);
                }
                case "set", "SET" -> {
                    settings = new HashMap<>(settings);
                    settings.put(words.get(1), words.getLast());
                }
                case "sleep" -> {
                    store.sleepingStatements.release();
                    try {
                        Futures.sleep(Duration.ofMinutes(1));
                    } finally {
                        store.endedSleeps.release();
                    }
                }
                case "notice" -> client.sendNotice(Client.Severity.WARNING, SqlState.DATA_EXCEPTION, "zero \0 byte");
                case "BEGIN" -> status = TransactionStatus.IN_TRANSACTION;
                case "COMMIT" -> status = TransactionStatus.IDLE;
                default -> throw new PositionedException(SqlState.SYNTAX_ERROR.toException("syntax error"), 1);
            }
            return new StatementResult.Completion(words.getFirst().toUpperCase(Locale.ROOT));
        }

        private List<ResultColumn> getColumns() {
            return switch (words.getFirst()) {
                case "series", "broken", "returning" -> List.of(new ResultColumn(store.seriesLabel, DataType.BIGINT));
                case "echo" -> List.of(new ResultColumn("value", parameterTypes.getFirst()));
                case "show" -> List.of(new ResultColumn("value", DataType.TEXT));
                default -> null;
            };
        }

        private StatementResult createRows(BatchStream batches) {
            return new StatementResult.Rows(getColumns(), batches, rowCount -> "SELECT " + rowCount);
        }

        private static BatchStream createSingleRow(Value value) {
            return BatchStream.of(List.of(Batch.of(VectorBuilder.repeat(value, 1))));
        }

        /** Returns the number of bytes received. */
        private int copyIn() {
            try (InputStream input = client.startCopyIn(CopyOptions.Format.TEXT, 1)) {
                return input.readAllBytes().length;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private int copyOut() {
            Client.CopyOutput output = client.startCopyOut(CopyOptions.Format.TEXT, 1);
            output.writeLine("a\nunused".getBytes(StandardCharsets.UTF_8), 2);
            output.finish();
            return 1;
        }
    }

    /** Fails on its second batch if {@code rowCount} is negative. */
    private final class SeriesStream implements BatchStream {
        private final int rowCount;
        private int nextValue;

        SeriesStream(int rowCount) {
            this.rowCount = rowCount;
            store.openStreamCount.incrementAndGet();
        }

        @Override
        public Batch readNext() {
            if (rowCount < 0 && nextValue > 0) {
                throw SqlState.IO_ERROR.toException("a worker failed");
            }
            int start = nextValue;
            nextValue = rowCount < 0 ? 1 : Math.min(rowCount, start + BATCH_ROW_COUNT);
            return start == nextValue
                    ? null
                    : Batch.of(LongVector.of(LongStream.range(start, nextValue).toArray()));
        }

        @Override
        public void close() {
            store.openStreamCount.decrementAndGet();
        }
    }
}
