package com.sonmar.incremental.cube;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cubes of one table. Their pending slices are scanned together, those that a query waits for first. Thread-safe. */
final class TableCubes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCubes.class);

    /** A short scan lets cubes that are requested meanwhile share the remaining slices. */
    private static final int MAX_SLICES_PER_SCAN = 16;

    private final CubeContext context;
    private final ConcurrentMap<CubeDefinition, Cube> cubes = new ConcurrentHashMap<>();
    private final AtomicInteger scanRequestCount = new AtomicInteger();
    private volatile TableCut newestCut;

    TableCubes(CubeContext context, TableCut cut) {
        this.context = context;
        newestCut = cut;
    }

    TableCut getNewestCut() {
        return newestCut;
    }

    /** Takes over the slices that an import or a removal has not touched. */
    void inheritSlices(TableCubes predecessor) {
        TimeRanges changedTimes = predecessor.newestCut.findChangedTimes(newestCut);
        predecessor.cubes.forEach((definition, cube) -> cubes.put(definition, cube.copyWithout(changedTimes)));
    }

    ConcurrentMap<CubeDefinition, Cube> getCubes() {
        return cubes;
    }

    /** Makes sure that the slices which are pending now get scanned, through the snapshot of {@code cut} or a newer one. */
    void requestScans(TableCut cut) {
        if (cut.catalogVersion() > newestCut.catalogVersion()) {
            newestCut = cut;
        }
        if (scanRequestCount.getAndIncrement() == 0) {
            context.threads().execute(this::runScans);
        }
    }

    /** Adds the rows that have arrived late since each slice was computed, so that a view needs only recent changes. */
    void addLateRows() {
        record Group(long sliceLength, Positions positions) {}
        Map<Cube, Map<Slice, Cube.States>> statesByCube = new LinkedHashMap<>();
        Map<Group, SequencedMap<Cube, List<Slice>>> groups = new LinkedHashMap<>();
        cubes.values().forEach(cube -> statesByCube.put(cube, cube.listStates()));
        statesByCube.forEach((cube, statesBySlice) -> statesBySlice.forEach((slice, states) -> groups.computeIfAbsent(
                        new Group(slice.getLength(), states.positions()), _ -> new LinkedHashMap<>())
                .computeIfAbsent(cube, _ -> new ArrayList<>())
                .add(slice)));
        TableCut cut = newestCut.withPositions(context.committedPositions().get());
        groups.forEach((group, slicesByCube) -> {
            try (MemoryBudget memory = context.runningMemory().createBudget()) {
                SliceAggregation aggregation = new SliceAggregation(slicesByCube);
                CacheResult delta = CacheResult.catchFailure(() -> context.peers()
                        .computeDelta(
                                new CacheRequest.Delta(
                                        cut,
                                        cut.listShards(),
                                        new DeltaInput.Unprepared(aggregation.createFragment(cut.getDefinition())),
                                        List.of(new ChangeWindow(aggregation.getTimes(), group.positions)),
                                        TimeRanges.NONE,
                                        null,
                                        TimeRanges.NONE,
                                        LoadPolicy.WAITING,
                                        Medium.MEMORY),
                                memory));
                checkState(
                        delta.getRemoved().isEmpty(),
                        "the log went backwards from %s to %s",
                        group.positions,
                        cut.positions());
                for (SliceAggregation.Output output : aggregation.divideOutput(delta.getAdded())) {
                    if (delta.hasOutput() && !output.isOversized()) {
                        Cube.States previous = requireNonNull(
                                requireNonNull(statesByCube.get(output.cube())).get(output.slice()));
                        output.cube()
                                .addStates(output.slice(), previous.segments(), output.decodeStates(), cut.positions());
                    } else if (delta.getOutcome() != CacheOutcome.FAILED
                            && delta.getOutcome() != CacheOutcome.MEMORY_IN_USE) {
                        output.cube().removeSlice(output.slice());
                    }
                }
            }
        });
    }

    private void runScans() {
        int requestCount;
        do {
            requestCount = scanRequestCount.get();
            for (SequencedMap<Cube, List<Slice>> slices = chooseSlices(); !slices.isEmpty(); slices = chooseSlices()) {
                scanSlices(slices);
            }
        } while (!scanRequestCount.compareAndSet(requestCount, 0));
    }

    /** Slices of one length are disjoint. Every cube that lacks one of the chosen slices takes part. */
    private SequencedMap<Cube, List<Slice>> chooseSlices() {
        List<Slice> awaited = listPendingSlices(true);
        List<Slice> candidates = awaited.isEmpty() ? listPendingSlices(false) : awaited;
        Set<Slice> chosen = candidates.stream()
                .filter(slice -> slice.getLength() == candidates.getFirst().getLength())
                .limit(MAX_SLICES_PER_SCAN)
                .collect(Collectors.toSet());
        SequencedMap<Cube, List<Slice>> slicesByCube = new LinkedHashMap<>();
        cubes.values()
                .forEach(cube -> slicesByCube.put(
                        cube,
                        cube.listPendingSlices(false).stream()
                                .filter(chosen::contains)
                                .toList()));
        slicesByCube.values().removeIf(List::isEmpty);
        return slicesByCube;
    }

    private List<Slice> listPendingSlices(boolean onlyAwaited) {
        return cubes.values().stream()
                .flatMap(cube -> cube.listPendingSlices(onlyAwaited).stream())
                .distinct()
                .sorted(Comparator.comparingLong(Slice::start).reversed())
                .toList();
    }

    private void scanSlices(SequencedMap<Cube, List<Slice>> slicesByCube) {
        try {
            computeSlices(new SliceAggregation(slicesByCube));
        } catch (RuntimeException | Error e) {
            SonmarException failure = SonmarException.from(e);
            LOGGER.debug("A scan for {} cubes failed", slicesByCube.size(), failure);
            CacheOutcome outcome = CacheOutcome.forFailure(failure);
            if (outcome != CacheOutcome.FAILED && slicesByCube.size() > 1) {
                slicesByCube.forEach((cube, slices) -> scanSlices(new LinkedHashMap<>(Map.of(cube, slices))));
            } else {
                slicesByCube.keySet().forEach(cube -> cube.failSlices(failure, outcome != CacheOutcome.FAILED));
            }
        }
    }

    private void computeSlices(SliceAggregation aggregation) {
        TableCut cut = context.snapshots()
                .findNewest(newestCut.withPositions(context.committedPositions().get()))
                .orElseThrow(() -> SqlState.SYSTEM_ERROR.toException(
                        "the content of table %s has changed",
                        newestCut.getDefinition().name()));
        List<Supplier<Slice>> merges = new ArrayList<>();
        for (SliceAggregation.Output output : aggregation.divideOutput(
                context.scanner().runFragment(cut, aggregation.createFragment(cut.getDefinition())))) {
            if (output.isOversized()) {
                output.cube()
                        .failSlices(
                                SqlState.OUT_OF_MEMORY.toException("%s of a cube has too many groups", output.slice()),
                                true);
            } else {
                merges.add(() -> {
                    output.cube().addStates(output.slice(), List.of(), output.decodeStates(), cut.positions());
                    return output.slice();
                });
            }
        }
        context.scheduler().runInBackground(merges);
    }
}
