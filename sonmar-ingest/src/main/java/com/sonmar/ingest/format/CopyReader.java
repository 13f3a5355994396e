package com.sonmar.ingest.format;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the text and CSV formats of PostgreSQL's {@code COPY FROM}. */
final class CopyReader implements RowReader {
    private final DelimitedTokenizer tokenizer;
    private final RowAssembler assembler;
    private final int[] columns;
    private final CopyOptions options;
    private String headerProblem = "";

    CopyReader(InputStream input, InputFormat.Copy format, RowAssembler assembler) throws IOException {
        this.options = format.options();
        this.tokenizer = new DelimitedTokenizer(
                input,
                options.format() == CopyOptions.Format.CSV
                        ? DelimitedTokenizer.Dialect.COPY_CSV
                        : DelimitedTokenizer.Dialect.COPY_TEXT,
                options);
        this.assembler = assembler;
        this.columns = format.columns().stream().mapToInt(Integer::intValue).toArray();
        if (options.header() != CopyOptions.Header.ABSENT && tokenizer.readRecord()) {
            checkHeader(
                    IntStream.range(0, tokenizer.getFieldCount())
                            .mapToObj(tokenizer::getText)
                            .toList(),
                    format.columns());
        }
    }

    /** PostgreSQL ignores a header without MATCH, and so loads reordered columns into each other. */
    private void checkHeader(List<String> names, List<Integer> expectedColumns) {
        List<String> expectedNames =
                expectedColumns.stream().map(assembler::getFieldName).toList();
        if (options.header() == CopyOptions.Header.MATCHED && !names.equals(expectedNames)) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                    "column name mismatch in header line: got %s, expected %s",
                    RowAssembler.quote(names.toString()), expectedNames);
        }
        List<Integer> namedColumns = names.stream().map(assembler::findField).toList();
        if (names.size() == columns.length
                && namedColumns.containsAll(expectedColumns)
                && !namedColumns.equals(expectedColumns)) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                    "the header has the columns in the order (%s), but COPY reads them as (%s); list them after the table's name in the header's order",
                    String.join(", ", names), String.join(", ", expectedNames));
        }
        headerProblem = names.size() == 1 && columns.length > 1 ? describeSingleField("header", names.getFirst()) : "";
    }

    @Override
    public @Nullable InputRows readNext() throws IOException {
        try {
            return assembler.readBatch(this::readRow);
        } catch (SonmarException e) {
            throw tokenizer.addLineNumber(e);
        }
    }

    private boolean readRow() throws IOException {
        if (!tokenizer.readRecord()) {
            return false;
        }
        int fieldCount = tokenizer.getFieldCount();
        if (fieldCount > columns.length) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "extra data after last expected column: " + RowAssembler.quote(tokenizer.getText(columns.length)));
        }
        if (fieldCount < columns.length) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "missing data for column " + RowAssembler.quote(assembler.getFieldName(columns[fieldCount]))
                            + describeShortRecord());
        }
        for (int field = 0; field < fieldCount; field++) {
            if (!tokenizer.isNull(field)) {
                assembler.appendText(
                        columns[field], tokenizer.getBuffer(), tokenizer.getStart(field), tokenizer.getEnd(field));
            }
        }
        return true;
    }

    private String describeShortRecord() {
        return tokenizer.getFieldCount() > 1 ? headerProblem : describeSingleField("line", tokenizer.getText(0));
    }

    private String describeSingleField(String recordName, String line) {
        String delimiter =
                options.delimiter() == '\t' ? "(tab)" : RowAssembler.quote(Character.toString(options.delimiter()));
        return line.isEmpty()
                ? "; the " + recordName + " is empty"
                : "; the " + recordName + " " + RowAssembler.quote(line) + " has no delimiter " + delimiter;
    }
}
