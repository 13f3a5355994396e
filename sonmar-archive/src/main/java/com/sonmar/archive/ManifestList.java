package com.sonmar.archive;

import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;

/** Iceberg's manifest list, in which each delete manifest directly follows the data manifest of its {@link FileGroup}. */
final class ManifestList {
    static final String VERSION_PROPERTY = "sonmar.layout-version";
    static final String VERSION = "2";

    /** Version 1 differs only in that its manifests have statistics of all columns. */
    private static final List<String> READABLE_VERSIONS = List.of("1", VERSION);

    private static final Set<Types.NestedField> OPTIONAL_FIELDS =
            Set.of(ManifestFile.PARTITION_SUMMARIES, ManifestFile.KEY_METADATA, ManifestFile.FIRST_ROW_ID);
    private static final Schema SCHEMA = new Schema(ManifestFile.schema().columns().stream()
            .map(field -> OPTIONAL_FIELDS.contains(field) ? field : field.asRequired())
            .toList());

    private ManifestList() {}

    static List<FileGroup> readGroups(Snapshot snapshot, FileIO fileIo) {
        String version = snapshot.summary().get(VERSION_PROPERTY);
        if (version == null || !READABLE_VERSIONS.contains(version)) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "%s has layout version %s, but %s was expected",
                    snapshot.manifestListLocation(), String.valueOf(version), VERSION);
        }
        List<FileGroup> groups = new ArrayList<>();
        Deque<ManifestFile> manifests = new ArrayDeque<>(snapshot.allManifests(fileIo));
        while (!manifests.isEmpty()) {
            ManifestFile dataManifest = manifests.removeFirst();
            boolean hasDeletes = !manifests.isEmpty() && manifests.getFirst().content() == ManifestContent.DELETES;
            groups.add(new FileGroup(dataManifest, hasDeletes ? manifests.removeFirst() : null));
        }
        return groups;
    }

    /** Gives the new ones of {@code manifests} the sequence number and row IDs that follow {@code parent}. Returns the number of IDs. */
    static long assignNumbers(List<ManifestFile> manifests, TableMetadata parent) {
        long rowIdCount = 0;
        for (ManifestFile manifest : manifests) {
            if (manifest.sequenceNumber() < 0) {
                setField(manifest, ManifestFile.SEQUENCE_NUMBER, parent.nextSequenceNumber());
                if (manifest.minSequenceNumber() < 0) {
                    setField(manifest, ManifestFile.MIN_SEQUENCE_NUMBER, parent.nextSequenceNumber());
                }
                if (manifest.content() == ManifestContent.DATA) {
                    setField(manifest, ManifestFile.FIRST_ROW_ID, parent.nextRowId() + rowIdCount);
                    rowIdCount += manifest.addedRowsCount();
                }
            }
        }
        return rowIdCount;
    }

    static void writeManifests(Snapshot snapshot, List<ManifestFile> manifests, FileIO fileIo) {
        try (FileAppender<ManifestFile> list = InternalData.write(
                        FileFormat.AVRO, fileIo.newOutputFile(snapshot.manifestListLocation()))
                .schema(SCHEMA)
                .named("manifest_file")
                .set(Manifests.AVRO_PROPERTIES)
                .meta("format-version", Integer.toString(IcebergSchemas.FORMAT_VERSION))
                .meta("snapshot-id", Long.toString(snapshot.snapshotId()))
                .meta("sequence-number", Long.toString(snapshot.sequenceNumber()))
                .build()) {
            list.addAll(manifests);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void setField(ManifestFile manifest, Types.NestedField field, long value) {
        ((StructLike) manifest).set(ManifestFile.schema().columns().indexOf(field), value);
    }
}
