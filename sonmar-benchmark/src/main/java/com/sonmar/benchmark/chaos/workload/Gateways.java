package com.sonmar.benchmark.chaos.workload;

import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Sends requests to any of a cluster's gateways. */
record Gateways(List<Gateway> members) {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** One attempt of a request. */
    interface Request<T> {
        T send(Gateway gateway) throws SQLException;
    }

    /** Sends a request to a random gateway, or to the next one if it cannot connect. */
    <T> T sendOnce(Random random, Request<T> request) throws SQLException {
        int firstIndex = random.nextInt(members.size());
        for (int attempt = 0; ; attempt++) {
            try {
                return request.send(members.get((firstIndex + attempt) % members.size()));
            } catch (SQLException e) {
                if (!Gateway.isUnsent(e) || attempt == members.size() - 1) {
                    throw e;
                }
            }
        }
    }

    /** Retries a request on each gateway in turn, until it succeeds or {@code timeout} has passed. */
    <T> T sendWithRetries(Random random, Duration timeout, Request<T> request) throws SQLException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int index = random.nextInt(members.size()); ; index++) {
            try {
                return request.send(members.get(index % members.size()));
            } catch (SQLException e) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Futures.sleep(RETRY_DELAY);
            }
        }
    }
}
