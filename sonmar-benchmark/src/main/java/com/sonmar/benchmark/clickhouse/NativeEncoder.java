package com.sonmar.benchmark.clickhouse;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Encodes rows as blocks of ClickHouse's {@code Native} format. Each change of an order gets a version and the order's
 * previous status and total, as a change-data-capture feed would supply them, so that rollups can subtract them. Threads
 * may encode concurrently if they own disjoint keys.
 */
final class NativeEncoder {
    /** The columns that follow an order's own. A {@code previous_total} of 0 means that the order did not exist. */
    static final List<Column> CHANGE_COLUMNS = List.of(
            new Column("version", "UInt64", Long.BYTES),
            new Column("is_deleted", "UInt8", 1),
            new Column("previous_status", describeColumn(Field.STATUS).type(), 1),
            new Column("previous_total", describeColumn(Field.TOTAL).type(), Long.BYTES));

    private static final int STATUS_BITS = 3;
    private static final int PAGE_BITS = 20;
    private static final int MAX_HEADER_BYTES = 4096;

    /** Each order's total and status, in pages of consecutive keys. */
    private final Map<Long, int[]> orderStates = new ConcurrentHashMap<>();

    private final AtomicLong nextVersion = new AtomicLong();

    record Column(String name, String type, int byteWidth) {
        String toSql() {
            return name + " " + type;
        }
    }

    /** Text columns are enums, which are ClickHouse's fastest type for a fixed set of labels. */
    static Column describeColumn(Field field) {
        String name = field.getColumnName();
        return switch (field.getType()) {
            case BIGINT -> new Column(name, "Int64", Long.BYTES);
            case INTEGER -> new Column(name, "Int32", Integer.BYTES);
            case TIMESTAMP -> new Column(name, "DateTime64(6, 'UTC')", Long.BYTES);
            case MONEY -> new Column(name, "Decimal(12, 2)", Long.BYTES);
            case TEXT ->
                new Column(
                        name,
                        IntStream.range(0, field.getLabels().size())
                                .mapToObj(index -> "'" + field.getLabels().get(index) + "' = " + index)
                                .collect(Collectors.joining(", ", "Enum8(", ")")),
                        1);
        };
    }

    static List<Column> listColumns(Table table) {
        return Stream.concat(
                        table.getFields().stream().map(NativeEncoder::describeColumn),
                        table == Table.ORDERS ? CHANGE_COLUMNS.stream() : Stream.empty())
                .toList();
    }

    byte[] encodeRows(Rows rows) {
        List<Column> columns = listColumns(rows.getTable());
        List<long[]> values = new ArrayList<>();
        rows.getTable().getFields().forEach(field -> values.add(rows.getColumn(field)));
        if (rows.getTable() == Table.ORDERS) {
            values.addAll(computeChangeColumns(rows));
        }
        int rowBytes = columns.stream().mapToInt(Column::byteWidth).sum();
        ByteBuffer block = ByteBuffer.allocate(MAX_HEADER_BYTES + rowBytes * rows.getRowCount())
                .order(ByteOrder.LITTLE_ENDIAN);
        putVarint(block, columns.size());
        putVarint(block, rows.getRowCount());
        for (int index = 0; index < columns.size(); index++) {
            putString(block, columns.get(index).name);
            putString(block, columns.get(index).type);
            putValues(block, values.get(index), rows.getRowCount(), columns.get(index).byteWidth);
        }
        return Arrays.copyOf(block.array(), block.position());
    }

    private List<long[]> computeChangeColumns(Rows rows) {
        int rowCount = rows.getRowCount();
        long[] versions = new long[rowCount];
        long[] deletes = new long[rowCount];
        long[] previousStatuses = new long[rowCount];
        long[] previousTotals = new long[rowCount];
        long firstVersion = nextVersion.getAndAdd(rowCount);
        for (int row = 0; row < rowCount; row++) {
            long key = rows.getColumn(Field.ORDER_ID)[row];
            int[] page = orderStates.computeIfAbsent(key >> PAGE_BITS, _ -> new int[1 << PAGE_BITS]);
            int index = (int) key & (1 << PAGE_BITS) - 1;
            versions[row] = firstVersion + row;
            deletes[row] = rows.isDelete(row) ? 1 : 0;
            previousStatuses[row] = page[index] & (1 << STATUS_BITS) - 1;
            previousTotals[row] = page[index] >> STATUS_BITS;
            page[index] = rows.isDelete(row)
                    ? 0
                    : (int) (rows.getColumn(Field.TOTAL)[row] << STATUS_BITS | rows.getColumn(Field.STATUS)[row]);
        }
        return List.of(versions, deletes, previousStatuses, previousTotals);
    }

    private static void putValues(ByteBuffer block, long[] values, int rowCount, int byteWidth) {
        for (int row = 0; row < rowCount; row++) {
            switch (byteWidth) {
                case 1 -> block.put((byte) values[row]);
                case Integer.BYTES -> block.putInt((int) values[row]);
                default -> block.putLong(values[row]);
            }
        }
    }

    private static void putString(ByteBuffer block, String text) {
        putVarint(block, text.length());
        block.put(text.getBytes(StandardCharsets.US_ASCII));
    }

    private static void putVarint(ByteBuffer block, int value) {
        int remainder = value;
        for (; remainder >= 0x80; remainder >>>= 7) {
            block.put((byte) (remainder | 0x80));
        }
        block.put((byte) remainder);
    }
}
