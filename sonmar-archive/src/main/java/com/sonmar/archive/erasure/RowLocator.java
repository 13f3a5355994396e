package com.sonmar.archive.erasure;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of one selection in successive snapshots of a table. It searches each file once. */
final class RowLocator {
    /** The gateway's other work must not wait for cores. */
    private static final int PARALLELISM = 4;

    private static final long MAX_COPY_BUFFER_BYTES = 16 << 20;
    private static final long NULL_TIME = Long.MIN_VALUE;

    private final ArchiveReader reader;
    private final RowSelection selection;

    /** The key includes the deletion vector. */
    private final Map<ArchiveFile, Match> matchesByFile = new ConcurrentHashMap<>();

    /**
     * The selected live rows of one file.
     *
     * @param rows null for all of them
     * @param times includes {@code Long.MIN_VALUE} if one may be NULL
     * @param days ranges that touch each UTC day of their times
     */
    record Match(ArchiveFile file, @Nullable RoaringBitmap rows, IntegerRange times, Set<IntegerRange> days) {
        int getRowCount() {
            return rows == null ? file.getLiveRowCount() : rows.getCardinality();
        }
    }

    RowLocator(ArchiveReader reader, RowSelection selection) {
        this.reader = reader;
        this.selection = selection;
    }

    /** Returns the files that may have a time within {@code times}, or all files if that is null. */
    static List<ArchiveFile> planFiles(ArchiveSnapshot snapshot, @Nullable IntegerRange times) {
        TableDefinition table = snapshot.getTable();
        if (times == null || !(table.timeColumn() instanceof Integer timeColumn)) {
            return snapshot.planFiles(ScanBounds.ALL);
        }
        DataType type = table.getColumnType(timeColumn);
        return snapshot.planFiles(new ScanBounds(Map.of(
                timeColumn, List.of(new ValueRange(new Value(type, times.min()), new Value(type, times.max()))))));
    }

    /** Returns the files of {@code snapshot} that have a selected row. */
    List<Match> findMatches(ArchiveSnapshot snapshot) {
        List<ArchiveFile> files = planFiles(snapshot, selection.findTimeBounds().orElse(null)).stream()
                .filter(file -> selection.overlapsTimes(
                                file.sortRange().min(), file.sortRange().max())
                        || (file.day() == null && selection.findTimeBounds().isEmpty()))
                .toList();
        List<ArchiveFile> newFiles =
                files.stream().filter(file -> !matchesByFile.containsKey(file)).toList();
        TaskGroup.mapConcurrently(newFiles, PARALLELISM, file -> searchFile(snapshot.getTable(), file))
                .forEach(match -> matchesByFile.put(match.file, match));
        return files.stream()
                .map(file -> requireNonNull(matchesByFile.get(file)))
                .filter(match -> match.getRowCount() > 0)
                .toList();
    }

    /** Writes the rows of {@code matches}, none of which is a whole file, to new files. */
    List<ArchiveFile> copyRows(
            TableDefinition table, List<Match> matches, ObjectStore store, ObjectLocations locations) {
        DataFileWriter writer =
                new DataFileWriter(store, locations, table, ArchiveFile.ANY_SHARD, MAX_COPY_BUFFER_BYTES);
        List<Integer> columns = StoredColumns.getWholeRowColumns(table);
        TaskGroup.mapConcurrently(matches, PARALLELISM, match -> {
            RoaringBitmap rows = requireNonNull(match.rows);
            for (RowGroup group : reader.listRowGroups(table, match.file, ScanBounds.ALL)) {
                if (rows.intersects(group.firstRow(), (long) group.firstRow() + group.rowCount())) {
                    try (MemoryReservation _ = MemoryTree.PROCESS
                            .getAccount(MemoryUse.ROW_GROUPS)
                            .reserveBytes(reader.measureColumns(table, match.file, group, columns)
                                    .pageBytes())) {
                        reader.readRowGroup(table, match.file, group, columns).forEachRemaining(read -> {
                            int[] selected = IntStream.range(0, read.batch().rowCount())
                                    .filter(row -> rows.contains(read.firstRow() + row))
                                    .toArray();
                            synchronized (writer) {
                                writer.appendRows(read.batch().select(selected, selected.length));
                            }
                        });
                    }
                }
            }
            return match;
        });
        return writer.finishFiles().stream().map(WrittenFile::file).toList();
    }

    /** Returns the identity, and the time if the table has one. */
    static List<Integer> listColumns(TableDefinition table) {
        return Stream.concat(Stream.of(HiddenColumn.ROW_IDENTITY.getIndex()), Stream.ofNullable(table.timeColumn()))
                .toList();
    }

    /** {@code read} has the columns of {@link #listColumns}. */
    static @Nullable LongVector findTimes(FileBatch read) {
        return read.batch().columns().size() > 1 ? (LongVector) read.batch().getColumn(1) : null;
    }

    static long getTime(@Nullable LongVector times, int row) {
        return times == null || times.isNull(row) ? NULL_TIME : times.values()[row];
    }

    Match searchFile(TableDefinition table, ArchiveFile file) {
        if (selection.containsFile(file)) {
            IntegerRange times = file.sortRange();
            return new Match(
                    file,
                    null,
                    file.day() == null ? times.merge(new IntegerRange(NULL_TIME, NULL_TIME)) : times,
                    times.min() <= times.max() ? Set.of(times) : Set.of());
        }
        FileSearch search = new FileSearch(table, reader.loadDeletedRows(file));
        List<Integer> columns = listColumns(table);
        for (RowGroup group : reader.listRowGroups(table, file, ScanBounds.ALL)) {
            boolean mayHaveNulls = group.maxTime() == Long.MAX_VALUE;
            if (selection.overlapsTimes(mayHaveNulls ? NULL_TIME : group.minTime(), group.maxTime())) {
                Futures.checkInterrupted();
                reader.readRowGroup(table, file, group, columns).forEachRemaining(search::addRows);
            }
        }
        return new Match(file, search.rows, new IntegerRange(search.minTime, search.maxTime), search.days);
    }

    /** Collects the selected rows of one file. */
    private final class FileSearch {
        private final RoaringBitmap deletedRows;
        private final long unitsPerDay;
        private final RoaringBitmap rows = new RoaringBitmap();
        private final Set<IntegerRange> days = new HashSet<>();
        private long minTime = Long.MAX_VALUE;
        private long maxTime = Long.MIN_VALUE;
        private long lastDay = Long.MIN_VALUE;

        FileSearch(TableDefinition table, RoaringBitmap deletedRows) {
            this.deletedRows = deletedRows;
            unitsPerDay = table.timeColumn() == null ? 1 : StoredColumns.getTimeUnitsPerDay(table);
        }

        void addRows(FileBatch read) {
            long[] identities = ((LongVector) read.batch().getColumn(0)).values();
            LongVector times = findTimes(read);
            for (int row = 0; row < read.batch().rowCount(); row++) {
                long time = getTime(times, row);
                if (selection.containsRow(identities[row], time) && !deletedRows.contains(read.firstRow() + row)) {
                    rows.add(read.firstRow() + row);
                    minTime = Math.min(minTime, time);
                    maxTime = Math.max(maxTime, time);
                    if (time != NULL_TIME && Math.floorDiv(time, unitsPerDay) != lastDay) {
                        lastDay = Math.floorDiv(time, unitsPerDay);
                        days.add(new IntegerRange(time, time));
                    }
                }
            }
        }
    }
}
