package com.sonmar.incremental.cube;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes slices of several cubes at one version, in scans whose output fits in memory. */
final class SharedScan {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedScan.class);
    private static final long TARGET_OUTPUT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    /** Up to this many slices are scanned at once. Of more, a sample first shows how large their states are. */
    private static final int MAX_UNSAMPLED_SLICE_COUNT = 3;

    private static final int MAX_SMALL_REQUEST_COUNT = 16;
    private static final int MAX_REQUEST_COUNT = 400;
    private static final int MAX_CONCURRENT_SCANS = 16;

    /** A node cannot start at an older version, which the feed would release before the node is refreshed. */
    private static final long MAX_VERSION_AGE_NANOS = TableFeed.HISTORY_NANOS;

    private final Semaphore largeScanPermits;
    private final Map<SliceNode<StateRun>, Request> requestsByNode = new LinkedHashMap<>();
    private final TableFeed feed;
    private final long headTime;
    private TableSource source;
    private Version version;

    private record Request(CubeAggregator cube, Slice slice, Version version, CompletableFuture<StateRun> base) {}

    SharedScan(ReadContext context, Semaphore largeScanPermits) {
        this.largeScanPermits = largeScanPermits;
        feed = context.feed();
        headTime = context.headTime();
        source = context.source();
        version = context.getScanVersion();
    }

    /** Call it only before {@link #run}, from one thread at a time. */
    SliceNode<StateRun> addSlice(CubeAggregator cube, Slice slice, ReadContext context) {
        if (version.getAgeNanos() > MAX_VERSION_AGE_NANOS
                && context.getScanVersion().getNumber() > version.getNumber()) {
            source = context.source();
            version = context.getScanVersion();
        }
        Request request = new Request(cube, slice, version, new CompletableFuture<>());
        SliceNode<StateRun> node = new SliceNode<>(slice, cube, version, request.base());
        requestsByNode.put(node, request);
        return node;
    }

    boolean containsNode(SliceNode<StateRun> node) {
        return requestsByNode.containsKey(node);
    }

    /** Completes every base, normally or not. The slices of one fragment are disjoint: they have one length, or there is only one. */
    void run() {
        if (version.getAgeNanos() > MAX_VERSION_AGE_NANOS) {
            version = feed.getNewestVersion();
        }
        requestsByNode.replaceAll(this::moveToScanVersion);
        List<Request> requests = List.copyOf(requestsByNode.values());
        long startNanos = System.nanoTime();
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_SCANS)) {
            groupRequests(requests, request -> getLengthKey(request.slice()))
                    .forEach(level -> tasks.submit(() -> scanLevel(level, tasks)));
            tasks.awaitCompletion();
        } catch (SonmarException e) {
            failRequests(requests, e);
        }
        LOGGER.atDebug().log(() -> "Scanned %d slices of %d cubes of table %s in %d ms"
                .formatted(
                        requests.size(),
                        groupRequests(requests, Request::cube).size(),
                        source.getDefinition().name(),
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }

    /** The queries that wait for a base at an earlier version start again, at a new cut, once the node is ready. */
    private Request moveToScanVersion(SliceNode<StateRun> node, Request request) {
        if (request.version().getNumber() == version.getNumber()) {
            return request;
        }
        Request moved = new Request(request.cube(), request.slice(), version, new CompletableFuture<>());
        node.restartAt(version, moved.base());
        moved.base()
                .whenComplete((_, failure) -> request.base()
                        .completeExceptionally(
                                failure != null
                                        ? failure
                                        : OutdatedCuts.createError(request.slice() + " was scanned at a later cut")));
        return moved;
    }

    private void scanLevel(List<Request> requests, TaskGroup tasks) {
        List<List<Request>> bySlice = new ArrayList<>(groupRequests(requests, Request::slice));
        Slice first = requests.getFirst().slice();
        boolean mayBeLarge = requests.size() > MAX_SMALL_REQUEST_COUNT
                && first.isBounded()
                && first.getLength() > SliceLevels.HEAD_LENGTH;
        if (!mayBeLarge && bySlice.size() <= MAX_UNSAMPLED_SLICE_COUNT) {
            scanRequests(requests);
            return;
        }
        bySlice.sort(Comparator.comparingLong(group -> group.getFirst().slice().start()));
        // The latest slice that has passed is usually the densest.
        List<Request> sample = bySlice.reversed().stream()
                .filter(group -> group.getFirst().slice().end() <= headTime)
                .findFirst()
                .orElse(bySlice.getFirst());
        bySlice.remove(sample);
        long requestBytes = scanWithPermit(sample, mayBeLarge) / sample.size();
        long maxRequestCount = Math.min(MAX_REQUEST_COUNT, TARGET_OUTPUT_BYTES / (requestBytes + 1));
        for (Iterator<List<Request>> remaining = bySlice.iterator(); remaining.hasNext(); ) {
            List<Request> part = new ArrayList<>(remaining.next());
            while (part.size() < maxRequestCount && remaining.hasNext()) {
                part.addAll(remaining.next());
            }
            boolean isLarge =
                    part.size() > MAX_REQUEST_COUNT / 4 || requestBytes * part.size() > TARGET_OUTPUT_BYTES / 2;
            tasks.submit(() -> scanWithPermit(part, isLarge));
        }
    }

    private long scanWithPermit(List<Request> requests, boolean isLarge) {
        int permitCount = isLarge ? 1 : 0;
        if (isLarge) {
            largeScanPermits.acquireUninterruptibly();
        }
        try {
            return scanRequests(requests);
        } finally {
            largeScanPermits.release(permitCount);
        }
    }

    /** Returns the size of the scan's output. A failure that some requests may have caused is narrowed down to them. */
    private long scanRequests(List<Request> requests) {
        try {
            return completeRequests(requests);
        } catch (SonmarException e) {
            List<List<Request>> bySlice = groupRequests(requests, Request::slice);
            LOGGER.debug("A scan of {} slices failed: {}", requests.size(), e.getMessage());
            List<List<Request>> groups = e.getState() == SqlState.OUT_OF_MEMORY && bySlice.size() > 1
                    ? bySlice
                    : groupRequests(requests, Request::cube);
            if (!Cube.isCausedByDefinition(e) || groups.size() == 1) {
                failRequests(requests, e);
                return 0;
            }
            return Lists.partition(groups, Math.ceilDiv(groups.size(), 2)).stream()
                    .mapToLong(half ->
                            scanRequests(half.stream().flatMap(List::stream).toList()))
                    .sum();
        }
    }

    private long completeRequests(List<Request> requests) {
        List<Slice> slices = requests.stream()
                .map(Request::slice)
                .distinct()
                .sorted(Comparator.comparingLong(Slice::start))
                .toList();
        List<List<Request>> byCube = groupRequests(requests, Request::cube);
        List<SliceScans.CubeSlices> cubes = byCube.stream()
                .map(group -> new SliceScans.CubeSlices(
                        group.getFirst().cube().getDefinition(),
                        group.stream().map(Request::slice).toList(),
                        group.getFirst().cube().getSizeLimits().getMaxTableBytes(slices.getFirst())))
                .toList();
        List<Batch> batches = source.runFragment(
                SliceScans.createCubeFragment(source.getDefinition(), cubes, slices), version.getPositions());
        Map<Long, List<Batch>> batchesByTag = batches.stream()
                .collect(Collectors.groupingBy(
                        batch -> ((LongVector) batch.columns().getLast()).values()[0]));
        for (int cube = 0; cube < byCube.size(); cube++) {
            for (Request request : byCube.get(cube)) {
                long tag = (long) cube * slices.size() + slices.indexOf(request.slice());
                StateRun run = batchesByTag.containsKey(~tag)
                        ? null
                        : request.cube().mergeBatches(batchesByTag.getOrDefault(tag, List.of()));
                if (run == null) {
                    request.base()
                            .completeExceptionally(
                                    request.cube().getSizeLimits().markOversized(request.slice()));
                } else {
                    request.base().complete(run);
                }
            }
        }
        return batches.stream().mapToLong(Batch::getSizeInBytes).sum();
    }

    private static List<List<Request>> groupRequests(List<Request> requests, Function<Request, Object> key) {
        return List.copyOf(requests.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    private static void failRequests(List<Request> requests, SonmarException failure) {
        requests.forEach(request -> request.base().completeExceptionally(failure));
    }

    private static Object getLengthKey(Slice slice) {
        return slice.isBounded() ? slice.getLength() : slice;
    }
}
