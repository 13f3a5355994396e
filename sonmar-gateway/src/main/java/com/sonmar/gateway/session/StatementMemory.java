package com.sonmar.gateway.session;

import com.sonmar.common.memory.HeapLimiter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One session's part of the heap for the tokens, syntax trees and plans of large SQL texts, which take many times the
 * size of the text. A session holds it for one text at a time, and never while it waits for its client's next message.
 */
final class StatementMemory {
    private static final int MAX_UNRESERVED_LENGTH = 16 << 10;
    private static final int BYTES_PER_CHARACTER = 8;

    /** For a punctuation mark or an operator, and the literal or name beside it. */
    private static final int BYTES_PER_SYMBOL = 256;

    private static final HeapLimiter LIMITER = new HeapLimiter("large statements", 0.25, Duration.ofMinutes(2));

    private HeapLimiter.@Nullable Reservation reservation;
    private String reservedSql = "";

    static boolean isLarge(String sql) {
        return sql.length() > MAX_UNRESERVED_LENGTH;
    }

    /** Waits until {@code sql} may be parsed, planned and executed. */
    void reserveForText(String sql) {
        if (isLarge(sql) && !sql.equals(reservedSql)) {
            releaseMemory();
            long symbolCount = sql.chars()
                    .filter(character -> !Character.isLetterOrDigit(character) && !Character.isWhitespace(character))
                    .count();
            reservation =
                    LIMITER.reserveBytes((long) BYTES_PER_CHARACTER * sql.length() + BYTES_PER_SYMBOL * symbolCount);
            reservedSql = sql;
        }
    }

    void releaseMemory() {
        if (reservation != null) {
            reservation.close();
            reservation = null;
            reservedSql = "";
        }
    }
}
