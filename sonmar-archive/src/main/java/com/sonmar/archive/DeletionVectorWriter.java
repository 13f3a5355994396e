package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;

/** Uploads the deletion vectors of one commit. Its later attempts reuse those of the files that have not changed. */
public final class DeletionVectorWriter {
    private final Archive archive;
    private final ObjectLocations locations;

    /** The key includes the deletion vector that the new one replaces. */
    private final Map<ArchiveFile, Upload> uploadsByFile = new ConcurrentHashMap<>();

    record Upload(RoaringBitmap rows, DeletionVector deletionVector, long puffinBytes) {}

    public DeletionVectorWriter(Archive archive, ObjectLocations locations) {
        this.archive = archive;
        this.locations = locations;
    }

    /** Uploads those of {@code deletedRows}, as in {@link SnapshotChange#deletedRows}, that no earlier call had. */
    public void uploadVectors(Map<ArchiveFile, RoaringBitmap> deletedRows) {
        try (TaskGroup uploads = new TaskGroup(Manifests.PARALLELISM)) {
            deletedRows.forEach((file, rows) -> {
                if (!(uploadsByFile.get(file) instanceof Upload upload && upload.rows.equals(rows))) {
                    uploads.submit(() -> uploadsByFile.put(file, writePuffinFile(file, rows)));
                }
            });
            uploads.awaitCompletion();
        }
    }

    Upload getUpload(ArchiveFile file) {
        return requireNonNull(uploadsByFile.get(file));
    }

    /** Each deletion vector has its own Puffin file, which can then be deleted as soon as the vector is replaced. */
    private Upload writePuffinFile(ArchiveFile file, RoaringBitmap rows) {
        String location = locations.createLocation(".puffin");
        try (PuffinWriter writer =
                Puffin.write(archive.getFileIo().newOutputFile(location)).build()) {
            BlobMetadata blob = writer.write(toBlob(file, rows));
            writer.finish();
            return new Upload(
                    rows,
                    new DeletionVector(location, blob.offset(), Math.toIntExact(blob.length()), rows.getCardinality()),
                    writer.fileSize());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Blob toBlob(ArchiveFile file, RoaringBitmap rows) {
        // The specification requires -1, meaning inherited, as the snapshot ID and the sequence number.
        return new Blob(
                StandardBlobTypes.DV_V1,
                List.of(MetadataColumns.ROW_POSITION.fieldId()),
                -1,
                -1,
                ByteBuffer.wrap(DeletionVectorCodec.encode(rows)),
                null,
                Map.of("referenced-data-file", file.path(), "cardinality", Integer.toString(rows.getCardinality())));
    }
}
