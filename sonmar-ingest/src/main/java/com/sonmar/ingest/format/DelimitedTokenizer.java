package com.sonmar.ingest.format;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.functions.format.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into records and fields. A field is a range of {@link #getBuffer}, with quotes and escapes removed in
 * the buffer, and is valid until the next record is read. A UTF-8 byte order mark is skipped.
 */
final class DelimitedTokenizer {
    private static final int INITIAL_BUFFER_BYTES = 64 * 1024;
    static final int MAX_FIELD_COUNT = 32_768;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    /** Returned by a scan that reached the end of the buffer before the end of the input. */
    private static final int NEEDS_INPUT = -1;

    private final InputStream input;
    private final Dialect dialect;
    private final byte quote;
    private final byte escape;
    private final byte[] nullText;
    private final boolean[] specialBytes = new boolean[256];
    private byte delimiter;
    private boolean skipsSpaceAfterDelimiter;
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    private int position;
    private int limit;
    private boolean inputEnded;
    private long lineNumber;
    private long nextLineNumber = 1;
    private int quotedLineCount;
    private @Nullable LineEnding firstLineEnding;
    private int fieldCount;
    private int[] starts = new int[16];
    private int[] ends = new int[16];
    private boolean[] encodedFields = new boolean[16];
    private boolean[] nullFields = new boolean[16];

    enum Dialect {
        /** PostgreSQL's text format: backslash escapes. */
        COPY_TEXT,
        /** PostgreSQL's CSV format: a quote anywhere in a field opens a quoted section. */
        COPY_CSV,
        /** RFC 4180 with any line endings: only a whole field is quoted, and any other quote is data. */
        SPREADSHEET_CSV
    }

    private enum LineEnding {
        LF,
        CR,
        CRLF
    }

    DelimitedTokenizer(InputStream input, Dialect dialect, CopyOptions options) throws IOException {
        this.input = input;
        this.dialect = dialect;
        this.quote = dialect == Dialect.COPY_TEXT ? (byte) '\\' : options.quote();
        this.escape = options.escape();
        this.nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
        setDelimiter(options.delimiter());
        fillBuffer();
        if (limit >= 2 && (buffer[0] & buffer[1] & 0xFE) == 0xFE) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.toException("the input is UTF-16; save it as UTF-8");
        }
        if (Arrays.equals(buffer, 0, BYTE_ORDER_MARK.length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
            position = BYTE_ORDER_MARK.length;
        }
    }

    void setDelimiter(byte newDelimiter) {
        delimiter = newDelimiter;
        Arrays.fill(specialBytes, false);
        for (byte special : new byte[] {delimiter, quote, '\r', '\n'}) {
            specialBytes[special & 0xFF] = true;
        }
    }

    /** Treats one space after a delimiter as a part of it. */
    void skipSpaceAfterDelimiter() {
        skipsSpaceAfterDelimiter = true;
    }

    byte[] getBuffer() {
        return buffer;
    }

    int getFieldCount() {
        return fieldCount;
    }

    int getStart(int field) {
        return starts[field];
    }

    int getEnd(int field) {
        return ends[field];
    }

    boolean isNull(int field) {
        return nullFields[field];
    }

    boolean isQuoted(int field) {
        return encodedFields[field];
    }

    String getText(int field) {
        return Utf8.decode(buffer, starts[field], ends[field]);
    }

    /** Adds the current record's line number to an error. */
    SonmarException addLineNumber(SonmarException error) {
        return new SonmarException(error.getState(), error.getMessage() + " (line " + lineNumber + ")", error);
    }

    /** Returns the next line without consuming it, or null at the end of the input. */
    @Nullable
    String peekLine() throws IOException {
        int end = findLineEnd();
        return position == limit ? null : Utf8.decode(buffer, position, end);
    }

    void skipLine() throws IOException {
        consumeLineEnding(findLineEnd());
    }

    /** Reads the next record, and returns false at the end of the input or at COPY's end-of-data marker. */
    boolean readRecord() throws IOException {
        lineNumber = nextLineNumber;
        int end = scanRecord();
        for (; end == NEEDS_INPUT; end = scanRecord()) {
            fillBuffer();
        }
        if (position == limit) {
            return false;
        }
        // In CSV, the marker is a value unless a line ending follows it.
        boolean isEndMarker = (dialect == Dialect.COPY_TEXT || (dialect == Dialect.COPY_CSV && end < limit))
                && end - position == 2
                && buffer[position] == '\\'
                && buffer[position + 1] == '.';
        nextLineNumber += quotedLineCount;
        consumeLineEnding(end);
        if (isEndMarker) {
            checkNoMoreData();
            return false;
        }
        for (int field = 0; field < fieldCount; field++) {
            nullFields[field] = ends[field] - starts[field] == nullText.length
                    && Arrays.equals(buffer, starts[field], ends[field], nullText, 0, nullText.length);
            if (encodedFields[field] && !nullFields[field]) {
                ends[field] = dialect == Dialect.COPY_TEXT
                        ? FieldDecoder.removeBackslashes(buffer, starts[field], ends[field])
                        : FieldDecoder.removeQuotes(buffer, starts[field], ends[field], quote, escape);
            }
        }
        return true;
    }

    /** Finds the fields of the record at {@code position} without changing the buffer, and returns the record's end. */
    private int scanRecord() {
        byte[] data = buffer;
        int dataEnd = limit;
        fieldCount = 0;
        quotedLineCount = 0;
        int fieldStart = position;
        boolean encoded = false;
        for (int index = position; ; ) {
            while (index < dataEnd && !specialBytes[data[index] & 0xFF]) {
                index++;
            }
            // One byte of lookahead tells CR from CRLF.
            if (index >= dataEnd - 1 && !inputEnded) {
                return NEEDS_INPUT;
            }
            if (index == dataEnd || data[index] != quote) {
                addField(fieldStart, index, encoded);
                if (index == dataEnd || data[index] != delimiter) {
                    return index;
                }
                index += skipsSpaceAfterDelimiter && index + 1 < dataEnd && data[index + 1] == ' ' ? 2 : 1;
                fieldStart = index;
                encoded = false;
            } else if (dialect == Dialect.SPREADSHEET_CSV && index != fieldStart) {
                index++;
            } else {
                encoded = true;
                index = dialect == Dialect.COPY_TEXT ? Math.min(index + 2, dataEnd) : skipQuotedSection(index + 1);
                if (index == NEEDS_INPUT) {
                    return NEEDS_INPUT;
                }
            }
        }
    }

    /** Returns the index after the quote that closes the section whose text begins at {@code start}. */
    private int skipQuotedSection(int start) {
        for (int index = start; index < limit; index++) {
            byte current = buffer[index];
            boolean hasNext = index + 1 < limit;
            if (current == escape && hasNext && (buffer[index + 1] == quote || buffer[index + 1] == escape)) {
                index++;
            } else if (current == quote) {
                if (dialect == Dialect.SPREADSHEET_CSV && hasNext && !specialBytes[buffer[index + 1] & 0xFF]) {
                    throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                            "field %d has text after its closing quote; a quote inside a quoted field must be doubled",
                            fieldCount + 1);
                }
                return index + 1;
            } else if (current == '\n') {
                quotedLineCount++;
            }
        }
        if (inputEnded) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                    "unterminated CSV quoted field in field %d", fieldCount + 1);
        }
        return NEEDS_INPUT;
    }

    private void addField(int start, int end, boolean encoded) {
        if (fieldCount == starts.length) {
            if (fieldCount == MAX_FIELD_COUNT) {
                throw SqlState.TOO_MANY_COLUMNS.toException("the record has more than %d fields", MAX_FIELD_COUNT);
            }
            starts = Arrays.copyOf(starts, 2 * fieldCount);
            ends = Arrays.copyOf(ends, 2 * fieldCount);
            encodedFields = Arrays.copyOf(encodedFields, 2 * fieldCount);
            nullFields = Arrays.copyOf(nullFields, 2 * fieldCount);
        }
        starts[fieldCount] = start;
        ends[fieldCount] = end;
        encodedFields[fieldCount++] = encoded;
    }

    private int findLineEnd() throws IOException {
        while (true) {
            int index = position;
            while (index < limit && buffer[index] != '\n' && buffer[index] != '\r') {
                index++;
            }
            if (index < limit - 1 || inputEnded) {
                return index;
            }
            fillBuffer();
        }
    }

    private void consumeLineEnding(int end) {
        nextLineNumber++;
        position = end;
        if (end == limit) {
            return;
        }
        LineEnding ending = LineEnding.LF;
        if (buffer[end] == '\r') {
            ending = end + 1 < limit && buffer[end + 1] == '\n' ? LineEnding.CRLF : LineEnding.CR;
        }
        position += ending == LineEnding.CRLF ? 2 : 1;
        if (firstLineEnding == null) {
            firstLineEnding = ending;
        } else if (ending != firstLineEnding && dialect != Dialect.SPREADSHEET_CSV) {
            throw SqlState.BAD_COPY_FILE_FORMAT.toException(
                    "found %s, but the first line ends with %s; a line break in data must be %s",
                    ending, firstLineEnding, dialect == Dialect.COPY_CSV ? "quoted" : "escaped");
        }
    }

    private void checkNoMoreData() throws IOException {
        for (String line = peekLine(); line != null; line = peekLine()) {
            if (!line.isBlank()) {
                throw SqlState.BAD_COPY_FILE_FORMAT.toException("data follows the end-of-copy marker \\.");
            }
            skipLine();
        }
    }

    /** Moves the unread bytes to the start of the buffer, which grows if they fill it, and reads until it is full. */
    private void fillBuffer() throws IOException {
        int unreadLength = limit - position;
        if (unreadLength >= InputRows.MAX_ROW_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "the record is longer than %d bytes, or has an unterminated quote", InputRows.MAX_ROW_BYTES);
        }
        byte[] target = unreadLength == buffer.length ? new byte[2 * buffer.length] : buffer;
        System.arraycopy(buffer, position, target, 0, unreadLength);
        buffer = target;
        position = 0;
        limit = unreadLength + input.readNBytes(buffer, unreadLength, buffer.length - unreadLength);
        inputEnded = limit < buffer.length;
    }
}
