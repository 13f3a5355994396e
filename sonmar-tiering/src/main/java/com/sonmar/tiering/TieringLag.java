package com.sonmar.tiering;

import com.google.common.collect.Comparators;
import com.sonmar.log.ShardPositions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The age of the newest cut that a table's archive covers, and its gauge. Thread-safe. */
final class TieringLag implements AutoCloseable {
    private static final int MAX_CUT_COUNT = 1024;

    private final MeterRegistry meters;
    private final long tableId;
    private final Instant startTime = Instant.now();

    /** When the cuts that the archive does not cover yet were requested. Of two cuts, the later one has the higher sum of positions. */
    private final NavigableMap<Long, Instant> timesBySum = new TreeMap<>();

    /** The archive has every write that was acknowledged before this time; null until the snapshot is read. */
    private volatile @Nullable Instant coveredTime;

    private @Nullable Gauge gauge;
    private boolean isClosed;

    TieringLag(MeterRegistry meters, long tableId) {
        this.meters = meters;
        this.tableId = tableId;
    }

    Duration getDuration() {
        return Duration.between(Objects.requireNonNullElse(coveredTime, startTime), Instant.now());
    }

    synchronized void raiseCoveredTime(Instant time) {
        coveredTime = coveredTime instanceof Instant earlier ? Comparators.max(earlier, time) : time;
    }

    /** Registers the gauge under {@code tableName}, unless it is registered. */
    synchronized void registerGauge(String tableName) {
        if (gauge == null && !isClosed) {
            gauge = Gauge.builder(
                            "sonmar.tiering.lag",
                            () -> Math.max(0, getDuration().toMillis()) / 1e3)
                    .description("Age of the newest cut that the archive covers")
                    .baseUnit("seconds")
                    .tag("table", tableName)
                    .tag("table_id", Long.toString(tableId))
                    .register(meters);
        }
    }

    /** Removes the gauge unless it is registered under {@code tableName}. */
    synchronized void removeOtherGauge(@Nullable String tableName) {
        if (gauge != null && !Objects.equals(gauge.getId().getTag("table"), tableName)) {
            meters.remove(gauge);
            gauge = null;
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        removeOtherGauge(null);
    }

    /** {@code positions} include every write that was acknowledged before {@code time}. */
    synchronized void addCut(List<Long> positions, Instant time) {
        timesBySum.put(ShardPositions.getSum(positions), time);
        if (timesBySum.size() > MAX_CUT_COUNT) {
            Iterator<Long> sums = timesBySum.descendingKeySet().iterator();
            for (int index = 0; sums.hasNext(); index++) {
                sums.next();
                if (index % 2 == 1) {
                    sums.remove();
                }
            }
        }
    }

    /** Returns the latest known time before which every acknowledged write is within {@code positions}, and forgets earlier ones. */
    synchronized Optional<Instant> findTime(List<Long> positions) {
        Optional<Map.Entry<Long, Instant>> latest =
                Optional.ofNullable(timesBySum.floorEntry(ShardPositions.getSum(positions)));
        latest.ifPresent(entry -> timesBySum.headMap(entry.getKey()).clear());
        return latest.map(Map.Entry::getValue);
    }
}
