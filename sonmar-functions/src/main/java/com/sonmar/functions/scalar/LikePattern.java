package com.sonmar.functions.scalar;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/** A compiled LIKE pattern that matches UTF-8 bytes without recursion or allocation. */
final class LikePattern {
    private static final int ANY_CHARACTER = 256;
    private static final int ANY_SEQUENCE = 257;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Literal bytes and wildcards. */
    private final int[] tokens;

    private final boolean ignoresCase;

    LikePattern(byte[] pattern, boolean ignoresCase) {
        this.ignoresCase = ignoresCase;
        IntStream.Builder builder = IntStream.builder();
        for (int i = 0; i < pattern.length; i++) {
            if (pattern[i] == '%' || pattern[i] == '_') {
                builder.add(pattern[i] == '%' ? ANY_SEQUENCE : ANY_CHARACTER);
            } else if (pattern[i] == '\\' && ++i == pattern.length) {
                throw SqlState.INVALID_ESCAPE_SEQUENCE.toException("LIKE pattern must not end with escape character");
            } else {
                builder.add(foldCase(pattern[i]));
            }
        }
        tokens = builder.build().toArray();
    }

    boolean matches(byte[] data, int start, int end) {
        int token = 0;
        int index = start;
        int retryToken = -1;
        int retryIndex = start;
        while (index < end) {
            int expected = token < tokens.length ? tokens[token] : Integer.MIN_VALUE;
            token++;
            if (expected == ANY_SEQUENCE) {
                if (token == tokens.length) {
                    return true;
                }
                retryToken = token;
                retryIndex = index;
            } else if (expected == ANY_CHARACTER) {
                index = Utf8.skipCharacters(data, index, end, 1);
            } else if (expected == foldCase(data[index])) {
                index++;
            } else if (retryToken < 0) {
                return false;
            } else {
                retryIndex = findCandidate(data, retryIndex, end, retryToken);
                index = retryIndex;
                token = retryToken;
            }
        }
        while (token < tokens.length && tokens[token] == ANY_SEQUENCE) {
            token++;
        }
        return token == tokens.length;
    }

    /** Returns the first character after the one at {@code previous} at which the tokens from {@code token} may match. */
    private int findCandidate(byte[] data, int previous, int end, int token) {
        if (ignoresCase
                || token + 1 >= tokens.length
                || tokens[token] >= ANY_CHARACTER
                || tokens[token + 1] >= ANY_CHARACTER) {
            return Utf8.skipCharacters(data, previous, end, 1);
        }
        // Compares the first two bytes at eight offsets at once. The first is never a continuation byte.
        long first = (tokens[token] & 0xFF) * LOW_BITS;
        long second = (tokens[token + 1] & 0xFF) * LOW_BITS;
        int index = previous + 1;
        for (; index < end && index + Long.BYTES < data.length; index += Long.BYTES) {
            long differences = (long) WORDS.get(data, index) ^ first | (long) WORDS.get(data, index + 1) ^ second;
            long zeroBytes = (differences - LOW_BITS) & ~differences & LOW_BITS << 7;
            if (zeroBytes != 0) {
                return Math.min(end, index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE);
            }
        }
        while (index < end && data[index] != tokens[token]) {
            index++;
        }
        return Math.min(end, index);
    }

    private int foldCase(byte value) {
        return ignoresCase && value >= 'A' && value <= 'Z' ? value - 'A' + 'a' : value;
    }
}
