package com.sonmar.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.RecordDecoder;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.format.JsonDocumentReader;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A batch's rows for the source's table and for its error table. */
record DecodedBatch(
        TaskProgress.PendingBatch description, List<InputRows> rows, List<InputRows> errorRows, int rejectedCount) {
    private static final JsonFactory JSON = new JsonFactory();

    static DecodedBatch decodeRecords(
            List<ConsumerRecord<byte[], byte[]>> records,
            TaskProgress.PendingBatch description,
            SourceOptions options) {
        ErrorTable errors = new ErrorTable();
        DebeziumEvents events = options.isDebezium() ? new DebeziumEvents(description.table()) : null;
        JsonDocumentReader.Documents documents = new JsonDocumentReader.Documents() {
            @Override
            public int getCount() {
                return records.size();
            }

            @Override
            public @Nullable JsonParser openDocument(int index) throws IOException {
                ConsumerRecord<byte[], byte[]> record = records.get(index);
                if (events != null) {
                    return events.openRow(record.key(), record.value());
                }
                if (record.value() == null) {
                    throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                            "the record is a tombstone; a delete is an object with \"_op\": \"delete\"");
                }
                return JSON.createParser(record.value());
            }

            @Override
            public void rejectDocument(int index, SonmarException reason) {
                errors.addRecord(records.get(index), reason);
            }
        };
        List<InputRows> rows =
                new RecordDecoder(description.table(), documents, description.ignoresUnknownFields()).decodeRows();
        int rejectedCount = errors.getRowCount();
        return new DecodedBatch(description, rows, errors.buildRows(), rejectedCount);
    }
}
