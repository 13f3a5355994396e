package com.sonmar.simulation.environment;

import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.VersionedBytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Linearizable registers behind the simulated network, so requests, replies and notifications are lost or late. */
public final class SimulatedEpochStore {
    public static final String HOST = "metadata";

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Watcher(int shard, SimulatedProcess process, Consumer<VersionedBytes> listener) {}

    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final Map<Integer, VersionedBytes> values = new HashMap<>();
    private final List<Watcher> watchers = new ArrayList<>();

    public SimulatedEpochStore(Scheduler scheduler, SimulatedNetwork network) {
        this.scheduler = scheduler;
        this.network = network;
    }

    public ShardRecord getRecord(int shard) {
        return ShardRecord.decode(getValue(shard).data());
    }

    public EpochStore connect(SimulatedProcess process) {
        return new EpochStore() {
            @Override
            public CompletableFuture<VersionedBytes> read(int shard) {
                return call(process, () -> getValue(shard));
            }

            @Override
            public CompletableFuture<Boolean> compareAndSet(int shard, int expectedVersion, byte[] data) {
                return call(process, () -> writeValue(shard, expectedVersion, data));
            }

            @Override
            public Subscription watch(int shard, Consumer<VersionedBytes> listener) {
                Watcher watcher = new Watcher(shard, process, listener);
                watchers.add(watcher);
                notifyWatcher(watcher);
                return () -> watchers.remove(watcher);
            }
        };
    }

    private VersionedBytes getValue(int shard) {
        return values.getOrDefault(shard, new VersionedBytes(0, new byte[0]));
    }

    private boolean writeValue(int shard, int expectedVersion, byte[] data) {
        if (getValue(shard).version() != expectedVersion) {
            return false;
        }
        values.put(shard, new VersionedBytes(expectedVersion + 1, data));
        watchers.removeIf(watcher -> watcher.process().isCrashed());
        watchers.stream().filter(watcher -> watcher.shard() == shard).forEach(this::notifyWatcher);
        return true;
    }

    private void notifyWatcher(Watcher watcher) {
        VersionedBytes value = getValue(watcher.shard());
        network.transmit(
                HOST,
                watcher.process().name,
                () -> watcher.process().deliver(() -> watcher.listener().accept(value)));
    }

    private <T> CompletableFuture<T> call(SimulatedProcess process, Supplier<T> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        scheduler.schedule(TIMEOUT, () -> {
            if (!result.isDone()) {
                process.deliver(() -> result.completeExceptionally(new TimeoutException("simulated metadata timeout")));
            }
        });
        network.transmit(process.name, HOST, () -> {
            T value = operation.get();
            network.transmit(HOST, process.name, () -> process.deliver(() -> result.complete(value)));
        });
        return result;
    }
}
