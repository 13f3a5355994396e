package com.sonmar.benchmark.target;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.ObservedCut;
import com.sonmar.benchmark.query.Query;
import com.sonmar.common.concurrent.Futures;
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
 * Spreads requests over one gateway that will be lost and the surviving ones. A request that fails on the former, or is
 * still running there when it is removed, is sent again to a survivor, and its latency includes both attempts.
 */
public final class LoadBalancer implements Target {
    private final Target lostGateway;
    private final Target survivors;
    private final int gatewayCount;
    private final ExecutorService lostGatewayRequests = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Future<?>> pendingRequests = ConcurrentHashMap.newKeySet();
    private final LongAdder movedCount = new LongAdder();
    private volatile boolean isRemoved;

    public LoadBalancer(Target lostGateway, Target survivors, int gatewayCount) {
        this.lostGateway = lostGateway;
        this.survivors = survivors;
        this.gatewayCount = gatewayCount;
    }

    public void removeGateway() {
        isRemoved = true;
        pendingRequests.forEach(request -> request.cancel(true));
    }

    public long getMovedCount() {
        return movedCount.sum();
    }

    @Override
    public void loadHistory(Dataset dataset) {
        survivors.loadHistory(dataset);
    }

    @Override
    public void writeRows(Rows rows, String requestId) {
        routeRequest(target -> {
            target.writeRows(rows, requestId);
            return requestId;
        });
    }

    @Override
    public Session openSession(long deadlineMicros) {
        return new RoutedSession();
    }

    private <T> T routeRequest(Function<Target, T> request) {
        if (isRemoved || ThreadLocalRandom.current().nextInt(gatewayCount) != 0) {
            return request.apply(survivors);
        }
        Future<T> attempt = lostGatewayRequests.submit(() -> request.apply(lostGateway));
        pendingRequests.add(attempt);
        try {
            if (isRemoved) {
                attempt.cancel(true);
            }
            return Futures.getResult(attempt);
        } catch (RuntimeException _) {
            movedCount.increment();
            return request.apply(survivors);
        } finally {
            pendingRequests.remove(attempt);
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
