package com.sonmar.ingest.format;

import com.google.common.base.Splitter;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.functions.numeric.Numerics;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV as spreadsheets save it. The header is the first line that names a column; it determines the separator.
 * Lines above it and rows without any value are skipped. An unquoted empty field is NULL.
 */
final class CsvReader implements RowReader {
    private static final String SEPARATORS = ",;\t|";
    private static final Set<TypeKind> STRING_KINDS = EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BYTEA);
    private static final int MAX_TITLE_LINE_COUNT = 10;
    private static final CopyOptions OPTIONS = CopyOptions.parse(Map.of("format", "csv"));
    private static final Pattern GROUPED_THOUSANDS = Pattern.compile("\\s*[-+]?[1-9]\\d{0,2}\\.\\d{3}\\s*");

    private final DelimitedTokenizer tokenizer;
    private final RowAssembler assembler;
    private final char separator;
    /** The field of each CSV column; UNKNOWN_FIELD under an empty header cell. */
    private final int[] fields;

    /** Counts only the rows of an input with one column. */
    private long rowCount;

    CsvReader(InputStream input, RowAssembler assembler) throws IOException {
        this.tokenizer = new DelimitedTokenizer(input, DelimitedTokenizer.Dialect.SPREADSHEET_CSV, OPTIONS);
        this.assembler = assembler;
        this.separator = findHeader();
        tokenizer.setDelimiter((byte) separator);
        List<String> names = tokenizer.readRecord()
                ? IntStream.range(0, tokenizer.getFieldCount())
                        .mapToObj(tokenizer::getText)
                        .toList()
                : List.of();
        int[] namedFields = assembler.resolveFields(
                names.stream().filter(name -> !name.isBlank()).toList());
        this.fields = new int[names.size()];
        int namedIndex = 0;
        for (int index = 0; index < fields.length; index++) {
            fields[index] = names.get(index).isBlank() ? RowAssembler.UNKNOWN_FIELD : namedFields[namedIndex++];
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

    /** Skips the lines above the header, and returns the separator that splits it into the most column names. */
    private char findHeader() throws IOException {
        List<String> titleLines = new ArrayList<>();
        for (String line = tokenizer.peekLine();
                line != null && titleLines.size() <= MAX_TITLE_LINE_COUNT;
                line = tokenizer.peekLine()) {
            char bestSeparator = 0;
            long bestCount = 0;
            for (char candidate : SEPARATORS.toCharArray()) {
                long count = findFields(line, candidate).count();
                if (count > bestCount) {
                    bestSeparator = candidate;
                    bestCount = count;
                }
            }
            if (bestCount > 0) {
                String spaced = bestSeparator + " ";
                if (line.contains(spaced) && line.replace(spaced, "").indexOf(bestSeparator) < 0) {
                    tokenizer.skipSpaceAfterDelimiter();
                }
                return bestSeparator;
            }
            if (!line.isBlank()) {
                titleLines.add(RowAssembler.quote(line));
            }
            tokenizer.skipLine();
        }
        if (titleLines.isEmpty()) {
            return SEPARATORS.charAt(0);
        }
        throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                "the CSV input has no header row that names columns of %s, separated by a comma, semicolon, tab or |; its first line is %s",
                assembler.describeTable(), titleLines.getFirst());
    }

    /** Returns the field of each cell of {@code line} that names one. */
    private IntStream findFields(String line, int delimiter) {
        return Splitter.on((char) delimiter)
                .splitToStream(line)
                .limit(DelimitedTokenizer.MAX_FIELD_COUNT)
                .map(cell -> cell.replace("\"", ""))
                .mapToInt(assembler::findField)
                .filter(field -> field != RowAssembler.UNKNOWN_FIELD);
    }

    /** A title that equals a column's name passes for a header of one column, and the real header for its value. */
    private void checkNoSecondHeader() {
        String value = tokenizer.getText(0);
        if (!tokenizer.isQuoted(0)
                && SEPARATORS
                        .chars()
                        .anyMatch(candidate ->
                                findFields(value, candidate).distinct().count() > 1)) {
            throw assembler.toValueError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    fields[0],
                    value,
                    "both this line and a line above it name columns; remove the title line, or quote this value");
        }
    }

    private boolean readRow() throws IOException {
        do {
            if (!tokenizer.readRecord()) {
                return false;
            }
        } while (isBlankRecord());
        if (tokenizer.getFieldCount() != fields.length) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    String.format(
                            Locale.ROOT,
                            "the row has %d fields, but the header has %d; quote a value that contains the separator \"%c\"",
                            tokenizer.getFieldCount(),
                            fields.length,
                            separator));
        }
        if (fields.length == 1 && rowCount++ < MAX_TITLE_LINE_COUNT) {
            checkNoSecondHeader();
        }
        for (int index = 0; index < fields.length; index++) {
            if (!tokenizer.isNull(index)) {
                readValue(index);
            }
        }
        return true;
    }

    private void readValue(int index) {
        int field = fields[index];
        int start = tokenizer.getStart(index);
        int end = tokenizer.getEnd(index);
        TypeKind kind = getKind(index);
        if (start == end && !STRING_KINDS.contains(kind)) {
            // A writer that quotes every field writes a missing number or date as "".
            return;
        }
        if (field == RowAssembler.UNKNOWN_FIELD) {
            throw assembler.toRowError(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "field " + (index + 1) + " has the value " + RowAssembler.quote(tokenizer.getText(index))
                            + ", but no name in the header");
        }
        if (kind == TypeKind.NUMERIC || kind == TypeKind.DOUBLE || kind == TypeKind.REAL) {
            checkDecimalSeparator(index, start, end);
        }
        byte[] data = tokenizer.getBuffer();
        // pandas writes an integer column that has missing values as 7.0.
        boolean hasZeroFraction =
                end - start > 2 && data[end - 2] == '.' && data[end - 1] == '0' && Numerics.isInteger(kind);
        assembler.appendUnambiguousText(field, data, start, hasZeroFraction ? end - 2 : end);
    }

    /** Locales that separate fields with semicolons write 12.5 as 12,5 and 1234 as 1.234. */
    private void checkDecimalSeparator(int index, int start, int end) {
        byte[] data = tokenizer.getBuffer();
        int digitEnd = end;
        while (digitEnd > start && Character.isWhitespace(data[digitEnd - 1] & 0xFF)) {
            digitEnd--;
        }
        boolean ambiguous = separator == ';'
                && digitEnd - start > 4
                && data[digitEnd - 4] == '.'
                && GROUPED_THOUSANDS.matcher(tokenizer.getText(index)).matches();
        for (int offset = start; offset < end; offset++) {
            ambiguous |= data[offset] == ',';
        }
        if (ambiguous) {
            throw assembler.toValueError(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    fields[index],
                    tokenizer.getText(index),
                    "write numbers with a decimal point, not a decimal comma, and without thousands separators; between semicolons, write three decimals as 1.2340");
        }
    }

    /** A quoted empty field is a string, unless another one of the row shows that the writer quotes missing values too. */
    private boolean isBlankRecord() {
        if (tokenizer.getFieldCount() == 1 && fields.length > 1) {
            return tokenizer.isNull(0) || tokenizer.getText(0).isBlank();
        }
        boolean hasEmptyString = false;
        boolean quotesMissingValues = false;
        for (int index = 0; index < tokenizer.getFieldCount(); index++) {
            if (tokenizer.isNull(index)) {
                continue;
            }
            if (tokenizer.getStart(index) < tokenizer.getEnd(index)) {
                return false;
            }
            boolean isString = STRING_KINDS.contains(getKind(index));
            hasEmptyString |= isString;
            quotesMissingValues |= !isString;
        }
        return quotesMissingValues || !hasEmptyString;
    }

    private TypeKind getKind(int index) {
        return index >= fields.length || fields[index] < 0
                ? TypeKind.UNKNOWN
                : assembler.getType(fields[index]).kind();
    }
}
