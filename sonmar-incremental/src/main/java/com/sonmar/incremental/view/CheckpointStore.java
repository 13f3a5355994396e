package com.sonmar.incremental.view;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.request.TableCut;
import java.time.InstantSource;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers' views in the object store: one object for each worker, named by the time of its write. All of it can be computed
 * again, so an object that cannot be read is skipped.
 */
public final class CheckpointStore {
    /** Increase it when the meaning of an aggregate's states changes. A changed message is detected by {@link WireCodec}. */
    static final int STATE_VERSION = 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
    private static final Pattern OBJECT_NAME = Pattern.compile("/(\\d{1,18})-([^/]*)$");
    private static final int MAX_CONCURRENT_READ_COUNT = 4;

    private final ObjectStore store;
    private final String rootLocation;
    private final String workerName;
    private final InstantSource clock;

    /** Whether this worker has to delete expired objects. A scanner never lists them. */
    private volatile boolean mayHaveObjects;

    private volatile boolean hasListedObjects;

    /**
     * @param stepMillis when the snapshot of {@code cut} was the table's newest
     * @param states null if they are too large or too old
     */
    record StoredView(TableCut cut, Fragment fragment, long stepMillis, byte @Nullable [] states) {}

    /** @param timeZoneVersion that of the rules with which local times were grouped */
    record Envelope(int stateVersion, String timeZoneVersion, byte[] views) {}

    private record ObjectName(String location, long writeMillis, String workerName) {}

    /** {@code objectPrefix} belongs to one log, whose positions the views name. */
    public CheckpointStore(ObjectStore store, String objectPrefix, String workerName, InstantSource clock) {
        this.store = store;
        this.workerName = workerName;
        this.clock = clock;
        rootLocation = store.toLocation(objectPrefix + "/views/");
    }

    /** Returns whether the object store has answered the listing of {@link #readViews}. */
    public boolean hasListedObjects() {
        return hasListedObjects;
    }

    long getNowMillis() {
        return clock.millis();
    }

    /** Replaces this worker's object unless {@code views} is empty, and deletes every worker's expired ones. One thread calls it. */
    void writeViews(List<StoredView> views) {
        long nowMillis = clock.millis();
        if (!views.isEmpty()) {
            mayHaveObjects = true;
            byte[] encoded = WireCodec.encode(views.toArray(StoredView[]::new), StoredView[].class);
            store.write(
                    rootLocation + nowMillis + "-" + workerName,
                    ChecksummedCodec.encodeObject(new Envelope(STATE_VERSION, getTimeZoneVersion(), encoded)));
        }
        if (mayHaveObjects) {
            List<ObjectName> objects = listObjects();
            objects.stream()
                    .filter(object -> isExpired(object)
                            || (!views.isEmpty()
                                    && object.workerName.equals(workerName)
                                    && object.writeMillis != nowMillis))
                    .forEach(object -> store.delete(object.location));
            mayHaveObjects = !objects.isEmpty();
        }
    }

    /** Returns the result of {@code mapper} for the views of each object, which need not be in memory together. */
    <T> List<T> readViews(Function<List<StoredView>, T> mapper) {
        mayHaveObjects = true;
        List<ObjectName> objects = listObjects();
        hasListedObjects = true;
        return TaskGroup.mapConcurrently(
                objects.stream().filter(object -> !isExpired(object)).toList(),
                MAX_CONCURRENT_READ_COUNT,
                object -> mapper.apply(readObject(object.location)));
    }

    private List<StoredView> readObject(String location) {
        try {
            Envelope envelope = ChecksummedCodec.decodeObject(location, store.read(location), Envelope.class);
            return envelope.stateVersion == STATE_VERSION && envelope.timeZoneVersion.equals(getTimeZoneVersion())
                    ? List.of(WireCodec.decode(envelope.views, StoredView[].class))
                    : List.of();
        } catch (SonmarException e) {
            Futures.checkInterrupted();
            LOGGER.warn("The views in {} are not restored: {}", location, e.getMessage());
            return List.of();
        }
    }

    private List<ObjectName> listObjects() {
        return store.list(rootLocation).stream()
                .flatMap(location -> OBJECT_NAME
                        .matcher(location)
                        .results()
                        .map(name -> new ObjectName(location, Long.parseLong(name.group(1)), name.group(2))))
                .toList();
    }

    private boolean isExpired(ObjectName object) {
        return Math.abs(clock.millis() - object.writeMillis) > ViewRegistry.IDLE_TIMEOUT.toMillis();
    }

    static String getTimeZoneVersion() {
        return ZoneRulesProvider.getVersions("UTC").lastKey();
    }
}
