package com.sonmar.archive;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Writes the metadata objects of one new snapshot. They have no effect until the catalog points to them. */
final class SnapshotWriter {
    private final Archive archive;
    private final ObjectLocations locations;
    private final TableEntry parent;
    private final ArchiveSnapshot parentSnapshot;
    private final Manifests manifests;

    SnapshotWriter(Archive archive, ObjectLocations locations, TableEntry parent) {
        this.archive = archive;
        this.locations = locations;
        this.parent = parent;
        parentSnapshot = archive.loadSnapshot(parent);
        TableMetadata metadata = parentSnapshot.getMetadata();
        manifests = new Manifests(
                parent.definition(),
                metadata == null
                        ? IcebergSchemas.createMetadata(parent.definition(), locations.tableLocation())
                        : IcebergSchemas.updateMetadata(metadata, parent.definition()),
                archive.getFileIo());
    }

    ArchivePointer writeSnapshot(SnapshotChange change, DeletionVectorWriter vectorWriter) {
        vectorWriter.uploadVectors(change.deletedRows());
        Map<ArchiveFile, DeleteFile> deletionVectors =
                Maps.toMap(change.deletedRows().keySet(), file -> {
                    DeletionVectorWriter.Upload upload = vectorWriter.getUpload(file);
                    return manifests.toDeleteFile(file, upload.deletionVector(), upload.puffinBytes());
                });
        GroupRewriter rewriter = new GroupRewriter(parentSnapshot, manifests, locations, archive.getManifestMemory());
        rewriter.removeFiles(change.removedFiles());
        change.addedFiles().forEach(rewriter::addFile);
        rewriter.setDeletionVectors(deletionVectors);
        List<FileGroup> groups = rewriter.writeGroups();
        List<ManifestFile> manifestFiles =
                groups.stream().flatMap(group -> group.getManifests().stream()).toList();

        String offsetsLocation = writeOffsets(change);
        ObjectNode summary = SnapshotTotals.createSummary(
                        change,
                        parentSnapshot
                                .findTotals()
                                .map(SnapshotTotals::sizeInBytes)
                                .orElse(0L),
                        manifestFiles)
                .put(ManifestList.VERSION_PROPERTY, ManifestList.VERSION)
                .put(ArchiveSnapshot.OFFSETS_PROPERTY, offsetsLocation);
        Optional<String> ledgerLocation = writeLedger(change);
        ledgerLocation.ifPresent(location -> summary.put(ArchiveSnapshot.LEDGER_PROPERTY, location));
        writeErasures(change, ContentVersion.computeId(ledgerLocation.orElse("")))
                .ifPresent(location -> summary.put(ArchiveSnapshot.ERASURES_PROPERTY, location));
        writeSummaries(change).ifPresent(location -> summary.put(ArchiveSnapshot.SUMMARIES_PROPERTY, location));
        summary.put(
                ContentVersion.CHANGES_PROPERTY,
                parentSnapshot.getContentVersion().formatChangesAfter(parent.definition(), change));
        Optional.ofNullable(change instanceof SnapshotChange.Tiering tiering ? tiering.coveredTime() : null)
                .or(parentSnapshot::findCoveredTime)
                .ifPresent(time -> summary.put(ArchiveSnapshot.COVERED_TIME_PROPERTY, time.toString()));
        Optional.ofNullable(change instanceof SnapshotChange.Tiering tiering ? tiering.coveredContentId() : null)
                .or(parentSnapshot::findCoveredContentId)
                .ifPresent(id -> summary.put(ArchiveSnapshot.COVERED_CONTENT_PROPERTY, id.toString()));
        long rowIdCount = ManifestList.assignNumbers(manifestFiles, manifests.metadata());
        String listLocation = locations.createLocation(".list.avro");
        ManifestList.writeManifests(
                createSnapshot(summary, rowIdCount, listLocation), manifestFiles, archive.getFileIo());
        // Iceberg rejects a snapshot that is ahead of the clock, which may have been set back during the upload.
        Snapshot snapshot = createSnapshot(summary, rowIdCount, listLocation);

        String metadataLocation = locations.createMetadataLocation(snapshot.sequenceNumber());
        TableMetadataParser.write(createMetadata(snapshot), archive.getFileIo().newOutputFile(metadataLocation));
        archive.cacheSnapshot(parent.definition(), metadataLocation, groups);
        return new ArchivePointer(metadataLocation, snapshot.snapshotId(), offsetsLocation);
    }

    private TableMetadata createMetadata(Snapshot snapshot) {
        return TableMetadata.buildFrom(manifests.metadata())
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build();
    }

    /** Parsing is Iceberg's only public way to create a snapshot. */
    private Snapshot createSnapshot(ObjectNode summary, long rowIdCount, String listLocation) {
        TableMetadata metadata = manifests.metadata();
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("snapshot-id", manifests.getSnapshotId(metadata.nextSequenceNumber()))
                .put("sequence-number", metadata.nextSequenceNumber())
                .put("timestamp-ms", System.currentTimeMillis())
                .put("schema-id", metadata.currentSchemaId())
                .put("manifest-list", listLocation)
                .put("first-row-id", metadata.nextRowId())
                .put("added-rows", rowIdCount)
                .set("summary", summary);
        if (parent.archive() != null) {
            json.put("parent-snapshot-id", parent.archive().snapshotId());
        }
        return SnapshotParser.fromJson(json.toString());
    }

    private String writeOffsets(SnapshotChange change) {
        if (parent.archive() != null && !(change instanceof SnapshotChange.Tiering)) {
            return parent.archive().offsetsLocation();
        }
        String location = locations.createLocation(".offsets.json");
        JsonFiles.write(
                archive.getStore(),
                location,
                change instanceof SnapshotChange.Tiering tiering ? tiering.end() : archive.loadCoverage(parent));
        return location;
    }

    private Optional<String> writeSummaries(SnapshotChange change) {
        SummaryIndex previous = archive.loadSummaries(parent);
        SummaryIndex index = previous.applyChange(change);
        if (index.summaries().isEmpty()) {
            return Optional.empty();
        }
        if (index.equals(previous)) {
            return parentSnapshot.findSummaryLocation();
        }
        return Optional.of(archive.getSummaryStore().writeIndex(locations, index));
    }

    private Optional<String> writeErasures(SnapshotChange change, long contentId) {
        ErasureLog log;
        if (change instanceof SnapshotChange.Erasure erasure) {
            ErasureLog.Delta delta = erasure.rowFiles() instanceof List<ArchiveFile> files
                    ? new ErasureLog.Delta(parentSnapshot.getContentVersion().id(), contentId, files)
                    : null;
            log = archive.loadErasures(parent)
                    .withEntry(new ErasureLog.Entry(
                            manifests.metadata().nextSequenceNumber(),
                            erasure.time().toEpochMilli(),
                            erasure.userName(),
                            erasure.rowCount(),
                            delta,
                            null,
                            null));
        } else if (change instanceof SnapshotChange.ErasureProgress progress) {
            log = new ErasureLog(archive.loadErasures(parent).entries().stream()
                    .map(progress.update())
                    .toList());
        } else {
            return parentSnapshot.findErasureLocation();
        }
        String location = locations.createLocation(".erasures.json");
        JsonFiles.write(archive.getStore(), location, log);
        return Optional.of(location);
    }

    private Optional<String> writeLedger(SnapshotChange change) {
        if (!change.isContentChange()) {
            return archive.loadSnapshot(parent).findLedgerLocation();
        }
        String location = locations.createLocation(".ledger.json");
        ImportLedger ledger = archive.loadLedger(parent);
        if (change instanceof SnapshotChange.Import imported) {
            ledger = ledger.withImport(imported);
        } else if (change instanceof SnapshotChange.Erasure) {
            ledger = ledger.withErasure();
        }
        JsonFiles.write(archive.getStore(), location, ledger);
        return Optional.of(location);
    }
}
