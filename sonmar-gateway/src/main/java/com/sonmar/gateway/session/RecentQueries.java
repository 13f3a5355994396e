package com.sonmar.gateway.session;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.gateway.security.User;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Keeps one recent execution of each repeated, fast query shape, for {@link QueryReplay}. Thread-safe. */
public final class RecentQueries {
    /** A statement that is older may have time literals for which no worker holds the rows. */
    private static final Duration MAX_AGE = Duration.ofMinutes(2);

    private static final Duration MAX_LATENCY = Duration.ofMillis(250);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_SQL_LENGTH = 8192;
    private static final int MAX_PARAMETER_BYTES = 256;
    private static final int SLOT_COUNT = 128;

    private final InstantSource clock;
    private final AtomicReferenceArray<Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

    /** A query without side effects, and the session state that its plan depends on. */
    record Query(User user, String timeZone, String searchPath, String sql, List<Value> parameters, long timeMillis) {}

    private record Slot(long shapeHash, Query query, boolean isRepeated) {}

    public RecentQueries(InstantSource clock) {
        this.clock = clock;
    }

    /** Samples a query of {@code session} that has succeeded after {@code latencyNanos}. */
    void recordQuery(GatewaySession session, long shapeHash, String sql, List<Value> parameters, long latencyNanos) {
        int index = Math.floorMod(shapeHash, SLOT_COUNT);
        Slot previous = slots.get(index);
        long nowMillis = clock.millis();
        if ((previous == null || Math.abs(nowMillis - previous.query.timeMillis) >= SAMPLE_INTERVAL.toMillis())
                && latencyNanos <= MAX_LATENCY.toNanos()
                && sql.length() <= MAX_SQL_LENGTH
                && parameters.stream().allMatch(RecentQueries::isSmall)) {
            Query query = new Query(
                    session.getUser(),
                    session.getTimeZone(),
                    session.getVariables().getValue(SessionVariable.SEARCH_PATH),
                    sql,
                    parameters,
                    nowMillis);
            slots.set(index, new Slot(shapeHash, query, previous != null && previous.shapeHash == shapeHash));
        }
    }

    List<Query> listQueries() {
        return IntStream.range(0, SLOT_COUNT)
                .mapToObj(slots::get)
                .filter(Objects::nonNull)
                .filter(slot -> slot.isRepeated && isRecent(slot.query))
                .map(Slot::query)
                .toList();
    }

    boolean isRecent(Query query) {
        return Math.abs(clock.millis() - query.timeMillis) < MAX_AGE.toMillis();
    }

    private static boolean isSmall(Value parameter) {
        return parameter.object() instanceof ByteString text
                ? text.bytes().length <= MAX_PARAMETER_BYTES
                : !(parameter.object() instanceof List);
    }
}
