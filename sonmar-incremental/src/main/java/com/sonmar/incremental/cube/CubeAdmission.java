package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.CubePlanner;
import com.sonmar.incremental.plan.FlatFragment;
import com.sonmar.incremental.plan.ShapeHistory;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides which fragments of a table get a cube. Thread-safe. */
final class CubeAdmission {
    static final Duration ADMISSION_PERIOD = Duration.ofMinutes(10);
    private static final int MAX_DEFINITION_COUNT = 100_000;
    private static final int BURST_DEFINITION_COUNT = 4;
    private static final int BURST_QUERY_COUNT = 24;
    private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();
    private static final Duration BURST_WAIT = Duration.ofMillis(500);
    private static final long RECENT_MICROS = 600 * SliceLevels.SECOND;

    private final Map<CubeDefinition, Cube> cubes;
    private final ShapeHistory shapes = new ShapeHistory();
    private final Cache<CubeDefinition, Duration> seenDefinitions = createDefinitionSet();
    private final Cache<CubeDefinition, Duration> rejectedDefinitions = createDefinitionSet();
    /** The times of the last few first sightings of a definition, oldest first. */
    private final Deque<Long> sightingNanos = new ArrayDeque<>();

    CubeAdmission(Map<CubeDefinition, Cube> cubes) {
        this.cubes = cubes;
    }

    /**
     * Returns the plan of a fragment whose cube is worth keeping: it has not failed, and its definition has been seen before.
     * When many dashboards start at once, their first refresh is admitted too, because cubes share their scans. It first
     * waits for the other panels of its shape, whose literals show what to lift.
     *
     * @param isLoading whether many slices wait for a scan
     */
    @Nullable
    CubePlan admitFragment(FlatFragment flat, TableSource source, BooleanSupplier isLoading) {
        CubePlan plan = planCube(flat, false);
        if (plan == null || cubes.containsKey(plan.cube())) {
            return plan;
        }
        boolean isRepeated = seenDefinitions.asMap().putIfAbsent(plan.cube(), ADMISSION_PERIOD) != null;
        boolean resemblesPanel = plan.segments().size() != 1
                || plan.segments().getFirst().end() > flat.fragment().context().nowMicros() - RECENT_MICROS;
        boolean isColdStart = resemblesPanel
                && (recordSighting() || isLoading.getAsBoolean())
                && source.getRunningQueryCount() >= BURST_QUERY_COUNT;
        if (!isColdStart) {
            return isRepeated ? plan : null;
        }
        if (source.mayWait()) {
            Futures.sleep(BURST_WAIT);
        }
        return planCube(flat, true);
    }

    void rejectDefinition(CubeDefinition definition, Duration period) {
        rejectedDefinitions.put(definition, period);
    }

    private @Nullable CubePlan planCube(FlatFragment flat, boolean guessesVariation) {
        ShapeHistory.Sighting sighting = shapes.recordFragment(flat, guessesVariation);
        CubePlan plan = CubePlanner.planCube(flat, sighting.liftedOperands());
        if (plan == null || isRejected(plan)) {
            plan = CubePlanner.planCube(flat, Map.of());
        }
        if (plan == null || isRejected(plan)) {
            return null;
        }
        CubeDefinition previous = sighting.lastDefinition().getAndSet(plan.cube());
        Cube replaced = previous == null
                        || previous.dimensions().size()
                                >= plan.cube().dimensions().size()
                ? null
                : cubes.get(previous);
        if (replaced != null) {
            replaced.markReplaced();
        }
        return plan;
    }

    private boolean isRejected(CubePlan plan) {
        return rejectedDefinitions.getIfPresent(plan.cube()) != null;
    }

    /** Records a first sighting, and returns whether there have been many just before it. */
    private synchronized boolean recordSighting() {
        long nowNanos = System.nanoTime();
        sightingNanos.addLast(nowNanos);
        return sightingNanos.size() > BURST_DEFINITION_COUNT && nowNanos - sightingNanos.removeFirst() < BURST_NANOS;
    }

    private static Cache<CubeDefinition, Duration> createDefinitionSet() {
        return Caffeine.newBuilder()
                .maximumSize(MAX_DEFINITION_COUNT)
                .expireAfter(Expiry.<CubeDefinition, Duration>writing((_, lifetime) -> lifetime))
                .build();
    }
}
