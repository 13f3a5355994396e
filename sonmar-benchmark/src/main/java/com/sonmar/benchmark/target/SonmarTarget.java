package com.sonmar.benchmark.target;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.localcluster.NodeStatus;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A Sonmar cluster, through its public interfaces. Connections and requests take turns among the gateways. */
public final class SonmarTarget implements Target, AutoCloseable {
    private static final String ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream";
    private static final int MAX_CONNECTION_COUNT = 1024;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final long PROCEDURE_TIMEOUT_MICROS = 30 * Micros.MINUTE;

    private final List<GatewayAddress> gateways;
    private final HistoryImport historyImport;
    private final GatewayAccess access;
    private final HttpClient http;
    private final NewestFirstPermits connectionPermits = new NewestFirstPermits(MAX_CONNECTION_COUNT);
    private final Deque<SonmarSession> idleSessions = new ConcurrentLinkedDeque<>();
    private final AtomicInteger connectionLimit = new AtomicInteger(MAX_CONNECTION_COUNT);
    private final AtomicInteger gatewayCounter = new AtomicInteger();

    enum HealthResult {
        READY,
        TIMED_OUT,
        FAILED
    }

    /** The ways to send rows. Only the HTTP formats have a request ID. */
    public enum WriteFormat {
        ARROW,
        JSON,
        COPY,
        /** One INSERT with the rows as literals. */
        INSERT,
        /** A JDBC batch of a prepared single-row INSERT. */
        BATCH
    }

    public SonmarTarget(TemporaryCluster cluster, Console console) {
        this(cluster.getGateways(), GatewayAccess.PLAIN_TEXT, cluster.getStagingDirectory(), console);
    }

    /** Creates a client whose {@link #loadHistory} writes its Parquet files to {@code stagingDirectory}. */
    public SonmarTarget(List<GatewayAddress> gateways, GatewayAccess access, Path stagingDirectory, Console console) {
        this.access = access;
        http = access.createHttpClient().version(HttpClient.Version.HTTP_1_1).build();
        this.gateways = gateways;
        historyImport = new HistoryImport(gateways.getFirst(), access, stagingDirectory, console);
    }

    @Override
    public void loadHistory(Dataset dataset) {
        createTables(dataset);
        importHistory(dataset);
    }

    /** Creates every table, and fills the small ones. */
    public void createTables(Dataset dataset) {
        runStatement(
                "CREATE TABLE stores (store_id integer PRIMARY KEY, name text, region text, store_format text, district integer) WITH (buckets = 1)");
        runStatement(LongStream.rangeClosed(1, Retail.STORE_COUNT)
                .mapToObj(id -> Stream.of(Field.REGION, Field.STORE_FORMAT, Field.DISTRICT)
                        .map(field -> field.toLiteral(Retail.getStoreAttribute(field, id)))
                        .collect(Collectors.joining(", ", "(" + id + ", 'Store " + id + "', ", ")")))
                .collect(Collectors.joining(", ", "INSERT INTO stores VALUES ", "")));
        runStatement(
                "CREATE TABLE holidays (holiday_date date PRIMARY KEY, name text, time_zone text) WITH (buckets = 1)");
        runStatement(dataset.getHolidays().stream()
                .map(holiday -> "('%s', '%s', '%s')".formatted(holiday.date(), holiday.name(), Holiday.TIME_ZONE))
                .collect(Collectors.joining(", ", "INSERT INTO holidays VALUES ", "")));
        Arrays.stream(Table.values()).forEach(this::createTable);
    }

    public void importFiles(String tableName, Path directory) throws IOException {
        historyImport.runImport(tableName, directory);
    }

    public void importRows(Table table, List<RowChunk> chunks) {
        historyImport.importTable(table, chunks);
    }

    public void importHistory(Dataset dataset) {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            Arrays.stream(Table.values())
                    .map(table -> threads.submit(() -> importRows(table, dataset.listHistory(table))))
                    .toList()
                    .forEach(Futures::getResult);
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }

    public void createTable(Table table) {
        createTable(table, table.getSqlName());
    }

    /** Creates a table called {@code name} with the columns of {@code table}. */
    public void createTable(Table table, String name) {
        String key = table.getKeyField().getColumnName();
        runStatement("CREATE TABLE %s (%s%s) WITH (buckets = %d, %stime_column = '%s')"
                .formatted(
                        name,
                        table.getFields().stream()
                                .map(field -> field.getColumnName() + " "
                                        + field.getType().getSqlName())
                                .collect(Collectors.joining(", ")),
                        table == Table.ORDERS ? ", PRIMARY KEY (" + key + ")" : "",
                        Table.BUCKET_COUNT,
                        table == Table.ORDERS ? "" : "bucket_key = '" + key + "', ",
                        table.getTimeField().getColumnName()));
    }

    public Answer runStatement(String sql) {
        try (SonmarSession session = openSession(Micros.readClock() + Micros.fromDuration(REQUEST_TIMEOUT))) {
            return session.runStatement(sql);
        }
    }

    /** Calls a procedure of the schema {@code sonmar}, such as {@code tier}, and waits until it returns. */
    public void callProcedure(String procedure, Table table) {
        long deadline = Micros.readClock() + PROCEDURE_TIMEOUT_MICROS;
        try (SonmarSession session = openSession(deadline)) {
            session.runStatement("CALL sonmar." + procedure + "('" + table.getSqlName() + "')", deadline);
        }
    }

    @Override
    public Runnable prepareWrite(Rows rows, String requestId) {
        return prepareWrite(rows, WriteFormat.ARROW, requestId);
    }

    public void writeRows(String tableName, Rows rows, String requestId) {
        postArrow(tableName, ArrowEncoder.encodeRows(rows), requestId);
    }

    /** Encodes {@code rows}, and returns the action that sends them and waits for the acknowledgement. */
    public Runnable prepareWrite(Rows rows, WriteFormat format, String requestId) {
        Table table = rows.getTable();
        return switch (format) {
            case ARROW -> {
                byte[] body = ArrowEncoder.encodeRows(rows);
                yield () -> postArrow(table.getSqlName(), body, requestId);
            }
            case JSON -> {
                byte[] body = TextEncoder.encodeJsonLines(rows);
                yield () -> postEvents(table.getSqlName(), "application/x-ndjson", body, requestId);
            }
            case COPY -> {
                byte[] body = TextEncoder.encodeCsv(rows);
                yield () -> runInSession(session -> session.copyCsv(table, body));
            }
            case INSERT -> {
                String sql = TextEncoder.encodeInsert(rows);
                yield () -> runStatement(sql);
            }
            case BATCH -> {
                String sql = "INSERT INTO " + table.getSqlName() + " VALUES (?"
                        + ", ?".repeat(table.getFields().size() - 1) + ")";
                List<List<Object>> parameters = IntStream.range(0, rows.getRowCount())
                        .mapToObj(row -> table.getFields().stream()
                                .map(field -> toParameter(field, rows.getColumn(field)[row]))
                                .toList())
                        .toList();
                yield () -> runInSession(session -> session.runBatch(sql, parameters));
            }
        };
    }

    /** Encodes {@code rows} once, and returns the action that appends them to {@code tableName} under a given request ID. */
    public Consumer<String> prepareRepeatedWrite(String tableName, Rows rows) {
        byte[] body = ArrowEncoder.encodeRows(rows);
        return requestId -> postArrow(tableName, body, requestId);
    }

    /** Gives the pool the connections of {@code factor} times as many clients. */
    public void multiplyConnections(int factor) {
        int addedCount = (factor - 1) * connectionLimit.getAndUpdate(limit -> factor * limit);
        IntStream.range(0, addedCount).forEach(_ -> connectionPermits.release());
    }

    public void runInSession(Consumer<SonmarSession> action) {
        try (SonmarSession session = openSession(Micros.readClock() + Micros.fromDuration(REQUEST_TIMEOUT))) {
            action.accept(session);
        }
    }

    @Override
    public SonmarSession openSession(long deadlineMicros) {
        try {
            if (!connectionPermits.tryAcquire(deadlineMicros - Micros.readClock(), TimeUnit.MICROSECONDS)) {
                throw SqlState.QUERY_CANCELED.toException(
                        "timed out while all %d connections were busy", connectionLimit.get());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            SonmarSession idle = idleSessions.pollLast();
            return idle != null
                    ? idle
                    : new SonmarSession(
                            selectGateway().getJdbcUrl(), access.createJdbcProperties(), this::releaseSession);
        } catch (RuntimeException e) {
            connectionPermits.release();
            throw e;
        }
    }

    /** Returns the values of a node's Prometheus metric, one for each combination of labels. */
    public double[] readMetric(NodeStatus node, String name) {
        return sendRequest(HttpRequest.newBuilder(node.getHttpUri("/metrics")).timeout(Duration.ofSeconds(5)))
                .lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .toArray();
    }

    /** Asks the next gateway whether it is ready. */
    HealthResult checkHealth(Duration timeout) {
        try {
            sendRequest(createGatewayRequest("/health").timeout(timeout));
            return HealthResult.READY;
        } catch (SonmarException e) {
            return e.getCause() instanceof HttpTimeoutException ? HealthResult.TIMED_OUT : HealthResult.FAILED;
        }
    }

    public double sumMetric(List<NodeStatus> nodes, String name) {
        return nodes.stream()
                .flatMapToDouble(node -> Arrays.stream(readMetric(node, name)))
                .sum();
    }

    public void closeIdleSessions() {
        for (SonmarSession idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
            idle.disconnect();
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
        closeIdleSessions();
    }

    private static Object toParameter(Field field, long value) {
        return switch (field.getType()) {
            case BIGINT -> Long.valueOf(value);
            case INTEGER -> Integer.valueOf((int) value);
            case TIMESTAMP -> Micros.toInstant(value).atOffset(ZoneOffset.UTC);
            case MONEY, TEXT -> field.toCell(value);
        };
    }

    private void releaseSession(SonmarSession session) {
        if (!session.isBroken()) {
            idleSessions.addLast(session);
        }
        connectionPermits.release();
    }

    private GatewayAddress selectGateway() {
        return gateways.get(Math.floorMod(gatewayCounter.getAndIncrement(), gateways.size()));
    }

    private HttpRequest.Builder createGatewayRequest(String path) {
        GatewayAddress gateway = selectGateway();
        return access.createRequest(gateway.host() + ":" + gateway.httpPort() + path);
    }

    void postArrow(String tableName, byte[] body, String requestId) {
        postEvents(tableName, ARROW_CONTENT_TYPE, body, requestId);
    }

    private void postEvents(String tableName, String contentType, byte[] body, String requestId) {
        sendRequest(createGatewayRequest("/v1/tables/" + tableName + "/events")
                .timeout(REQUEST_TIMEOUT)
                .header("Content-Type", contentType)
                .header("Idempotency-Key", requestId)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
    }

    private String sendRequest(HttpRequest.Builder builder) {
        HttpRequest request = builder.build();
        try {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != HttpURLConnection.HTTP_OK) {
                SqlState state = response.headers().firstValue("Retry-After").isPresent()
                        ? SqlState.INSUFFICIENT_RESOURCES
                        : SqlState.SYSTEM_ERROR;
                throw state.toException(
                        "%s returned status %d: %s", request.uri(), response.statusCode(), response.body());
            }
            return response.body();
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.CONNECTION_FAILURE, "the request to " + request.uri() + " failed: " + e, e);
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }
}
