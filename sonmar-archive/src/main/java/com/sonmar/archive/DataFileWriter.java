package com.sonmar.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers rows and writes them as sorted Parquet files. It is used by one thread.
 *
 * <p>Each flush writes one file per day that has enough rows, and one file for all other rows, so that late events and
 * updates of old rows do not give a file per day.
 */
public final class DataFileWriter {
    /** The most rows in one file. */
    public static final int MAX_ROW_COUNT = 1 << 21;

    private static final int MIN_DAY_ROW_COUNT = 1 << 14;
    private static final int DAY_ROW_GROUP_SIZE = 1 << 17;
    /** Smaller, since the rows of such a file are sparse in time and a query needs few of them. */
    private static final int MULTI_DAY_ROW_GROUP_SIZE = 1 << 15;

    private final ObjectStore store;
    private final ObjectLocations locations;
    private final TableDefinition table;
    private final int shard;
    private final long maxBufferBytes;
    private final List<Column> columns;
    private final List<Batch> buffer = new ArrayList<>();
    private final List<WrittenFile> files = new ArrayList<>();
    private final List<Future<?>> uploads = new ArrayList<>();
    private int bufferedRowCount;
    private long bufferedBytes;
    private int flushCount;

    /**
     * Creates a writer, which needs about twice {@code maxBufferBytes} of heap.
     *
     * @param shard the shard of all rows of a keyed table, or {@link ArchiveFile#ANY_SHARD}
     */
    public DataFileWriter(
            ObjectStore store, ObjectLocations locations, TableDefinition table, int shard, long maxBufferBytes) {
        checkArgument(
                table.isKeyed() == (shard != ArchiveFile.ANY_SHARD),
                "invalid shard %s for table %s",
                shard,
                table.name());
        this.store = store;
        this.locations = locations;
        this.table = table;
        this.shard = shard;
        this.maxBufferBytes = maxBufferBytes;
        columns = StoredColumns.getColumns(table);
    }

    /** Adds rows that have the columns of {@link StoredColumns#getWholeRowColumns}. */
    public void appendRows(Batch rows) {
        if (bufferedRowCount + rows.rowCount() > MAX_ROW_COUNT || bufferedBytes >= maxBufferBytes) {
            flushBuffer();
        }
        buffer.add(rows);
        bufferedRowCount += rows.rowCount();
        bufferedBytes += getFlatSizeInBytes(rows);
    }

    /** Writes the remaining rows, waits for all uploads and returns the files. */
    public List<WrittenFile> finishFiles() {
        flushBuffer();
        uploads.forEach(Futures::getResult);
        return List.copyOf(files);
    }

    /** Returns how many separately sorted buffers have been written. */
    public int getFlushCount() {
        return flushCount;
    }

    /** Returns the size of {@code rows} without dictionary encoding. */
    public static long getFlatSizeInBytes(Batch rows) {
        long size = 0;
        for (Vector column : rows.columns()) {
            if (column instanceof DictionaryVector strings) {
                for (int row = 0; row < strings.size(); row++) {
                    size += Integer.BYTES + strings.getEnd(row) - strings.getStart(row);
                }
            } else {
                size += column.getSizeInBytes();
            }
        }
        return size;
    }

    private void flushBuffer() {
        if (bufferedRowCount == 0) {
            return;
        }
        // Waiting for the previous flush's uploads bounds the memory that they hold.
        uploads.forEach(Futures::getResult);
        uploads.clear();
        Batch rows = toStoredRows(
                Batch.concatenate(columns.stream().map(Column::type).toList(), buffer));
        buffer.clear();
        bufferedRowCount = 0;
        bufferedBytes = 0;
        flushCount++;
        if (table.timeColumn() != null) {
            writeByDay(rows, (LongVector) rows.getColumn(table.timeColumn()));
        } else if (table.isKeyed() && rows.getColumn(table.primaryKey().getFirst()) instanceof LongVector keys) {
            writeFile(rows, RowSorter.sortRows(keys), null);
        } else {
            writeFile(rows, IntStream.range(0, rows.rowCount()).toArray(), null);
        }
    }

    /** Replaces the last column, the row identities, with those of the imported rows only. */
    private static Batch toStoredRows(Batch rows) {
        long[] identities = ((LongVector) rows.columns().getLast()).values();
        boolean[] isLogged = new boolean[rows.rowCount()];
        for (int row = 0; row < isLogged.length; row++) {
            isLogged[row] = identities[row] >= 0;
        }
        List<Vector> vectors = new ArrayList<>(rows.columns());
        vectors.set(vectors.size() - 1, new LongVector(identities, isLogged, isLogged.length));
        return new Batch(vectors, rows.rowCount());
    }

    private void writeByDay(Batch rows, LongVector times) {
        int[] order = RowSorter.sortRows(times);
        int[] otherRows = new int[order.length];
        int otherRowCount = 0;
        for (int start = 0; start < order.length; ) {
            Integer day = getDay(times, order[start]);
            int end = findDayEnd(times, order, start, day);
            if (day != null && end - start >= MIN_DAY_ROW_COUNT) {
                writeFile(rows, Arrays.copyOfRange(order, start, end), day);
            } else {
                System.arraycopy(order, start, otherRows, otherRowCount, end - start);
                otherRowCount += end - start;
            }
            start = end;
        }
        if (otherRowCount > 0) {
            Integer firstDay = getDay(times, otherRows[0]);
            boolean isOneDay = Objects.equals(firstDay, getDay(times, otherRows[otherRowCount - 1]));
            writeFile(rows, Arrays.copyOf(otherRows, otherRowCount), isOneDay ? firstDay : null);
        }
    }

    private int findDayEnd(LongVector times, int[] order, int start, @Nullable Integer day) {
        int low = start + 1;
        int high = order.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Objects.equals(day, getDay(times, order[middle]))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private @Nullable Integer getDay(LongVector times, int row) {
        return times.isNull(row)
                ? null
                : Math.toIntExact(Math.floorDiv(times.values()[row], StoredColumns.getTimeUnitsPerDay(table)));
    }

    private void writeFile(Batch rows, int[] order, @Nullable Integer day) {
        ParquetFileWriter writer = new ParquetFileWriter(columns);
        int maxRowGroupSize = day == null && table.timeColumn() != null ? MULTI_DAY_ROW_GROUP_SIZE : DAY_ROW_GROUP_SIZE;
        int rowGroupSize = Math.ceilDiv(order.length, Math.ceilDiv(order.length, maxRowGroupSize));
        for (int start = 0; start < order.length; start += rowGroupSize) {
            int[] rowGroup = Arrays.copyOfRange(order, start, Math.min(order.length, start + rowGroupSize));
            writer.writeRowGroup(rows.select(rowGroup, rowGroup.length));
        }
        byte[] bytes = writer.finishFile();
        String location = locations.createDataLocation(shard);
        uploads.add(Caches.IO_EXECUTOR.submit(() -> store.write(location, bytes)));
        files.add(new WrittenFile(
                new ArchiveFile(location, bytes.length, order.length, shard, day, null),
                StoredColumns.getColumns(table),
                writer.getStatistics()));
    }
}
