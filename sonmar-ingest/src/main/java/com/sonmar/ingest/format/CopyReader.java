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
        if (options.header() != CopyOptions.Header.ABSENT
                && tokenizer.readRecord()
                && options.header() == CopyOptions.Header.MATCHED) {
            List<String> names = IntStream.range(0, tokenizer.getFieldCount())
                    .mapToObj(tokenizer::getText)
                    .toList();
            List<String> expectedNames =
                    format.columns().stream().map(assembler::getFieldName).toList();
            if (!names.equals(expectedNames)) {
                throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                        "column name mismatch in header line: got %s, expected %s",
                        RowAssembler.quote(names.toString()), expectedNames);
            }
        }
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
        if (tokenizer.getFieldCount() > 1) {
            return "";
        }
        String line = tokenizer.getText(0);
        String delimiter =
                options.delimiter() == '\t' ? "(tab)" : RowAssembler.quote(Character.toString(options.delimiter()));
        return line.isEmpty()
                ? "; the line is empty"
                : "; the line " + RowAssembler.quote(line) + " has no delimiter " + delimiter;
    }
}
