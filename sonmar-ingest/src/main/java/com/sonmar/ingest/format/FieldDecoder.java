package com.sonmar.ingest.format;

import com.sonmar.common.error.SqlState;

/** Decodes the field {@code data[start, end)} within its own range, and returns its new end. */
final class FieldDecoder {
    private static final String ESCAPE_LETTERS = "bfnrtv";
    private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

    private FieldDecoder() {}

    static int removeQuotes(byte[] data, int start, int end, byte quote, byte escape) {
        int outputEnd = start;
        boolean quoted = false;
        for (int index = start; index < end; index++) {
            byte current = data[index];
            if (quoted
                    && current == escape
                    && index + 1 < end
                    && (data[index + 1] == quote || data[index + 1] == escape)) {
                data[outputEnd++] = data[++index];
            } else if (current == quote) {
                quoted = !quoted;
            } else {
                data[outputEnd++] = current;
            }
        }
        return outputEnd;
    }

    /** Replaces the backslash sequences of COPY's text format. */
    static int removeBackslashes(byte[] data, int start, int end) {
        int outputEnd = start;
        int index = start;
        while (index < end) {
            byte current = data[index++];
            if (current != '\\') {
                data[outputEnd++] = current;
                continue;
            }
            if (index == end) {
                break;
            }
            boolean hexadecimal = data[index] == 'x' && index + 1 < end && getDigit(data[index + 1], 16) >= 0;
            if (hexadecimal || getDigit(data[index], 8) >= 0) {
                int radix = hexadecimal ? 16 : 8;
                int sequenceEnd = Math.min(end, index + 3);
                int value = 0;
                for (index += hexadecimal ? 1 : 0; index < sequenceEnd && getDigit(data[index], radix) >= 0; index++) {
                    value = value * radix + getDigit(data[index], radix);
                }
                data[outputEnd++] = (byte) value;
            } else if (data[index] == '.') {
                throw SqlState.BAD_COPY_FILE_FORMAT.toException("end-of-copy marker \\. is not alone on its line");
            } else {
                int letterIndex = ESCAPE_LETTERS.indexOf(data[index]);
                data[outputEnd++] = letterIndex < 0 ? data[index] : (byte) ESCAPED_CHARACTERS.charAt(letterIndex);
                index++;
            }
        }
        return outputEnd;
    }

    private static int getDigit(byte character, int radix) {
        return Character.digit(character & 0xFF, radix);
    }
}
