package com.sonmar.archive;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Representation;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * One data manifest, and the delete manifest that has the deletion vectors of exactly its files. The groups of a
 * partition spec are like the leaves of a B-tree: they divide its files in order of {@code sortRange().min()}. Iceberg's
 * manifest list has no column bounds, so the data manifest's name carries them.
 */
public final class FileGroup {
    private static final Pattern BOUNDS = Pattern.compile("_(\\d+)\\.(-?\\d+)\\.(-?\\d+)");

    private final ManifestFile dataManifest;
    private final @Nullable ManifestFile deleteManifest;
    private final Map<Integer, IntegerRange> boundsByColumnId;

    FileGroup(ManifestFile dataManifest, @Nullable ManifestFile deleteManifest) {
        this.dataManifest = dataManifest;
        this.deleteManifest = deleteManifest;
        boundsByColumnId = BOUNDS.matcher(ObjectLocations.getFileName(dataManifest.path()))
                .results()
                .collect(Collectors.toUnmodifiableMap(
                        match -> Integer.valueOf(match.group(1)),
                        match -> new IntegerRange(Long.parseLong(match.group(2)), Long.parseLong(match.group(3)))));
    }

    /** Returns the part of a data manifest's name that states the bounds of {@code column}. */
    static String formatBounds(Column column, IntegerRange range) {
        return range.equals(IntegerRange.EMPTY) ? "" : "_" + column.id() + "." + range.min() + "." + range.max();
    }

    /** Returns a value that changes whenever a file or a deletion vector of the group does. */
    public String getId() {
        return getManifests().getLast().path();
    }

    /** Returns the sequence number of the snapshot that last changed the group. */
    public long getSequenceNumber() {
        return getManifests().getLast().sequenceNumber();
    }

    ManifestFile getDataManifest() {
        return dataManifest;
    }

    @Nullable
    ManifestFile getDeleteManifest() {
        return deleteManifest;
    }

    List<ManifestFile> getManifests() {
        return deleteManifest == null ? List.of(dataManifest) : List.of(dataManifest, deleteManifest);
    }

    int getFileCount() {
        return dataManifest.addedFilesCount() + dataManifest.existingFilesCount();
    }

    long getMinSortValue(@Nullable Column sortColumn) {
        return (sortColumn == null
                        ? IntegerRange.EMPTY
                        : boundsByColumnId.getOrDefault(sortColumn.id(), IntegerRange.EMPTY))
                .min();
    }

    /** Returns false only if no row of the group is within {@code bounds}. */
    boolean overlaps(TableDefinition table, ScanBounds bounds) {
        for (int column : bounds.ranges().keySet()) {
            IntegerRange range =
                    boundsByColumnId.get(StoredColumns.getColumn(table, column).id());
            if (range != null
                    && table.getColumnType(column).getRepresentation() == Representation.LONG
                    && !bounds.overlaps(column, range.min(), range.max())) {
                return false;
            }
        }
        return true;
    }
}
