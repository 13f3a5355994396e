package com.sonmar.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.RecordDecoder;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.format.JsonDocumentReader;
import com.sonmar.kafka.client.RecordTruncator;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A batch's rows for the source's table and for its error table.
 *
 * @param rejections the reason for each record that is in {@code errorRows}
 */
record DecodedBatch(
        List<InputRows> rows, List<InputRows> errorRows, Map<ConsumerRecord<byte[], byte[]>, String> rejections) {
    static final int MAX_BATCH_BYTES = 4 << 20;

    private static final JsonFactory JSON = new JsonFactory();
    /** A batch exceeds it only with a very large last record, or with values that expand. */
    private static final long MAX_DECODED_BYTES = 2L * MAX_BATCH_BYTES + (2 << 20);

    static DecodedBatch decodeRecords(
            List<ConsumerRecord<byte[], byte[]>> records, BatchLayout layout, SourceOptions options) {
        return decodeSlices(records, layout, options, UnaryOperator.identity(), Map.of(), _ -> true);
    }

    /**
     * Returns null, without decoding all of them, if several records have rows of more than {@link #MAX_DECODED_BYTES}.
     *
     * @param toJson converts the value of a record that is no Debezium event
     * @param refusals the reason for each record that is to be rejected in any case
     */
    static @Nullable DecodedBatch tryDecodeRecords(
            List<ConsumerRecord<byte[], byte[]>> records,
            BatchLayout layout,
            SourceOptions options,
            UnaryOperator<byte[]> toJson,
            Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals) {
        AtomicLong byteCount = new AtomicLong();
        LongPredicate acceptsBytes = bytes -> byteCount.addAndGet(bytes) <= MAX_DECODED_BYTES || records.size() == 1;
        DecodedBatch batch = decodeSlices(records, layout, options, toJson, refusals, acceptsBytes);
        return acceptsBytes.test(0) ? batch : null;
    }

    int getRejectedCount() {
        return rejections.size();
    }

    private static DecodedBatch decodeSlices(
            List<ConsumerRecord<byte[], byte[]>> records,
            BatchLayout layout,
            SourceOptions options,
            UnaryOperator<byte[]> toJson,
            Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals,
            LongPredicate acceptsBytes) {
        if (!options.isDebezium()) {
            return decodeSlice(records, layout, options, toJson, refusals, acceptsBytes);
        }
        List<DecodedBatch> slices = RowChange.splitRecords(records).parallelStream()
                .map(slice -> decodeSlice(slice, layout, options, toJson, refusals, acceptsBytes))
                .toList();
        return new DecodedBatch(
                slices.stream().flatMap(slice -> slice.rows.stream()).toList(),
                slices.stream().flatMap(slice -> slice.errorRows.stream()).toList(),
                slices.stream()
                        .flatMap(slice -> slice.rejections.entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    private static DecodedBatch decodeSlice(
            List<ConsumerRecord<byte[], byte[]>> records,
            BatchLayout layout,
            SourceOptions options,
            UnaryOperator<byte[]> toJson,
            Map<ConsumerRecord<byte[], byte[]>, SonmarException> refusals,
            LongPredicate acceptsBytes) {
        DebeziumEvents events = options.isDebezium() ? new DebeziumEvents(layout.table()) : null;
        boolean isAvro = options.isAvro();
        ErrorTable errors = new ErrorTable();
        Map<ConsumerRecord<byte[], byte[]>, String> rejections = new HashMap<>();
        JsonDocumentReader.Documents documents = new JsonDocumentReader.Documents() {
            @Override
            public int getCount() {
                return records.size();
            }

            @Override
            public boolean hasImplicitNulls() {
                return isAvro;
            }

            @Override
            public @Nullable JsonParser openDocument(int index) throws IOException {
                ConsumerRecord<byte[], byte[]> record = records.get(index);
                RecordTruncator.checkNotTruncated(record);
                if (refusals.get(record) instanceof SonmarException refusal) {
                    throw refusal;
                }
                if (events != null) {
                    return events.openRow(record.key(), record.value());
                }
                if (record.value() == null) {
                    throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                            "the record is a tombstone; a delete is an object with \"_op\": \"delete\"");
                }
                return JSON.createParser(toJson.apply(record.value()));
            }

            @Override
            public void rejectDocument(int index, SonmarException reason) {
                errors.addRecord(records.get(index), reason);
                rejections.put(records.get(index), ErrorTable.formatReason(reason));
            }
        };
        List<InputRows> rows =
                new RecordDecoder(layout.table(), documents, layout.ignoresUnknownFields()).decodeRows(acceptsBytes);
        return new DecodedBatch(rows, errors.buildRows(), rejections);
    }
}
