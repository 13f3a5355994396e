package com.sonmar.incremental.cube;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.time.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues the slices that a table's cubes lack. A scan takes a few slices with every cube that waits for them, so rows are fetched
 * and decoded once, and a cube that arrives during a cold start joins the slices that remain. Thread-safe.
 */
final class SliceLoader {
    private static final long HEAP_BYTES_PER_SCAN = 3L << 30;
    private static final int MAX_SCAN_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SCAN, 2, 4);
    private static final long TARGET_OUTPUT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
    /** The assumed output for a slice of a length that its cube has not scanned yet. */
    private static final long UNKNOWN_OUTPUT_BYTES = TARGET_OUTPUT_BYTES / 32;

    private static final long MIN_OUTPUT_BYTES = TARGET_OUTPUT_BYTES / 256;
    /** The requests of one query arrive within this time. */
    private static final Duration NEEDED_DELAY = Duration.ofMillis(2);
    /** Most cubes ask for the same slice within this time. */
    private static final Duration READ_AHEAD_DELAY = Duration.ofSeconds(1);
    /** A node cannot start at a much older version, which the feed would release before the node is refreshed. */
    private static final long MAX_VERSION_AGE_NANOS = TableFeed.HISTORY_NANOS;

    private final SequencedMap<Slice, QueuedSlice> neededSlices = new LinkedHashMap<>();
    private final SequencedMap<Slice, QueuedSlice> readAheadSlices = new LinkedHashMap<>();
    private final Semaphore changes = new Semaphore(0);
    private @Nullable ReadContext scanContext;
    private int runningCount;
    private int readAheadCount;
    private boolean isDispatching;

    enum Urgency {
        NEEDED,
        READ_AHEAD
    }

    private record QueuedSlice(long queuedNanos, List<SliceRequest> requests) {}

    /** Returns a node whose base is complete when its scan has ended. */
    synchronized SliceNode<StateRun> loadSlice(CubeAggregator cube, Slice slice, ReadContext context) {
        Version version = context.getScanVersion();
        if (scanContext == null
                || (scanContext.getScanVersion().getAgeNanos() > MAX_VERSION_AGE_NANOS / 2
                        && scanContext.getScanVersion().getNumber() < version.getNumber())) {
            scanContext = context;
        }
        version = scanContext.getScanVersion();
        CompletableFuture<StateRun> base = new CompletableFuture<>();
        SliceNode<StateRun> node = new SliceNode<>(slice, cube, version, base);
        (neededSlices.containsKey(slice) ? neededSlices : readAheadSlices)
                .computeIfAbsent(slice, _ -> new QueuedSlice(System.nanoTime(), new ArrayList<>()))
                .requests()
                .add(new SliceRequest(cube, node, version, base));
        if (!isDispatching) {
            isDispatching = true;
            Thread.startVirtualThread(this::dispatchScans);
        }
        return node;
    }

    /** Records that a query waits for a node of {@code slice}. */
    synchronized void expediteSlice(Slice slice) {
        QueuedSlice queued = readAheadSlices.remove(slice);
        if (queued != null) {
            neededSlices.put(slice, new QueuedSlice(System.nanoTime(), queued.requests()));
            changes.release();
        }
    }

    synchronized boolean hasBacklog() {
        return runningCount >= MAX_SCAN_COUNT && !neededSlices.isEmpty();
    }

    private void dispatchScans() {
        for (Duration delay = startDueScans(); delay != null; delay = startDueScans()) {
            if (Uninterruptibles.tryAcquireUninterruptibly(changes, delay)) {
                changes.drainPermits();
            }
        }
    }

    /** Returns the time until another scan may be due, or null if no slice remains. */
    private synchronized @Nullable Duration startDueScans() {
        Duration neededDelay =
                startDueScans(neededSlices, NEEDED_DELAY, () -> runningCount - readAheadCount < MAX_SCAN_COUNT);
        // One read-ahead scan runs beside any backlog, so that warm panels do not come to wait behind a new shape.
        Duration readAheadDelay = startDueScans(
                readAheadSlices, READ_AHEAD_DELAY, () -> readAheadCount == 0 || runningCount < MAX_SCAN_COUNT / 2);
        if (!neededSlices.isEmpty() || !readAheadSlices.isEmpty()) {
            return Comparators.min(neededDelay, readAheadDelay);
        }
        scanContext = null;
        isDispatching = false;
        return null;
    }

    private Duration startDueScans(
            SequencedMap<Slice, QueuedSlice> queue, Duration queueDelay, BooleanSupplier hasCapacity) {
        while (!queue.isEmpty() && hasCapacity.getAsBoolean()) {
            Duration delay = queueDelay.minusNanos(
                    System.nanoTime() - queue.firstEntry().getValue().queuedNanos());
            if (delay.isPositive()) {
                return delay;
            }
            startScan(takeRequests(queue), queueDelay.equals(READ_AHEAD_DELAY));
        }
        return READ_AHEAD_DELAY;
    }

    /** The slices of one scan are disjoint, and have the same size limits. */
    private static List<SliceRequest> takeRequests(SequencedMap<Slice, QueuedSlice> queue) {
        RangeSet<Long> takenTimes = TreeRangeSet.create();
        List<SliceRequest> requests = new ArrayList<>();
        long outputBytes = 0;
        for (Iterator<Map.Entry<Slice, QueuedSlice>> entries = queue.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Slice, QueuedSlice> entry = entries.next();
            Range<Long> times =
                    Range.closedOpen(entry.getKey().start(), entry.getKey().end());
            if (requests.isEmpty()
                    || (NodeSizeLimits.roundLength(entry.getKey())
                                    == NodeSizeLimits.roundLength(
                                            requests.getFirst().getSlice())
                            && !takenTimes.intersects(times))) {
                takenTimes.add(times);
                outputBytes += entry.getValue().requests().stream()
                        .mapToLong(SliceLoader::estimateOutputBytes)
                        .sum();
                if (!requests.isEmpty() && outputBytes > TARGET_OUTPUT_BYTES) {
                    break;
                }
                requests.addAll(entry.getValue().requests());
                entries.remove();
                if (!entry.getKey().isBounded()) {
                    break;
                }
            }
        }
        return requests;
    }

    private static long estimateOutputBytes(SliceRequest request) {
        Long scannedBytes = request.cube().getSizeLimits().findScannedBytes(request.getSlice());
        return scannedBytes == null ? UNKNOWN_OUTPUT_BYTES : Math.max(MIN_OUTPUT_BYTES, scannedBytes);
    }

    private void startScan(List<SliceRequest> requests, boolean isReadAhead) {
        ReadContext context = requireNonNull(scanContext);
        runningCount++;
        readAheadCount += isReadAhead ? 1 : 0;
        Thread.startVirtualThread(() -> {
            try {
                runScan(context, requests);
            } catch (RuntimeException e) {
                requests.forEach(request -> request.base().completeExceptionally(e));
            }
            synchronized (this) {
                runningCount--;
                readAheadCount -= isReadAhead ? 1 : 0;
                changes.release();
            }
        });
    }

    private static void runScan(ReadContext context, List<SliceRequest> requests) {
        Version latest = requests.stream()
                .map(SliceRequest::version)
                .max(Comparator.comparingLong(Version::getNumber))
                .orElseThrow();
        boolean isRecent = latest.getAgeNanos() < MAX_VERSION_AGE_NANOS && isScannable(context.source(), latest);
        TableSource renewed = isRecent ? context.source() : context.source().renewSnapshot();
        Version version = isRecent ? latest : context.feed().getNewestVersion();
        new SharedScan(isScannable(renewed, version) ? renewed : context.source(), version)
                .scanRequests(requests.stream()
                        .map(request -> request.moveTo(version))
                        .toList());
    }

    private static boolean isScannable(TableSource source, Version version) {
        return Version.isAtOrBefore(source.getCoveredPositions(), version.getPositions());
    }
}
