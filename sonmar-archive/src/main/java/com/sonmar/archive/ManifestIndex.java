package com.sonmar.archive;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Representation;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * The live entries of one manifest, in about a tenth of the memory of Iceberg's objects. It keeps the bounds of the
 * columns that are held as integers, and of the primary key.
 */
final class ManifestIndex {
    private static final int ESTIMATED_ENTRY_BYTES = 240;

    private final List<ArchiveFile> dataFiles = new ArrayList<>();
    private final Map<String, DeletionVector> deletionVectors = new HashMap<>();
    private final Map<Integer, ColumnBounds> boundsByColumn = new HashMap<>();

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

    static ManifestIndex read(TableDefinition table, TableMetadata metadata, ManifestFile manifest, FileIO io) {
        ManifestIndex index = new ManifestIndex();
        try {
            if (manifest.content() == ManifestContent.DATA) {
                try (ManifestReader<DataFile> files = ManifestFiles.read(manifest, io, metadata.specsById())) {
                    index.addDataFiles(table, manifest.addedFilesCount() + manifest.existingFilesCount(), files);
                }
            } else {
                try (ManifestReader<DeleteFile> files =
                        ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
                    files.forEach(file -> index.deletionVectors.put(
                            file.referencedDataFile(),
                            new DeletionVector(
                                    file.location(),
                                    file.contentOffset(),
                                    Math.toIntExact(file.contentSizeInBytes()),
                                    Math.toIntExact(file.recordCount()))));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return index;
    }

    private void addDataFiles(TableDefinition table, int fileCount, Iterable<DataFile> files) {
        for (int column = 0; column < table.columns().size(); column++) {
            if (table.getColumnType(column).getRepresentation() == Representation.LONG) {
                boundsByColumn.put(column, new IntegerBounds(new long[2 * fileCount], new BitSet()));
            } else if (table.primaryKey().contains(column)) {
                boundsByColumn.put(column, new BoxedBounds(new Object[2 * fileCount]));
            }
        }
        for (DataFile file : files) {
            boundsByColumn.forEach((index, bounds) -> {
                Column column = table.columns().get(index);
                ByteBuffer min = file.lowerBounds().get(column.id());
                ByteBuffer max = file.upperBounds().get(column.id());
                if (min != null && max != null) {
                    bounds.setBounds(
                            dataFiles.size(),
                            IcebergSchemas.decodeBound(column.type(), min),
                            IcebergSchemas.decodeBound(column.type(), max));
                }
            });
            dataFiles.add(new ArchiveFile(
                    file.location(),
                    file.fileSizeInBytes(),
                    Math.toIntExact(file.recordCount()),
                    ObjectLocations.parseShard(file.location()),
                    getDay(file),
                    null));
        }
    }

    private static @Nullable Integer getDay(ContentFile<?> file) {
        return file.specId() == IcebergSchemas.DAY_SPEC_ID ? file.partition().get(0, Integer.class) : null;
    }

    /** Passes each data file that may have a row within {@code bounds} to {@code consumer}. */
    void findDataFiles(ScanBounds bounds, Consumer<ArchiveFile> consumer) {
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
            consumer.accept(dataFiles.get(file));
        }
    }

    /** Returns the deletion vectors by the path of their data file. */
    Map<String, DeletionVector> getDeletionVectors() {
        return deletionVectors;
    }

    void addLocationsTo(Set<String> locations) {
        dataFiles.forEach(file -> locations.add(file.path()));
        deletionVectors.values().forEach(deletionVector -> locations.add(deletionVector.path()));
    }

    long estimateSizeInBytes() {
        return (long) (dataFiles.size() + 2 * deletionVectors.size() + 1)
                * (ESTIMATED_ENTRY_BYTES + 2 * Long.BYTES * boundsByColumn.size());
    }
}
