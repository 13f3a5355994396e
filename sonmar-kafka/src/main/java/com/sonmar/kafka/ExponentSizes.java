package com.sonmar.kafka;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Estimates, before records are decoded, the digits that their exponents stand for, as in {@code 1e131000}. */
final class ExponentSizes {
    /** Decoding stops at about this size, and continues with fewer records. */
    private static final long MAX_EXPANDED_BYTES = 16 << 20;
    /** A longer exponent is out of range. */
    private static final int MAX_EXPONENT_LENGTH = 6;

    private ExponentSizes() {}

    static long estimateBytes(TableDefinition table, List<ConsumerRecord<byte[], byte[]>> records) {
        if (table.columns().stream().noneMatch(ExponentSizes::expandsExponents)) {
            return 0;
        }
        long digitCount = records.stream()
                .map(ConsumerRecord::value)
                .filter(Objects::nonNull)
                .mapToLong(ExponentSizes::sumExponents)
                .sum();
        return Math.min(digitCount, MAX_EXPANDED_BYTES);
    }

    /** Skips what only looks like a number, such as a part of a UUID or a digest. */
    static long sumExponents(byte[] text) {
        long sum = 0;
        for (int index = 1; index < text.length - 1; index++) {
            if ((text[index] == 'e' || text[index] == 'E') && followsMantissa(text, index)) {
                sum += readExponent(text, text[index + 1] == '+' || text[index + 1] == '-' ? index + 2 : index + 1);
            }
        }
        return sum;
    }

    private static boolean expandsExponents(Column column) {
        DataType type = Objects.requireNonNullElse(column.type().elementType(), column.type());
        return type.equals(DataType.NUMERIC) || type.kind() == TypeKind.JSONB;
    }

    private static boolean followsMantissa(byte[] text, int end) {
        int start = end;
        while (start > 0 && (Character.isDigit(text[start - 1]) || text[start - 1] == '.')) {
            start--;
        }
        return start < end && (start == 0 || !Character.isLetter(text[start - 1]));
    }

    /** Returns 0 unless a number's exponent begins at {@code start}. */
    private static int readExponent(byte[] text, int start) {
        int exponent = 0;
        int end = start;
        for (; end < text.length && end - start < MAX_EXPONENT_LENGTH && Character.isDigit(text[end]); end++) {
            exponent = 10 * exponent + text[end] - '0';
        }
        return end < text.length && (Character.isLetterOrDigit(text[end]) || text[end] == '-') ? 0 : exponent;
    }
}
