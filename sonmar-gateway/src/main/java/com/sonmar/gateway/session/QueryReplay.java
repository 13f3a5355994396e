package com.sonmar.gateway.session;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.Value;
import com.sonmar.gateway.http.RequestClient;
import com.sonmar.gateway.session.RecentQueries.Query;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a gateway's {@link RecentQueries} in its data directory, and executes them after a restart. The first clients then find the
 * classes loaded and compiled, and the metadata cached, on the gateway and on the workers.
 */
public final class QueryReplay implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryReplay.class);
    private static final String FILE_NAME = "recent-queries";
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(30);

    /** Writes also wait for a healthy gateway, so a longer replay, as while workers start, continues beside the clients. */
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int THREAD_COUNT = 4;

    /** The JVM compiles a method after 200 calls. */
    private static final int EXECUTION_COUNT = 256;

    private final SessionServices services;
    private final Path file;
    private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    private final Thread thread;

    record Envelope(byte[] queries) {}

    /** The replay starts once {@code isClusterReady}. */
    public QueryReplay(SessionServices services, Path dataDirectory, BooleanSupplier isClusterReady) {
        this.services = services;
        file = dataDirectory.resolve(FILE_NAME);
        thread = Thread.ofVirtual().name("query-replay").unstarted(() -> {
            try {
                replayQueries(isClusterReady);
            } catch (IOException | SonmarException e) {
                LOGGER.info("The queries in {} are not replayed: {}", file, e.getMessage());
            } finally {
                readiness.complete(true);
            }
            Loops.repeatUntilInterrupted("The saving of recent queries", SAVE_INTERVAL, this::saveQueries);
        });
        thread.start();
    }

    public boolean isReady() {
        return readiness.isDone();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void replayQueries(BooleanSupplier isClusterReady) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        Envelope envelope = ChecksummedCodec.decodeObject(file.toString(), Files.readAllBytes(file), Envelope.class);
        Query[] saved = WireCodec.decode(envelope.queries, Query[].class);
        while (!isClusterReady.getAsBoolean()) {
            Futures.sleep(POLL_INTERVAL);
        }
        // A query that ends the process must not run again at the next start.
        Files.delete(file);
        long startNanos = System.nanoTime();
        var _ = readiness.completeOnTimeout(true, READINESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        List<Query> queries =
                Stream.of(saved).filter(services.recentQueries()::isRecent).toList();
        try (TaskGroup tasks = new TaskGroup(THREAD_COUNT)) {
            for (int index = 0; index < EXECUTION_COUNT && !queries.isEmpty(); index++) {
                Query query = queries.get(index % queries.size());
                tasks.submit(() -> executeQuery(query));
            }
            Futures.getResult(CompletableFuture.runAsync(tasks::awaitCompletion, Thread::startVirtualThread)
                    .completeOnTimeout(null, REPLAY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        }
        LOGGER.info(
                "Replayed {} recent queries for {} ms",
                queries.size(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    /** It runs with the present privileges and limits of the query's user. */
    private void executeQuery(Query query) {
        Map<String, String> settings = Map.of("TimeZone", query.timeZone(), "search_path", query.searchPath());
        try (GatewaySession session = new GatewaySession(services, query.user(), settings, new RequestClient())) {
            // A query may have been one part of its text, beside writes or within another statement.
            List<Statement> parsed = services.planner().parseStatements(query.sql());
            if (parsed.size() == 1
                    && parsed.getFirst() instanceof DataStatement data
                    && data.kind() == DataStatement.Kind.QUERY) {
                SessionStatement statement = session.createStatement(data, query.sql());
                statement.describe(query.parameters().stream().map(Value::type).toList());
                ((StatementResult.Rows) statement.execute(query.parameters()))
                        .batches()
                        .close();
            }
        } catch (SonmarException e) {
            LOGGER.debug("A replayed query failed: {}", e.getMessage());
        }
    }

    /** A partial write fails the checksum, which costs only the replay. */
    private void saveQueries() {
        List<Query> queries = services.recentQueries().listQueries();
        try {
            if (queries.isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                Files.write(
                        file,
                        ChecksummedCodec.encodeObject(
                                new Envelope(WireCodec.encode(queries.toArray(Query[]::new), Query[].class))));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot save the recent queries in {}", file, e);
        }
    }
}
