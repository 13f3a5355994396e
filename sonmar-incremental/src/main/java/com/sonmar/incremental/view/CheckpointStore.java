package com.sonmar.incremental.view;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Instant;
import java.time.InstantSource;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    /** Of an empty object that exists while a worker restores the objects up to the time in its name. */
    private static final String MARKER_SUFFIX = ".restoring";

    /** The encoded cut, with its table's definition. */
    private static final int STORED_VIEW_BYTES = 2 << 10;

    private final ObjectStore store;
    private final String rootLocation;
    private final String workerName;
    private final InstantSource clock;

    /** Whether this worker has to delete expired objects. A scanner never lists them. */
    private volatile boolean mayHaveObjects;

    private volatile boolean hasListedObjects;

    private final Set<String> ownMarkerLocations = ConcurrentHashMap.newKeySet();

    /**
     * @param template an encoded {@link PanelTemplate}, which only the view's owners decode
     * @param stepMillis when the snapshot of {@code cut} was the table's newest
     * @param states null if they are too large or too old
     */
    record StoredView(
            int placementKey,
            TableCut cut,
            byte[] template,
            TimeRanges windowTimes,
            long nowMicros,
            long stepMillis,
            byte @Nullable [] states) {
        long getSizeInBytes() {
            return STORED_VIEW_BYTES + template.length + (states == null ? 0 : states.length);
        }
    }

    /** The content of one object: the {@code views} that a worker refreshed at {@code writeMillis}, and the {@code rows} that it held. */
    record StoredCache(long writeMillis, List<ResidentRows> rows, List<StoredView> views) {}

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
    void writeViews(List<ResidentRows> rows, List<StoredView> views) {
        long nowMillis = clock.millis();
        if (!views.isEmpty()) {
            mayHaveObjects = true;
            byte[] encoded = WireCodec.encode(new StoredCache(nowMillis, rows, views), StoredCache.class);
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

    /**
     * Returns the result of {@code mapper} for each object, which need not be in memory together. Unless {@link #finishRestore} follows,
     * the objects may have ended the process, so this worker never reads them again.
     */
    <T> List<T> readViews(Function<StoredCache, T> mapper) {
        mayHaveObjects = true;
        List<ObjectName> objects = listObjects();
        hasListedObjects = true;
        // A process restores again when its group changes.
        long failedMillis = findLatestMillis(objects.stream()
                .filter(object -> object.workerName.equals(workerName + MARKER_SUFFIX)
                        && !isExpired(object)
                        && !ownMarkerLocations.contains(object.location)));
        if (failedMillis > 0) {
            LOGGER.warn(
                    "The views that were saved until {} are not restored, because their restore did not finish",
                    Instant.ofEpochMilli(failedMillis));
        }
        List<ObjectName> readable = objects.stream()
                .filter(object -> !isExpired(object)
                        && object.writeMillis > failedMillis
                        && !object.workerName.endsWith(MARKER_SUFFIX))
                .toList();
        if (!readable.isEmpty()) {
            String location = rootLocation + findLatestMillis(readable.stream()) + "-" + workerName + MARKER_SUFFIX;
            ownMarkerLocations.add(location);
            store.write(location, new byte[0]);
        }
        return TaskGroup.mapConcurrently(
                readable, MAX_CONCURRENT_READ_COUNT, object -> mapper.apply(readObject(object.location)));
    }

    /** Declares that the process has survived all work on the objects of {@link #readViews}. */
    void finishRestore() {
        ownMarkerLocations.forEach(store::delete);
    }

    private static long findLatestMillis(Stream<ObjectName> objects) {
        return objects.mapToLong(ObjectName::writeMillis).max().orElse(0);
    }

    private StoredCache readObject(String location) {
        try {
            Envelope envelope = ChecksummedCodec.decodeObject(location, store.read(location), Envelope.class);
            if (envelope.stateVersion == STATE_VERSION && envelope.timeZoneVersion.equals(getTimeZoneVersion())) {
                return WireCodec.decode(envelope.views, StoredCache.class);
            }
        } catch (SonmarException e) {
            Futures.checkInterrupted();
            LOGGER.warn("The views in {} are not restored: {}", location, e.getMessage());
        }
        return new StoredCache(0, List.of(), List.of());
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
