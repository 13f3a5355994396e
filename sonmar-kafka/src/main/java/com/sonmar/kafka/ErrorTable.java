package com.sonmar.kafka;

import com.google.common.base.Ascii;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.kafka.client.RecordTruncator;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The table of a source's rejected records. */
final class ErrorTable {
    static final List<Column> COLUMNS = List.of(
            new Column(1, "kafka_partition", DataType.INTEGER, true),
            new Column(2, "kafka_offset", DataType.BIGINT, true),
            new Column(3, "rejected_at", DataType.TIMESTAMPTZ, true),
            new Column(4, "sqlstate", DataType.TEXT, true),
            new Column(5, "reason", DataType.TEXT, true),
            new Column(6, "key", DataType.BYTEA, true),
            new Column(7, "value", DataType.BYTEA, true));

    private static final int TIME_COLUMN = 2;

    private static final int MAX_REASON_LENGTH = 1000;
    /** The row number within a batch, which means nothing to a user. */
    private static final Pattern ROW_PREFIX = Pattern.compile("^row \\d+[,:] ");

    private final List<VectorBuilder> builders =
            COLUMNS.stream().map(column -> new VectorBuilder(column.type(), 1)).toList();

    /** The record that a row is about, and the time of its rejection. */
    record Entry(int partition, long offset, long timeMicros) {}

    static List<Entry> readEntries(TaskServices services, long tableId, Predicate<Entry> filter) {
        List<Entry> entries = new ArrayList<>();
        try (PinnedCut cut = services.cuts().resolveFreshCut()) {
            PlanNode scan =
                    new PlanNode.Scan(cut.getCatalog().getTable(tableId).definition(), List.of(0, 1, TIME_COLUMN));
            services.queries()
                    .run(scan, cut, new QueryOptions(null, "UTC", false))
                    .forEach(rows -> {
                        for (int row = 0; row < rows.rowCount(); row++) {
                            if (rows.getColumn(0).getObject(row) instanceof Long partition
                                    && rows.getColumn(1).getObject(row) instanceof Long offset
                                    && rows.getColumn(TIME_COLUMN).getObject(row) instanceof Long time) {
                                Optional.of(new Entry(partition.intValue(), offset, time))
                                        .filter(filter)
                                        .ifPresent(entries::add);
                            }
                        }
                    });
        }
        return entries;
    }

    static TableDefinition defineTable(long id, String name) {
        return new TableDefinition(id, name, COLUMNS, List.of(), 16, List.of(), TIME_COLUMN);
    }

    static String formatReason(SonmarException error) {
        return Ascii.truncate(ROW_PREFIX.matcher(error.getMessage()).replaceFirst(""), MAX_REASON_LENGTH, "...");
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record, SonmarException error) {
        String reason = formatReason(error);
        if (record.serializedKeySize() > RecordTruncator.MAX_KEY_BYTES
                || record.serializedValueSize() > RecordTruncator.MAX_VALUE_BYTES) {
            reason += " (the stored copy is truncated)";
        }
        builders.get(0).appendLong(record.partition());
        builders.get(1).appendLong(record.offset());
        builders.get(TIME_COLUMN).appendLong(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        builders.get(3).appendObject(ByteString.ofUtf8(error.getState().getCode()));
        builders.get(4).appendObject(ByteString.ofUtf8(reason.replace("\0", "\\0")));
        appendPrefix(builders.get(5), record.key(), RecordTruncator.MAX_KEY_BYTES);
        appendPrefix(builders.get(6), record.value(), RecordTruncator.MAX_VALUE_BYTES);
    }

    List<InputRows> buildRows() {
        int rowCount = builders.getFirst().size();
        return rowCount == 0
                ? List.of()
                : List.of(new InputRows(
                        new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount), null));
    }

    private static void appendPrefix(VectorBuilder builder, byte @Nullable [] bytes, int maxLength) {
        if (bytes == null) {
            builder.appendNull();
        } else {
            builder.appendBytes(bytes, 0, Math.min(bytes.length, maxLength));
        }
    }
}
