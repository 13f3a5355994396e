package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The columns that a table's recent requests have read, and how far back from their current time. A store holds each column only for
 * those times. Ages and times have the unit of the table's time column. Thread-safe.
 */
final class ColumnDemand {
    /** The key of the greatest age of any request. */
    private static final int ANY_COLUMN = SegmentLayout.NONE;

    private static final long LAST_USE_PRECISION_NANOS = Duration.ofMillis(50).toNanos();

    private final long margin;
    private Map<Integer, Long> previousAges = new HashMap<>();
    private volatile Map<Integer, Long> currentAges = new ConcurrentHashMap<>();
    private final Map<Integer, Long> lastUseNanosByColumn = new ConcurrentHashMap<>();
    private final Set<Integer> permanentColumns = new HashSet<>();

    private volatile Map<Integer, Long> agesByColumn = Map.of();
    private volatile List<Integer> columns = List.of();
    private volatile long now = TimeRanges.MIN_TIME;

    /** A column is kept for {@code margin} beyond its age, by which the requests of one view differ. */
    ColumnDemand(long margin) {
        this.margin = margin;
    }

    /** Returns the columns that any time needs, in ascending order. */
    List<Integer> getColumns() {
        return columns;
    }

    /** Returns those of {@code candidates} that some time before {@code endTime} needs. */
    List<Integer> selectColumns(List<Integer> candidates, long endTime) {
        return candidates.stream()
                .filter(column -> getStartTime(column) < endTime)
                .toList();
    }

    /** Returns the times that any request reads. */
    TimeRanges getTimes() {
        return TimeRanges.of(getStartTime(ANY_COLUMN), TimeRanges.MAX_TIME);
    }

    /** Returns the current time of the last request. */
    long getNow() {
        return now;
    }

    /** Returns the input of {@link #recordAges}. */
    Map<Integer, Long> getAges() {
        return agesByColumn;
    }

    /** Returns whether a request would add no column and no time. */
    boolean includesRequest(List<Integer> requestColumns, long startTime) {
        return getStartTime(ANY_COLUMN) <= startTime
                && requestColumns.stream().allMatch(column -> getStartTime(column) <= startTime);
    }

    /** Records a request at {@code requestNow} that reads {@code requestColumns} from {@code startTime} on. Few requests take the lock. */
    void recordRequest(List<Integer> requestColumns, long startTime, long requestNow) {
        now = requestNow;
        long age = startTime <= TimeRanges.MIN_TIME
                ? Long.MAX_VALUE
                : Math.max(0, LongMath.saturatedSubtract(requestNow, startTime));
        long nowNanos = System.nanoTime();
        if (!isRecorded(ANY_COLUMN, age, nowNanos)
                || !requestColumns.stream().allMatch(column -> isRecorded(column, age, nowNanos))) {
            raiseAges(requestColumns, age);
        }
    }

    /** An age is published after it is raised, so both maps are read. */
    private boolean isRecorded(int column, long age, long nowNanos) {
        return age <= currentAges.getOrDefault(column, -1L)
                && age <= agesByColumn.getOrDefault(column, -1L)
                && lastUseNanosByColumn.get(column) instanceof Long lastUseNanos
                && nowNanos - lastUseNanos < LAST_USE_PRECISION_NANOS;
    }

    private synchronized void raiseAges(List<Integer> requestColumns, long age) {
        boolean hasGrown = raiseAge(ANY_COLUMN, age);
        for (int column : requestColumns) {
            hasGrown |= raiseAge(column, age);
        }
        if (hasGrown) {
            publishAges();
        }
    }

    synchronized void recordAges(Map<Integer, Long> ages, long agesNow) {
        now = Math.max(now, agesNow);
        ages.forEach(this::raiseAge);
        publishAges();
    }

    /** Makes every time need {@code added}, without expiry. */
    synchronized void addPermanentColumns(List<Integer> added) {
        permanentColumns.addAll(added);
        publishAges();
    }

    synchronized List<Integer> listPermanentColumns() {
        return List.copyOf(permanentColumns);
    }

    /** Forgets the requests before the previous call. */
    synchronized void startPeriod() {
        previousAges = currentAges;
        currentAges = new ConcurrentHashMap<>();
        publishAges();
    }

    /** Forgets the columns that no request has read within {@code idleTimeout}, apart from the permanent ones. */
    synchronized void expireColumns(Duration idleTimeout) {
        long nowNanos = System.nanoTime();
        lastUseNanosByColumn.forEach((column, lastUseNanos) -> {
            if (column != ANY_COLUMN && nowNanos - lastUseNanos > idleTimeout.toNanos()) {
                previousAges.remove(column);
                currentAges.remove(column);
            }
        });
        publishAges();
    }

    private long getStartTime(int column) {
        if (!(agesByColumn.get(column) instanceof Long age)) {
            return TimeRanges.MAX_TIME;
        }
        return age == Long.MAX_VALUE
                ? TimeRanges.NULL_TIME
                : LongMath.saturatedSubtract(now, LongMath.saturatedAdd(age, margin));
    }

    private boolean raiseAge(int column, long age) {
        lastUseNanosByColumn.put(column, System.nanoTime());
        boolean isGreater = age > currentAges.getOrDefault(column, -1L);
        if (isGreater) {
            currentAges.put(column, age);
        }
        return isGreater;
    }

    private void publishAges() {
        Map<Integer, Long> ages = new TreeMap<>(previousAges);
        currentAges.forEach((column, age) -> ages.merge(column, age, Math::max));
        permanentColumns.forEach(column -> ages.put(column, Long.MAX_VALUE));
        agesByColumn = Map.copyOf(ages);
        ages.remove(ANY_COLUMN);
        columns = List.copyOf(ages.keySet());
    }
}
