package com.sonmar.log.protocol;

import com.sonmar.log.runtime.EventLoop;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.VersionedBytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's newest known record of each shard. Versions only rise. It is confined to the event loop. */
public final class ShardDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardDirectory.class);
    private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(200);

    private static final class Slot {
        @Nullable
        ShardRecord record;

        boolean isLoaded;
        boolean isRefreshing;
    }

    private final EventLoop loop;
    private final EpochStore store;
    private final List<Slot> slots;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private Consumer<ShardRecord> listener = _ -> {};
    private boolean isWaitingForUse;

    public ShardDirectory(EventLoop loop, EpochStore store, int shardCount) {
        this.loop = loop;
        this.store = store;
        slots = Stream.generate(Slot::new).limit(shardCount).toList();
    }

    /** Loads and watches every shard, and calls {@code recordListener} with each newer record. */
    public void start(Consumer<ShardRecord> recordListener) {
        listener = recordListener;
        watchShards();
    }

    /** Is like {@link #start}, from the first use on. A process that never uses the log puts no load on the store. */
    public void startOnFirstUse(Consumer<ShardRecord> recordListener) {
        listener = recordListener;
        isWaitingForUse = true;
    }

    private void watchShards() {
        isWaitingForUse = false;
        for (int shard = 0; shard < slots.size(); shard++) {
            subscriptions.add(store.watch(shard, value -> loop.execute(() -> adopt(value))));
            refresh(shard);
        }
    }

    public void stop() {
        isWaitingForUse = false;
        subscriptions.forEach(Subscription::close);
    }

    /**
     * Returns null until a linearizable read has succeeded, so that a restarted process never acts on a record older
     * than one that its predecessor saw.
     */
    public @Nullable ShardRecord findRecord(int shard) {
        if (isWaitingForUse) {
            watchShards();
        }
        Slot slot = slots.get(shard);
        return slot.isLoaded ? slot.record : null;
    }

    /** Returns whether a linearizable read has shown that the shard has no record yet. */
    public boolean isAbsent(int shard) {
        Slot slot = slots.get(shard);
        return slot.isLoaded && slot.record == null;
    }

    /** Rereads the shard's record, unless a read has just been made. */
    public void refresh(int shard) {
        Slot slot = slots.get(shard);
        if (slot.isRefreshing) {
            return;
        }
        slot.isRefreshing = true;
        loop.handleResult(
                store.read(shard),
                value -> {
                    loop.schedule(MIN_REFRESH_INTERVAL, () -> slot.isRefreshing = false);
                    adopt(value);
                    if (!slot.isLoaded) {
                        slot.isLoaded = true;
                        notifyListener(slot);
                    }
                },
                failure -> {
                    LOGGER.debug("cannot read the record of shard {}: {}", shard, failure.getMessage());
                    loop.schedule(MIN_REFRESH_INTERVAL, () -> {
                        slot.isRefreshing = false;
                        refresh(shard);
                    });
                });
    }

    /**
     * Tries to replace the predecessor of {@code record}, and then runs {@code onCompletion}. The outcome is learned
     * only as a newer record, so a lost reply needs no special case.
     */
    public void propose(ShardRecord record, Runnable onCompletion) {
        loop.handleResult(
                store.compareAndSet(record.shard(), record.version() - 1, record.encode()),
                isWritten -> {
                    if (isWritten) {
                        adopt(record);
                    } else {
                        refresh(record.shard());
                    }
                    onCompletion.run();
                },
                _ -> {
                    refresh(record.shard());
                    onCompletion.run();
                });
    }

    /** Adopts a record that is known to be in the store, if it is newer. */
    public void adopt(ShardRecord record) {
        Slot slot = slots.get(record.shard());
        if (slot.record == null || record.version() > slot.record.version()) {
            slot.record = record;
            notifyListener(slot);
        }
    }

    private void adopt(VersionedBytes value) {
        if (value.data().length > 0) {
            adopt(ShardRecord.decode(value.data()));
        }
    }

    private void notifyListener(Slot slot) {
        if (slot.isLoaded && slot.record != null) {
            listener.accept(slot.record);
        }
    }
}
