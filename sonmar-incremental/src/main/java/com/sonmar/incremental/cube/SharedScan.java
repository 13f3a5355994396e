package com.sonmar.incremental.cube;

import com.google.common.collect.Lists;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.fragment.TaggedBatch;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.time.Slice;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes disjoint slices of several cubes in one scan at one version. */
record SharedScan(TableSource source, Version version) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedScan.class);
    private static final long MAX_SEQUENTIAL_BYTES = 1 << 20;
    /** Other scans may hold the memory that one lacks. */
    private static final int MEMORY_RETRY_COUNT = 2;

    private static final Duration MEMORY_RETRY_DELAY = Duration.ofMillis(500);

    /** Completes every base, normally or not. A failure that some requests may have caused is narrowed down to them. */
    void scanRequests(List<SliceRequest> requests) {
        scanRequests(requests, MEMORY_RETRY_COUNT);
    }

    private void scanRequests(List<SliceRequest> requests, int retryCount) {
        try {
            completeRequests(requests);
        } catch (RuntimeException | Error e) {
            SonmarException failure = SonmarException.from(e);
            List<List<SliceRequest>> bySlice = groupRequests(requests, SliceRequest::getSlice);
            LOGGER.debug("A scan of {} slices failed: {}", requests.size(), failure.getMessage());
            List<List<SliceRequest>> groups = failure.getState() == SqlState.OUT_OF_MEMORY && bySlice.size() > 1
                    ? bySlice
                    : groupRequests(requests, SliceRequest::cube);
            if (failure.getState() == SqlState.OUT_OF_MEMORY && retryCount > 0) {
                Futures.sleep(MEMORY_RETRY_DELAY);
                scanRequests(requests, retryCount - 1);
            } else if (!Cube.isCausedByDefinition(failure) || groups.size() == 1) {
                requests.forEach(request -> request.base()
                        .completeExceptionally(request.cube().getSizeLimits().recordFailure(failure)));
            } else {
                Lists.partition(groups, Math.ceilDiv(groups.size(), 2))
                        .forEach(half ->
                                scanRequests(half.stream().flatMap(List::stream).toList(), half.size() == 1 ? 1 : 0));
            }
        }
    }

    private void completeRequests(List<SliceRequest> requests) {
        long startNanos = System.nanoTime();
        List<Slice> slices = requests.stream()
                .map(SliceRequest::getSlice)
                .distinct()
                .sorted(Comparator.comparingLong(Slice::start))
                .toList();
        List<List<SliceRequest>> byCube = groupRequests(requests, SliceRequest::cube);
        List<CubeAggregator> cubes =
                byCube.stream().map(group -> group.getFirst().cube()).toList();
        List<SliceScans.CubeSlices> cubeSlices = byCube.stream()
                .map(group -> new SliceScans.CubeSlices(
                        group.getFirst().cube().getDefinition(),
                        group.stream().map(SliceRequest::getSlice).toList(),
                        group.getFirst().cube().getSizeLimits().getMaxTableBytes(slices.getFirst())))
                .toList();
        Map<Long, List<TaggedBatch>> batchesByTag = source
                .runFragment(
                        SliceScans.createCubeFragment(source.getDefinition(), cubeSlices, slices),
                        version.getPositions())
                .stream()
                .map(TaggedBatch::fromRow)
                .collect(Collectors.groupingBy(TaggedBatch::tag));
        long scanNanos = System.nanoTime() - startNanos;
        try (TaskGroup tasks = new TaskGroup(BackgroundSteps.MAX_THREAD_COUNT)) {
            for (SliceRequest request : requests) {
                long tag = (long) cubes.indexOf(request.cube()) * slices.size() + slices.indexOf(request.getSlice());
                tasks.submit(() -> completeRequest(
                        request, batchesByTag.containsKey(~tag) ? null : batchesByTag.getOrDefault(tag, List.of())));
            }
            tasks.awaitCompletion();
        }
        LOGGER.debug(
                "Scanned {} slices for {} cubes of table {} in {} ms, and merged them by {} ms",
                slices.size(),
                cubes.size(),
                source.getDefinition().name(),
                TimeUnit.NANOSECONDS.toMillis(scanNanos),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    /** @param batches null if a worker found the slice too large */
    private void completeRequest(SliceRequest request, @Nullable List<TaggedBatch> batches) {
        NodeSizeLimits limits = request.cube().getSizeLimits();
        long maxBytes = limits.getMaxTableBytes(request.getSlice());
        long outputBytes = batches == null
                ? maxBytes
                : batches.stream().mapToLong(batch -> batch.bytes().length).sum();
        limits.recordScan(request.getSlice(), outputBytes);
        if (batches == null || outputBytes > maxBytes) {
            request.base().completeExceptionally(limits.markOversized(request.getSlice()));
        } else if (batches.size() > 1 && outputBytes > MAX_SEQUENTIAL_BYTES) {
            request.base()
                    .completeAsync(
                            () -> request.cube()
                                    .mergeBatches(
                                            batches, (count, step) -> BackgroundSteps.runSteps(source, count, step)),
                            Runnable::run);
        } else {
            request.base()
                    .completeAsync(
                            () -> request.cube().mergeBatches(batches, CubeAggregator.StepRunner.SEQUENTIAL),
                            source::runBackgroundStep);
        }
    }

    private static List<List<SliceRequest>> groupRequests(
            List<SliceRequest> requests, Function<SliceRequest, Object> key) {
        return List.copyOf(requests.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }
}
