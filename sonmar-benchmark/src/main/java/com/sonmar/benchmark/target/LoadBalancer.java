package com.sonmar.benchmark.target;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.ObservedCut;
import com.sonmar.benchmark.query.Query;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to the healthy gateway with the fewest pending ones. A request that fails on a gateway that then does not pass
 * it, or is still running there, is sent again to another one, and its latency includes both attempts. A gateway that still
 * answers requests is only busy: a late check does not count against it, and its requests are not canceled.
 */
public final class LoadBalancer implements Target, AutoCloseable {
    private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(1);

    /** Shorter than the timeout, so that one check finds a paused gateway. */
    private static final Duration RECENT_REPLY_AGE = Duration.ofMillis(750);

    private final List<Backend> backends;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final LongAdder movedCount = new LongAdder();

    public LoadBalancer(List<GatewayAddress> gateways, GatewayAccess access, Path stagingDirectory, Console console) {
        backends = gateways.stream()
                .map(gateway -> new Backend(new SonmarTarget(List.of(gateway), access, stagingDirectory, console)))
                .toList();
        backends.forEach(backend -> threads.submit(() -> monitorHealth(backend)));
    }

    public long getMovedCount() {
        return movedCount.sum();
    }

    @Override
    public void loadHistory(Dataset dataset) {
        backends.getFirst().target.loadHistory(dataset);
    }

    @Override
    public Runnable prepareWrite(Rows rows, String requestId) {
        byte[] body = ArrowEncoder.encodeRows(rows);
        return () -> routeRequest(target -> {
            target.postArrow(rows.getTable().getSqlName(), body, requestId);
            return requestId;
        });
    }

    @Override
    public Session openSession(long deadlineMicros) {
        return new RoutedSession();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        backends.forEach(backend -> backend.target.close());
    }

    public Answer runStatement(String sql) {
        return routeRequest(target -> target.runStatement(sql));
    }

    private void monitorHealth(Backend backend) {
        while (!threads.isShutdown()) {
            if (shouldLeave(backend) && !backend.hasRecentReply()) {
                backend.pendingRequests.forEach(request -> request.cancel(true));
            }
            Futures.sleep(HEALTH_CHECK_INTERVAL);
        }
    }

    /** Checks the health of {@code backend}, and returns whether it has failed while another one is healthy. */
    private boolean shouldLeave(Backend backend) {
        return !backend.checkHealth(System.nanoTime()) && backends.stream().anyMatch(other -> other.isHealthy);
    }

    private <T> T routeRequest(Function<SonmarTarget, T> request) {
        for (int attemptCount = 1; ; attemptCount++) {
            Backend backend = selectBackend();
            Future<T> attempt = threads.submit(() -> request.apply(backend.target));
            backend.pendingRequests.add(attempt);
            try {
                T result = Futures.getResult(attempt);
                backend.lastReplyNanos = System.nanoTime();
                return result;
            } catch (RuntimeException e) {
                if (e instanceof SonmarException error && error.getState() == SqlState.INSUFFICIENT_RESOURCES) {
                    backend.lastReplyNanos = System.nanoTime();
                    throw e;
                }
                if (attemptCount == backends.size()
                        || Thread.currentThread().isInterrupted()
                        || !(attempt.isCancelled() || shouldLeave(backend))) {
                    throw e;
                }
                movedCount.increment();
            } finally {
                attempt.cancel(true);
                backend.pendingRequests.remove(attempt);
            }
        }
    }

    private Backend selectBackend() {
        List<Backend> healthy =
                backends.stream().filter(backend -> backend.isHealthy).toList();
        List<Backend> candidates = new ArrayList<>(healthy.isEmpty() ? backends : healthy);
        Collections.shuffle(candidates, ThreadLocalRandom.current());
        return Collections.min(candidates, Comparator.comparingInt(backend -> backend.pendingRequests.size()));
    }

    private static final class Backend {
        final SonmarTarget target;
        final Set<Future<?>> pendingRequests = ConcurrentHashMap.newKeySet();
        volatile boolean isHealthy = true;
        volatile long lastReplyNanos = System.nanoTime() - RECENT_REPLY_AGE.toNanos();
        private long lastCheckStartNanos = System.nanoTime();

        Backend(SonmarTarget target) {
            this.target = target;
        }

        /** Returns the result of a check that began after {@code minStartNanos}. Concurrent callers share one. */
        synchronized boolean checkHealth(long minStartNanos) {
            if (lastCheckStartNanos - minStartNanos <= 0) {
                lastCheckStartNanos = System.nanoTime();
                isHealthy = switch (target.checkHealth(HEALTH_CHECK_TIMEOUT)) {
                    case READY -> true;
                    case TIMED_OUT -> hasRecentReply();
                    case FAILED -> false;
                };
                if (!isHealthy) {
                    // The connections of a process that has ended would each fail one request after its restart.
                    target.closeIdleSessions();
                }
            }
            return isHealthy;
        }

        boolean hasRecentReply() {
            return System.nanoTime() - lastReplyNanos < RECENT_REPLY_AGE.toNanos();
        }
    }

    private record Reply(Session session, Answer answer) {}

    /** Takes a connection for each query, and keeps the one that answered. */
    private final class RoutedSession implements Session {
        private @Nullable Session session;

        @Override
        public Answer runQuery(Query query, long deadlineMicros) {
            close();
            Reply reply = routeRequest(target -> {
                Session candidate = target.openSession(deadlineMicros);
                try {
                    return new Reply(candidate, candidate.runQuery(query, deadlineMicros));
                } catch (RuntimeException e) {
                    candidate.close();
                    throw e;
                }
            });
            session = reply.session;
            return reply.answer;
        }

        @Override
        public ObservedCut readLastCut() {
            return requireNonNull(session).readLastCut();
        }

        @Override
        public void close() {
            if (session != null) {
                session.close();
                session = null;
            }
        }
    }
}
