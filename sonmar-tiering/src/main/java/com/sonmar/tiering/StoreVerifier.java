package com.sonmar.tiering;

import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that a tiering node's object store is the cluster's. The first node puts a marker on each endpoint, and records
 * the markers in the metadata. They are unreadable through another bucket, another store or another order of the endpoints.
 * Methods block and are thread-safe.
 */
final class StoreVerifier {
    private static final String REGISTER_NAME = "object-store";

    private final String nodeName;
    private final ObjectStore store;
    private final MetadataClient metadata;
    private final LogClient log;
    private final ClusterInfo cluster;
    private final LogMarkers markers;
    private final String bucket;
    private final List<String> endpoints;
    private final CompletableFuture<SonmarException> mismatch = new CompletableFuture<>();
    private volatile @Nullable StoreRecord verifiedRecord;

    /** Whether the last verification found a difference that may be temporary. */
    private volatile boolean isMarkerMissing;

    /**
     * @param endpoints as the first node reached them; only their count must be equal on other nodes
     * @param proposerName the node that wrote the record for an empty catalog; null once the record is final, which it is before
     *     the store gets any data
     */
    private record StoreRecord(
            String bucket,
            List<String> endpoints,
            List<String> markerKeys,
            @Nullable String proposerName) {}

    StoreVerifier(String nodeName, ObjectStore store, MetadataClient metadata, LogClient log, Settings settings) {
        this.nodeName = nodeName;
        this.store = store;
        this.metadata = metadata;
        this.log = log;
        cluster = metadata.getClusterInfo();
        markers = new LogMarkers(store, cluster.clusterId());
        bucket = settings.get(ArchiveSettings.BUCKET);
        endpoints = settings.get(ArchiveSettings.ENDPOINTS).stream()
                .map(URI::toString)
                .toList();
    }

    /** Completes when a verification finds that the node must not use its store. */
    CompletableFuture<SonmarException> getMismatch() {
        return mismatch;
    }

    /** Returns whether the node may store data: the last verification has succeeded, against a final record. */
    boolean isVerified() {
        return hasFinalRecord() && !isMarkerMissing && !mismatch.isDone();
    }

    boolean hasReachedStore() {
        return verifiedRecord != null;
    }

    boolean isMarkerMissing() {
        return isMarkerMissing;
    }

    void requireVerified() {
        if (!isVerified()) {
            verifyStore();
        }
    }

    /** Reads the markers, and throws unless this log may write to the store. */
    void verifyStore() {
        if (mismatch.isDone()) {
            throw mismatch.join();
        }
        StoreRecord previous = verifiedRecord;
        StoreRecord record = previous != null && previous.proposerName() == null ? previous : resolveRecord();
        if (findDifference(record) instanceof String difference) {
            isMarkerMissing = true;
            // A store that has had the markers is the right one, so their absence may be temporary.
            boolean hasHadMarkers = previous != null && previous.markerKeys().equals(record.markerKeys());
            throw hasHadMarkers || record.proposerName() != null
                    ? SqlState.UNDEFINED_FILE.toException("%s", difference)
                    : reportMismatch(difference);
        }
        if (markers.readSuccessor(cluster.logId()).orElse(null) instanceof String successorLogId) {
            throw reportMismatch("the restored log %s has reclaimed the objects of this log, %s"
                    .formatted(successorLogId, cluster.logId()));
        }
        if (!hasFinalRecord()) {
            verifiedRecord = record;
        }
        isMarkerMissing = false;
    }

    /** Verifies the store, and shows in it that this log runs. A node that has lost its metadata nodes shows nothing. */
    void writeHeartbeat() {
        verifyStore();
        metadata.getCatalogStore().readLatest();
        markers.writeHeartbeat(cluster.logId());
    }

    private boolean hasFinalRecord() {
        return verifiedRecord instanceof StoreRecord record && record.proposerName() == null;
    }

    private @Nullable String findDifference(StoreRecord record) {
        String expected = "the cluster uses bucket %s on %s".formatted(record.bucket(), record.endpoints());
        if (!record.bucket().equals(bucket) || record.endpoints().size() != endpoints.size()) {
            return expected;
        }
        for (String key : record.markerKeys()) {
            if (store.readIfExists(store.toLocation(key)).isEmpty()) {
                return "the empty marker object %s is missing on %s; %s"
                        .formatted(key, endpoints.get(store.getEndpointIndex(store.toLocation(key))), expected);
            }
        }
        return null;
    }

    /** Returns the cluster's record. It finalizes a matching proposal once the catalog has a version, and replaces an abandoned one. */
    private StoreRecord resolveRecord() {
        RegisterStore registers = metadata.getRegisterStore();
        while (true) {
            boolean isCatalogEmpty = metadata.getCatalogStore().readLatest().getVersion() == 0;
            String proposerName = isCatalogEmpty ? nodeName : null;
            RegisterStore.Versioned<StoreRecord> stored = readRecord().orElseGet(() -> createRecord(proposerName));
            StoreRecord record = stored.value();
            if (!(record.proposerName() instanceof String storedProposerName)) {
                return record;
            }
            boolean isMatch = findDifference(record) == null;
            if (isMatch ? isCatalogEmpty : isOtherMember(storedProposerName)) {
                return record;
            }
            registers.compareAndSet(
                    REGISTER_NAME,
                    stored.version(),
                    isMatch
                            ? new StoreRecord(bucket, record.endpoints(), record.markerKeys(), null)
                            : writeMarkers(proposerName));
        }
    }

    private boolean isOtherMember(String name) {
        return !name.equals(nodeName)
                && metadata.getMembership().getMembers(Role.TIERING).stream()
                        .anyMatch(member -> member.name().equals(name));
    }

    private Optional<RegisterStore.Versioned<StoreRecord>> readRecord() {
        return metadata.getRegisterStore().readRegister(REGISTER_NAME, StoreRecord.class);
    }

    /** Returns the record of the node that was first. */
    private RegisterStore.Versioned<StoreRecord> createRecord(@Nullable String proposerName) {
        if (hasEarlierObjects()) {
            metadata.getRegisterStore().createRegister(REGISTER_NAME, writeMarkers(proposerName));
        }
        return readRecord()
                .orElseThrow(() -> reportMismatch(
                        "neither a backup nor a snapshot of cluster " + cluster.clusterId() + " is readable there"));
    }

    private StoreRecord writeMarkers(@Nullable String proposerName) {
        String keyPrefix = cluster.getObjectPrefix() + "/markers/" + UUID.randomUUID() + "-";
        List<String> keys = IntStream.range(0, endpoints.size())
                .mapToObj(endpointIndex -> IntStream.iterate(0, suffix -> suffix + 1)
                        .mapToObj(suffix -> keyPrefix + suffix)
                        .filter(key -> store.getEndpointIndex(store.toLocation(key)) == endpointIndex)
                        .findFirst()
                        .orElseThrow())
                .toList();
        keys.forEach(key -> store.write(store.toLocation(key), new byte[0]));
        return new StoreRecord(bucket, endpoints, keys, proposerName);
    }

    /** An upgraded or restored cluster has objects before it has markers. Returns true also if it can have none. */
    private boolean hasEarlierObjects() {
        List<String> snapshotLocations = metadata.getCatalogStore().readLatest().getTables().stream()
                .map(TableEntry::archive)
                .filter(Objects::nonNull)
                .map(ArchivePointer::metadataLocation)
                .toList();
        if (new BackupStore(store).listBackups(cluster).stream().anyMatch(name -> exists(name.getLocation(store)))
                || snapshotLocations.stream().anyMatch(this::exists)) {
            return true;
        }
        return snapshotLocations.isEmpty()
                && IntStream.range(0, log.getShardCount())
                        .allMatch(shard -> Futures.getResult(log.readTrimPosition(shard)) == 0);
    }

    private boolean exists(String location) {
        return location.startsWith(store.toLocation(""))
                && store.readIfExists(location).isPresent();
    }

    private SonmarException reportMismatch(String reason) {
        mismatch.complete(SqlState.CONFIG_FILE_ERROR.toException(
                "cannot use %s=%s with %s=%s: %s",
                ArchiveSettings.BUCKET.key(), bucket, ArchiveSettings.ENDPOINTS.key(), endpoints, reason));
        return mismatch.join();
    }
}
