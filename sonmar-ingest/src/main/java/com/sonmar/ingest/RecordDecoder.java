package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.format.JsonDocumentReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Turns the records of a stream into valid rows, and rejects each of the others with its reason. */
public record RecordDecoder(TableDefinition table, JsonDocumentReader.Documents records, boolean ignoresUnknownFields) {
    /** Stops early once {@code acceptsBytes} returns false. It is called with the size of each further group of rows. */
    public List<InputRows> decodeRows(LongPredicate acceptsBytes) {
        List<InputRows> output = new ArrayList<>();
        try {
            JsonDocumentReader reader = new JsonDocumentReader(table, records, ignoresUnknownFields);
            for (var rows = reader.readNext(); rows != null; rows = reader.readNext()) {
                int firstIndex = output.size();
                validateRange(rows, 0, rows.indexes().length, output);
                long byteCount = output.subList(firstIndex, output.size()).stream()
                        .flatMapToLong(valid -> Arrays.stream(RowValidator.getRowSizes(valid.rows())))
                        .sum();
                if (!acceptsBytes.test(byteCount)) {
                    break;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output;
    }

    /** Validates a column at a time, and bisects a range that has an invalid row. */
    private void validateRange(JsonDocumentReader.IndexedRows input, int start, int end, List<InputRows> output) {
        if (start == end) {
            return;
        }
        InputRows rows = input.rows().slice(start, end);
        boolean hasDelete =
                rows.deletes() != null && IntStream.range(0, end - start).anyMatch(rows::isDelete);
        try {
            output.add(new RowValidator(table)
                    .validate(hasDelete ? rows : new InputRows(rows.rows(), null, rows.updatedColumns())));
        } catch (SonmarException e) {
            if (end - start == 1) {
                records.rejectDocument(input.indexes()[start], e);
            } else {
                validateRange(input, start, (start + end) / 2, output);
                validateRange(input, (start + end) / 2, end, output);
            }
        }
    }
}
