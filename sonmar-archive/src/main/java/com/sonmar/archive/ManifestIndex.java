package com.sonmar.archive;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Representation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * The live entries of one manifest, in about a tenth of the memory of Iceberg's objects. It keeps the bounds of the
 * columns that are held as integers, as far as manifests have them, and of the primary key.
 */
final class ManifestIndex {
    private static final int ESTIMATED_ENTRY_BYTES = 280;
    private static final List<String> DATA_FIELDS =
            List.of("file_path", "partition", "record_count", "file_size_in_bytes", "lower_bounds", "upper_bounds");

    private final List<ArchiveFile> dataFiles = new ArrayList<>();
    private final Map<String, DeletionVector> deletionVectors = new HashMap<>();
    private final Map<Integer, ColumnBounds> boundsByColumn = new HashMap<>();
    private long[] sequenceNumbers = {};

    /** The minimum and the maximum of one column in each file. */
    private sealed interface ColumnBounds {
        void setBounds(int file, Object min, Object max);

        boolean overlaps(int file, ScanBounds bounds, int column);
    }

    /** A file without bounds has only nulls, so it overlaps nothing. */
    private record IntegerBounds(long[] values, BitSet isPresent) implements ColumnBounds {
        @Override
        public void setBounds(int file, Object min, Object max) {
            values[2 * file] = (Long) min;
            values[2 * file + 1] = (Long) max;
            isPresent.set(file);
        }

        @Override
        public boolean overlaps(int file, ScanBounds bounds, int column) {
            return isPresent.get(file) && bounds.overlaps(column, values[2 * file], values[2 * file + 1]);
        }
    }

    /** A file without bounds may have any value. */
    private record BoxedBounds(Object[] values) implements ColumnBounds {
        @Override
        public void setBounds(int file, Object min, Object max) {
            values[2 * file] = min;
            values[2 * file + 1] = max;
        }

        @Override
        public boolean overlaps(int file, ScanBounds bounds, int column) {
            return values[2 * file] == null || bounds.overlaps(column, values[2 * file], values[2 * file + 1]);
        }
    }

    private ManifestIndex() {}

    static ManifestIndex read(Manifests manifests, ManifestFile manifest) {
        ManifestIndex index = new ManifestIndex();
        if (manifest.content() == ManifestContent.DATA) {
            index.addDataFiles(manifests, manifest);
        } else {
            manifests.readFiles(manifest, Manifests.ALL_FIELDS, file -> index.addDeletionVector((DeleteFile) file));
        }
        return index;
    }

    private void addDeletionVector(DeleteFile file) {
        deletionVectors.put(
                file.referencedDataFile(),
                new DeletionVector(
                        file.location(),
                        file.contentOffset(),
                        Math.toIntExact(file.contentSizeInBytes()),
                        Math.toIntExact(file.recordCount())));
    }

    private void addDataFiles(Manifests manifests, ManifestFile manifest) {
        TableDefinition table = manifests.table();
        int fileCount = manifest.addedFilesCount() + manifest.existingFilesCount();
        sequenceNumbers = new long[fileCount];
        Set<Integer> columnIds = StoredColumns.getManifestColumnIds(table);
        for (int column = 0; column < table.columns().size(); column++) {
            if (!columnIds.contains(table.columns().get(column).id())) {
                continue;
            }
            if (table.getColumnType(column).getRepresentation() == Representation.LONG) {
                boundsByColumn.put(column, new IntegerBounds(new long[2 * fileCount], new BitSet()));
            } else if (table.primaryKey().contains(column)) {
                boundsByColumn.put(column, new BoxedBounds(new Object[2 * fileCount]));
            }
        }
        Column sortColumn = manifests.findSortColumn();
        manifests.readFiles(manifest, DATA_FIELDS, file -> addDataFile(table, (DataFile) file, sortColumn));
    }

    private void addDataFile(TableDefinition table, DataFile file, @Nullable Column sortColumn) {
        Map<Integer, ByteBuffer> lowerBounds = file.lowerBounds();
        Map<Integer, ByteBuffer> upperBounds = file.upperBounds();
        boundsByColumn.forEach((index, bounds) -> {
            Column column = table.columns().get(index);
            ByteBuffer min = lowerBounds.get(column.id());
            ByteBuffer max = upperBounds.get(column.id());
            if (min != null && max != null) {
                bounds.setBounds(
                        dataFiles.size(),
                        IcebergSchemas.decodeBound(column.type(), min),
                        IcebergSchemas.decodeBound(column.type(), max));
            }
        });
        sequenceNumbers[dataFiles.size()] = file.fileSequenceNumber();
        dataFiles.add(new ArchiveFile(
                file.location(),
                file.fileSizeInBytes(),
                Math.toIntExact(file.recordCount()),
                ObjectLocations.parseShard(file.location()),
                getDay(file),
                IcebergSchemas.decodeRange(file, sortColumn),
                null));
    }

    private static @Nullable Integer getDay(ContentFile<?> file) {
        return file.specId() == IcebergSchemas.DAY_SPEC_ID ? file.partition().get(0, Integer.class) : null;
    }

    /** Passes each data file that may have a row within {@code bounds} to {@code consumer}, unless it was added after {@code maxSequenceNumber}. */
    void findDataFiles(ScanBounds bounds, long maxSequenceNumber, Consumer<ArchiveFile> consumer) {
        BitSet excludedFiles = new BitSet();
        for (int column : bounds.ranges().keySet()) {
            ColumnBounds columnBounds = boundsByColumn.get(column);
            for (int file = 0; columnBounds != null && file < dataFiles.size(); file++) {
                if (!excludedFiles.get(file) && !columnBounds.overlaps(file, bounds, column)) {
                    excludedFiles.set(file);
                }
            }
        }
        for (int file = excludedFiles.nextClearBit(0);
                file < dataFiles.size();
                file = excludedFiles.nextClearBit(file + 1)) {
            if (sequenceNumbers[file] <= maxSequenceNumber) {
                consumer.accept(dataFiles.get(file));
            }
        }
    }

    /** Returns the deletion vectors by the path of their data file. */
    Map<String, DeletionVector> getDeletionVectors() {
        return deletionVectors;
    }

    long estimateSizeInBytes() {
        return (long) (dataFiles.size() + 2 * deletionVectors.size() + 1)
                * (ESTIMATED_ENTRY_BYTES + 2 * Long.BYTES * boundsByColumn.size());
    }
}
