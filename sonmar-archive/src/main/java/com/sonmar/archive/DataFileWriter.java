package com.sonmar.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static com.sonmar.common.batch.BinarySearch.findPartitionPoint;

import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.archive.parquet.EncodedChunk;
import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers rows and writes them as sorted Parquet files. It is used by one thread.
 *
 * <p>{@link TimePeriod} divides each flush among files.
 */
public final class DataFileWriter {
    /** The most rows in one file. */
    public static final int MAX_ROW_COUNT = 1 << 21;

    /** Compaction merges files with fewer rows. */
    public static final int SMALL_FILE_ROW_COUNT = MAX_ROW_COUNT / 8;

    /** The most rows in a row group. */
    public static final int DAY_ROW_GROUP_SIZE = 1 << 17;
    /** Smaller, since the rows of such a file are sparse in time and a query needs few of them. */
    private static final int MULTI_DAY_ROW_GROUP_SIZE = 1 << 15;

    /** A reader decodes a whole page, so this bounds the variable-length values of a row group with several rows. */
    private static final int MAX_ROW_GROUP_VARIABLE_BYTES = 16 << 20;

    private static final int MAX_ROW_GROUP_BYTES = 64 << 20;

    private static final Duration MAX_KEY_ORDERED_PERIOD = Duration.ofMinutes(10);

    /** A batch that is larger than this part of the buffer is divided. */
    private static final int MIN_BATCHES_PER_BUFFER = 16;

    private final ObjectStore store;
    private final ObjectLocations locations;
    private final TableDefinition table;
    private final int shard;
    private final long maxBufferBytes;
    private final List<Column> columns;

    private final List<WrittenFile> files = new ArrayList<>();
    private final List<Future<?>> uploads = new ArrayList<>();

    private RowBuffer buffer;
    private int flushCount;
    private boolean keepsRowOrder;

    /** @param rowGroups the buffer's rows in each row group */
    private record FilePlan(@Nullable Integer day, List<RowGroupPlan> rowGroups) {}

    private record RowGroupPlan(int[] rows, List<EncodedChunk> chunks) {}

    /** @param keys empty unless {@link StoredColumns#hasIntegerKey} */
    private record BufferedRows(int[] variableBytesByRow, List<LongVector> keys) {
        int[] sortByKey(int[] rows) {
            if (keys.isEmpty()) {
                return rows;
            }
            int[] order = RadixSorter.sortRows(Transforms.mapList(keys, key -> key.select(rows, rows.length)));
            Arrays.setAll(order, index -> rows[order[index]]);
            return order;
        }
    }

    /**
     * Creates a writer, which needs about twice {@code maxBufferBytes} of heap.
     *
     * @param shard the shard of all rows or, unless the table is keyed, {@link ArchiveFile#ANY_SHARD}
     */
    public DataFileWriter(
            ObjectStore store, ObjectLocations locations, TableDefinition table, int shard, long maxBufferBytes) {
        checkArgument(
                !table.isKeyed() || shard != ArchiveFile.ANY_SHARD,
                "invalid shard %s for table %s",
                shard,
                table.name());
        this.store = store;
        this.locations = locations;
        this.table = table;
        this.shard = shard;
        this.maxBufferBytes = maxBufferBytes;
        columns = StoredColumns.getColumns(table);
        buffer = createBuffer();
    }

    /** Adds rows that have the columns of {@link StoredColumns#getWholeRowColumns}. */
    public void appendRows(Batch rows) {
        appendEncodedRows(EncodedBatch.of(rows));
    }

    /** Like {@link #appendRows}. The columns must stay readable until {@link #finishFiles}. */
    public void appendEncodedRows(EncodedBatch rows) {
        int rowCount = rows.rowCount();
        if (rowCount == 0) {
            return;
        }
        RowBuffer.MeasuredRows measured = buffer.measureRows(rows);
        int partCount = Math.clamp(
                Math.ceilDiv(measured.sizeInBytes() * MIN_BATCHES_PER_BUFFER, Math.max(1, maxBufferBytes)),
                1,
                rowCount);
        if (partCount > 1) {
            int partRowCount = Math.ceilDiv(rowCount, partCount);
            for (int start = 0; start < rowCount; start += partRowCount) {
                int end = Math.min(rowCount, start + partRowCount);
                appendEncodedRows(rows.selectRows(IntStream.range(start, end).toArray(), end - start));
            }
            return;
        }
        if (buffer.getRowCount() + rowCount > MAX_ROW_COUNT || buffer.getSizeInBytes() >= maxBufferBytes) {
            flushBuffer();
        }
        buffer.appendRows(measured);
    }

    /** Writes the remaining rows, waits for all uploads and returns the files. */
    public List<WrittenFile> finishFiles() {
        flushBuffer();
        uploads.forEach(Futures::getResult);
        return List.copyOf(files);
    }

    /** Writes the remaining rows without waiting for their upload, and returns the size of all files, which bounds the heap that the uploads hold. */
    public long startUploads() {
        flushBuffer();
        return files.stream().mapToLong(file -> file.file().sizeInBytes()).sum();
    }

    /** Keeps the order of the appended rows, and does not divide them by time. Such files suit only readers that assume no order. */
    public DataFileWriter keepRowOrder() {
        keepsRowOrder = true;
        return this;
    }

    /** Returns how many separately sorted buffers have been written. */
    public int getFlushCount() {
        return flushCount;
    }

    private RowBuffer createBuffer() {
        return new RowBuffer(columns.stream().map(Column::type).toList());
    }

    private void flushBuffer() {
        if (buffer.getRowCount() == 0) {
            return;
        }
        // Waiting for the previous flush's uploads bounds the memory that they hold.
        uploads.forEach(Futures::getResult);
        uploads.clear();
        flushCount++;
        List<FilePlan> plans = planFiles();
        ArrayPool rowGroupArrays = ArrayPool.createAllocating();
        ArrayPool encoderArrays = ArrayPool.createAllocating();
        for (int column = 0; column < columns.size(); column++) {
            Vector vector = readStoredColumn(column);
            for (FilePlan plan : plans) {
                for (RowGroupPlan rowGroup : plan.rowGroups()) {
                    rowGroup.chunks()
                            .add(EncodedChunk.encodeColumn(
                                    columns.get(column),
                                    selectRows(vector, rowGroup.rows(), rowGroupArrays),
                                    encoderArrays));
                }
            }
        }
        buffer = createBuffer();
        plans.forEach(this::writeFile);
    }

    private List<FilePlan> planFiles() {
        // The buffer reuses the array of the column that it has read last.
        List<LongVector> keys = StoredColumns.hasIntegerKey(table)
                ? Transforms.mapList(
                        table.primaryKey(),
                        column -> LongVector.of(
                                Arrays.copyOf(((LongVector) buffer.readColumn(column)).values(), buffer.getRowCount())))
                : List.of();
        BufferedRows rows = new BufferedRows(buffer.getVariableBytesByRow(), keys);
        if (keepsRowOrder) {
            return List.of(planFile(IntStream.range(0, buffer.getRowCount()).toArray(), null, rows));
        }
        if (table.timeColumn() != null) {
            return planFilesByDay((LongVector) buffer.readColumn(table.timeColumn()), rows);
        }
        Integer sortColumn = StoredColumns.findSortColumn(table);
        return List.of(planFile(
                sortColumn == null || !keys.isEmpty()
                        ? rows.sortByKey(
                                IntStream.range(0, buffer.getRowCount()).toArray())
                        : RadixSorter.sortRows((LongVector) buffer.readColumn(sortColumn)),
                null,
                rows));
    }

    /** The last column, the row identities, is stored only for imported rows. */
    private Vector readStoredColumn(int column) {
        Vector vector = buffer.readColumn(column);
        if (column < columns.size() - 1) {
            return vector;
        }
        long[] identities = ((LongVector) vector).values();
        boolean[] isLogged = new boolean[vector.size()];
        for (int row = 0; row < isLogged.length; row++) {
            isLogged[row] = identities[row] >= 0;
        }
        return new LongVector(identities, isLogged, isLogged.length);
    }

    /** The result may be in a scratch array of {@code pool}. */
    private static Vector selectRows(Vector vector, int[] rows, ArrayPool pool) {
        return vector instanceof LongVector longs
                ? longs.selectInto(rows, rows.length, pool.getScratchLongs(rows.length))
                : vector.select(rows, rows.length);
    }

    private List<FilePlan> planFilesByDay(LongVector times, BufferedRows rows) {
        List<FilePlan> plans = new ArrayList<>();
        int[] order = RadixSorter.sortRows(times);
        List<TimePeriod.DayRows> days = new ArrayList<>();
        for (int start = 0; start < order.length; ) {
            Integer day = getDay(times, order[start]);
            int end =
                    findPartitionPoint(start, order.length, index -> Objects.equals(day, getDay(times, order[index])));
            int denseStart = day == null ? end : findDenseStart(times.values(), order, start, end);
            if (end - denseStart >= SMALL_FILE_ROW_COUNT) {
                plans.add(planTimedFile(Arrays.copyOfRange(order, denseStart, end), day, times, rows));
            } else {
                denseStart = end;
            }
            if (denseStart > start) {
                days.add(new TimePeriod.DayRows(day, start, denseStart - start));
            }
            start = end;
        }
        for (List<TimePeriod.DayRows> fileDays : TimePeriod.planFiles(days)) {
            IntBuffer fileOrder = IntBuffer.allocate(TimePeriod.countRows(fileDays));
            fileDays.forEach(day -> fileOrder.put(order, day.firstRow(), day.rowCount()));
            plans.add(planTimedFile(
                    fileOrder.array(),
                    fileDays.size() == 1 ? fileDays.getFirst().day() : null,
                    times,
                    rows));
        }
        return plans;
    }

    /**
     * Returns the index after the sparse first rows of a day. They are late events, and with them every file of the day
     * would overlap all its earlier hours.
     */
    private static int findDenseStart(long[] times, int[] order, int start, int end) {
        long earlyTime = times[order[start + (end - start) / 16]];
        long minDenseTime = earlyTime - (times[order[end - 1]] - earlyTime);
        return findPartitionPoint(start, end, index -> times[order[index]] < minDenseTime);
    }

    private @Nullable Integer getDay(LongVector times, int row) {
        return times.isNull(row) ? null : TimePeriod.toDay(table, times.values()[row]);
    }

    /** {@code order} is that of {@code times}. If the file covers only minutes, its row groups divide the keys instead, so that a key is searched in one. */
    private FilePlan planTimedFile(int[] order, @Nullable Integer day, LongVector times, BufferedRows rows) {
        boolean isShort = day != null
                && times.values()[order[order.length - 1]] - times.values()[order[0]]
                        <= StoredColumns.getTimeUnitsPerDay(table)
                                / Duration.ofDays(1).dividedBy(MAX_KEY_ORDERED_PERIOD);
        return planFile(isShort ? rows.sortByKey(order) : order, day, rows);
    }

    /** The rows of each row group are sorted by key, so that a key index needs no row numbers. */
    private FilePlan planFile(int[] order, @Nullable Integer day, BufferedRows rows) {
        List<RowGroupPlan> rowGroups = new ArrayList<>();
        int maxRowGroupSize = day == null && table.timeColumn() != null ? MULTI_DAY_ROW_GROUP_SIZE : DAY_ROW_GROUP_SIZE;
        int rowGroupSize = Math.ceilDiv(order.length, Math.ceilDiv(order.length, maxRowGroupSize));
        for (int start = 0, end = 0; start < order.length; start = end) {
            int maxEnd = Math.min(order.length, start + rowGroupSize);
            for (long variableBytes = 0; end < maxEnd; end++) {
                variableBytes += rows.variableBytesByRow()[order[end]];
                long fixedBytes = (end + 1L - start) * buffer.getFixedRowBytes();
                if (end > start
                        && (variableBytes > MAX_ROW_GROUP_VARIABLE_BYTES
                                || variableBytes + fixedBytes > MAX_ROW_GROUP_BYTES)) {
                    break;
                }
            }
            rowGroups.add(new RowGroupPlan(rows.sortByKey(Arrays.copyOfRange(order, start, end)), new ArrayList<>()));
        }
        return new FilePlan(day, rowGroups);
    }

    private void writeFile(FilePlan plan) {
        ParquetFileWriter writer = new ParquetFileWriter(columns);
        int rowCount = 0;
        for (RowGroupPlan rowGroup : plan.rowGroups()) {
            writer.writeChunks(rowGroup.chunks(), rowGroup.rows().length);
            rowCount += rowGroup.rows().length;
        }
        byte[] bytes = writer.finishFile();
        // Compaction merges only files of one shard, which would leave a small file for each.
        int fileShard = table.isKeyed() || rowCount >= SMALL_FILE_ROW_COUNT ? shard : ArchiveFile.ANY_SHARD;
        String location = locations.getDataLocation(UUID.randomUUID(), fileShard);
        uploads.add(Caches.IO_EXECUTOR.submit(() -> store.write(location, bytes)));
        files.add(new WrittenFile(
                new ArchiveFile(
                        location,
                        bytes.length,
                        rowCount,
                        fileShard,
                        plan.day(),
                        getSortRange(writer.getStatistics()),
                        null),
                columns,
                writer.getStatistics()));
    }

    private IntegerRange getSortRange(List<ColumnStatistics> statistics) {
        Integer column = StoredColumns.findSortColumn(table);
        return column != null
                        && statistics.get(column).min() instanceof Long min
                        && statistics.get(column).max() instanceof Long max
                ? new IntegerRange(min, max)
                : IntegerRange.EMPTY;
    }
}
