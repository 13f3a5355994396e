package com.sonmar.incremental.cube;

import com.google.common.collect.Lists;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.time.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The content of one time slice at a few versions. A reader takes the newest state at or before its version and applies
 * the changes since; a refresh stores that sum as a new state. Changes collect in small layers, so that a late row does
 * not rewrite a large base, and so that the node stays current while its base is still being computed. Thread-safe.
 */
final class SliceNode<L> {
    private static final long MAX_CHEAP_REFRESH_BYTES = 128 << 10;
    private static final long OLD_STATE_SPACING_NANOS = Duration.ofSeconds(1).toNanos();

    private final Slice slice;
    private final Layers<L> layers;
    private final ReentrantLock refreshLock = new ReentrantLock();
    /** Oldest first. */
    private volatile List<State<L>> states;

    private volatile boolean isFirstStateEmpty;
    private volatile long lastUseNanos = System.nanoTime();
    private volatile long expiryNanos = lastUseNanos;

    /**
     * @param recent oldest first
     * @param maxChangeTime the latest time of the rows that have changed since the node's first state
     */
    record State<L>(Version version, CompletableFuture<L> base, List<L> recent, long maxChangeTime) {
        /** Waits for the base. */
        List<L> getLayers() {
            List<L> all = new ArrayList<>(recent.size() + 1);
            all.add(Futures.getResult(base));
            all.addAll(recent);
            return all;
        }
    }

    SliceNode(Slice slice, Layers<L> layers, Version version, CompletableFuture<L> base) {
        this.slice = slice;
        this.layers = layers;
        states = createFirstState(version, base);
    }

    /** Replaces a base that has not been computed with one at a later version. */
    void restartAt(Version version, CompletableFuture<L> base) {
        refreshLock.lock();
        try {
            states = createFirstState(version, base);
        } finally {
            refreshLock.unlock();
        }
    }

    /** Returns a node with the same states, whose layers are only read within {@code part}. */
    SliceNode<L> narrowTo(Slice part, Layers<L> partLayers) {
        List<State<L>> current = states;
        SliceNode<L> narrowed =
                new SliceNode<>(part, partLayers, current.getFirst().version(), new CompletableFuture<>());
        narrowed.states = current;
        return narrowed;
    }

    /** Waits for the newest base, and returns whether it was computed. */
    boolean awaitBase() {
        return Futures.getResult(states.getLast().base().handle((_, failure) -> failure == null));
    }

    Slice getSlice() {
        return slice;
    }

    /** Returns null if every state is after {@code version}. */
    @Nullable
    State<L> findState(Version version) {
        return findNewestState(version, Slice.MAX_TIME);
    }

    /** Returns the newest state at or before {@code version} that is known to have no row at or after {@code endTime}. */
    @Nullable
    State<L> findStateBefore(Version version, long endTime) {
        return isFirstStateEmpty ? findNewestState(version, endTime) : null;
    }

    /** Returns the newest base, or null while it is being computed. */
    @Nullable
    L findBase() {
        CompletableFuture<L> base = states.getLast().base();
        return base.state() == Future.State.SUCCESS ? base.resultNow() : null;
    }

    void whenLoaded(Consumer<L> action) {
        states.getLast().base().thenAcceptAsync(action, Thread::startVirtualThread);
    }

    long countChangesUpTo(Version version) {
        return RowSelection.countRows(selectChanges(states.getLast(), version));
    }

    Version getOldestVersion() {
        return states.getFirst().version();
    }

    Version getNewestVersion() {
        return states.getLast().version();
    }

    /** Records a use, and keeps the node for at least {@code lifetimeMicros} more. */
    void retainFor(long lifetimeMicros) {
        lastUseNanos = System.nanoTime();
        expiryNanos = Math.max(expiryNanos, lastUseNanos + TimeUnit.MICROSECONDS.toNanos(lifetimeMicros));
    }

    long getLastUseNanos() {
        return lastUseNanos;
    }

    boolean hasFailed() {
        return states.getLast().base().isCompletedExceptionally();
    }

    boolean isExpired() {
        return hasFailed()
                || (System.nanoTime() > expiryNanos && states.getLast().base().isDone());
    }

    long getSizeInBytes() {
        State<L> state = states.getLast();
        long size = state.base().state() == Future.State.SUCCESS
                ? layers.getSizeInBytes(state.base().resultNow())
                : 0;
        for (L layer : state.recent()) {
            size += layers.getSizeInBytes(layer);
        }
        return size;
    }

    /** Adds a state at {@code version}, unless another thread is adding one. A failure fails the node. */
    void refresh(Version version) {
        if (refreshLock.tryLock()) {
            try {
                State<L> newest = states.getLast();
                addState(newest.version().getNumber() < version.getNumber() ? advanceState(newest, version) : null);
            } catch (RuntimeException e) {
                addState(new State<>(version, CompletableFuture.failedFuture(e), List.of(), Slice.NULL_TIME));
            } finally {
                refreshLock.unlock();
            }
        }
    }

    /** Refreshes the node unless it has so many groups that this takes longer than aggregating its changes. */
    void refreshIfCheap(Version version) {
        if (getSizeInBytes() < MAX_CHEAP_REFRESH_BYTES) {
            refresh(version);
        }
    }

    private List<State<L>> createFirstState(Version version, CompletableFuture<L> base) {
        base.thenAccept(layer -> isFirstStateEmpty = layers.isEmpty(layer));
        return List.of(new State<>(version, base, List.of(), Slice.NULL_TIME));
    }

    private @Nullable State<L> findNewestState(Version version, long endTime) {
        List<State<L>> current = states;
        for (int index = current.size() - 1; index >= 0; index--) {
            State<L> state = current.get(index);
            if (state.version().getNumber() <= version.getNumber() && state.maxChangeTime() < endTime) {
                return state;
            }
        }
        return null;
    }

    private List<RowSelection> selectChanges(State<L> state, Version version) {
        List<RowSelection> changes = new ArrayList<>();
        state.version().selectChangesUpTo(version, slice, null, changes);
        return changes;
    }

    private State<L> advanceState(State<L> state, Version version) {
        List<RowSelection> changes = selectChanges(state, version);
        long maxChangeTime = changes.isEmpty()
                ? state.maxChangeTime()
                : Math.max(state.maxChangeTime(), state.version().findMaxChangeTime(version, slice));
        boolean hasBase = state.base().state() == Future.State.SUCCESS;
        List<L> existing = hasBase ? state.getLayers() : state.recent();
        int mergedCount = MergePolicy.countMergedLayers(
                Lists.transform(existing, layers::getSizeInBytes), RowSelection.countRows(changes));
        if (changes.isEmpty() && mergedCount == 0) {
            return new State<>(version, state.base(), state.recent(), maxChangeTime);
        }
        L merged = layers.mergeLayers(existing.subList(existing.size() - mergedCount, existing.size()), changes);
        if (mergedCount > state.recent().size()) {
            return new State<>(version, CompletableFuture.completedFuture(merged), List.of(), maxChangeTime);
        }
        List<L> recent =
                new ArrayList<>(state.recent().subList(0, state.recent().size() - mergedCount));
        recent.add(merged);
        return new State<>(version, state.base(), recent, maxChangeTime);
    }

    /** Keeps the last two states, and a few older ones for queries that were delayed. */
    private void addState(@Nullable State<L> state) {
        List<State<L>> retained = new ArrayList<>(states);
        if (state != null) {
            retained.add(state);
        }
        int size = retained.size();
        if (size >= 4
                && retained.get(size - 4).version().getAgeNanos()
                                - retained.get(size - 2).version().getAgeNanos()
                        < OLD_STATE_SPACING_NANOS) {
            retained.remove(size - 3);
        }
        while (retained.size() > 1 && retained.get(1).version().getAgeNanos() > TableFeed.HISTORY_NANOS) {
            retained.removeFirst();
        }
        states = retained;
    }
}
