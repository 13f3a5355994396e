package com.sonmar.functions.scalar;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.Utf8;
import java.util.stream.IntStream;

/** A compiled LIKE pattern that matches UTF-8 bytes without recursion or allocation. */
final class LikePattern {
    private static final int ANY_CHARACTER = 256;
    private static final int ANY_SEQUENCE = 257;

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
                retryToken = token;
                retryIndex = index;
            } else if (expected == ANY_CHARACTER) {
                index = Utf8.skipCharacters(data, index, end, 1);
            } else if (expected == foldCase(data[index])) {
                index++;
            } else if (retryToken < 0) {
                return false;
            } else {
                retryIndex = Utf8.skipCharacters(data, retryIndex, end, 1);
                index = retryIndex;
                token = retryToken;
            }
        }
        while (token < tokens.length && tokens[token] == ANY_SEQUENCE) {
            token++;
        }
        return token == tokens.length;
    }

    private int foldCase(byte value) {
        return ignoresCase && value >= 'A' && value <= 'Z' ? value - 'A' + 'a' : value;
    }
}
