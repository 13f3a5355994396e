package com.sonmar.functions.format;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/** Checks and measures text in the range {@code data[start, end)}. */
public final class Utf8 {
    private Utf8() {}

    /** Throws SQLSTATE 22021 unless the range is valid UTF-8 without NUL characters. */
    public static void validate(byte[] data, int start, int end) {
        boolean isAscii = true;
        for (int i = start; i < end; i++) {
            if (data[i] <= 0) {
                if (data[i] == 0) {
                    throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.toException(
                            "invalid byte sequence for encoding \"UTF8\": 0x00");
                }
                isAscii = false;
            }
        }
        if (!isAscii && !com.google.common.base.Utf8.isWellFormed(data, start, end - start)) {
            ByteBuffer input = ByteBuffer.wrap(data, start, end - start);
            StandardCharsets.UTF_8.newDecoder().decode(input, CharBuffer.allocate(end - start), true);
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.toException(
                    "invalid byte sequence for encoding \"UTF8\": 0x%02x", data[input.position()]);
        }
    }

    public static String decode(byte[] data, int start, int end) {
        return new String(data, start, end - start, StandardCharsets.UTF_8);
    }

    public static int countCharacters(byte[] data, int start, int end) {
        int count = 0;
        for (int i = start; i < end; i++) {
            count += isContinuation(data[i]) ? 0 : 1;
        }
        return count;
    }

    /** Returns the index after the first {@code count} characters, at most {@code end}. */
    public static int skipCharacters(byte[] data, int start, int end, long count) {
        int index = start;
        for (long skipped = 0; skipped < count && index < end; skipped++) {
            do {
                index++;
            } while (index < end && isContinuation(data[index]));
        }
        return index;
    }

    /** Returns the end of the text when it is assigned to {@code type}, which may cut off only trailing spaces. */
    public static int fitLength(DataType type, byte[] data, int start, int end) {
        if (type.precision() == 0 || end - start <= type.precision()) {
            return end;
        }
        int fittedEnd = skipCharacters(data, start, end, type.precision());
        for (int i = fittedEnd; i < end; i++) {
            if (data[i] != ' ') {
                throw SqlState.STRING_DATA_RIGHT_TRUNCATION.toException("value too long for type %s", type);
            }
        }
        return fittedEnd;
    }

    private static boolean isContinuation(byte value) {
        return (value & 0xC0) == 0x80;
    }
}
