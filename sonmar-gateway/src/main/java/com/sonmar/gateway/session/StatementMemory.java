package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.type.Value;
import com.sonmar.execution.memory.Cancellation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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

    private static final int MAX_UNRESERVED_ELEMENT_COUNT = 4096;
    private static final int BYTES_PER_ELEMENT = 512;

    private static final int CATALOG_STEP_BYTES = 256 << 10;

    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.STATEMENTS);

    private final BooleanSupplier mayOvercommit;
    private final Predicate<String> readCheck;
    private @Nullable MemoryReservation reservation;
    private String reservedSql = "";
    private long catalogBytes;
    private long reservedCatalogBytes;

    StatementMemory(BooleanSupplier mayOvercommit, Predicate<String> readCheck) {
        this.readCheck = readCheck;
        this.mayOvercommit = mayOvercommit;
    }

    static boolean isLarge(String sql) {
        return sql.length() > MAX_UNRESERVED_LENGTH;
    }

    /** Returns the heap of the text and the plan that an open cursor retains, which is that of a suspended statement. */
    static long estimateRetainedBytes(String sql) {
        return isLarge(sql) ? estimateBytes(sql) / 2 : sql.length();
    }

    private static long estimateBytes(String sql) {
        long symbolCount = sql.chars()
                .filter(character -> !Character.isLetterOrDigit(character) && !Character.isWhitespace(character))
                .count();
        return (long) BYTES_PER_CHARACTER * sql.length() + BYTES_PER_SYMBOL * symbolCount;
    }

    /** Waits until {@code sql} may be parsed, planned and executed. */
    void reserveForText(String sql) {
        if (isLarge(sql) && !sql.equals(reservedSql)) {
            replaceReservation(sql, 0);
        }
    }

    /** Waits until {@code sql} may be executed with the arrays among {@code parameters}, which a plan expands like IN lists. */
    void reserveForParameters(String sql, List<Value> parameters) {
        long elementCount = 0;
        for (Value parameter : parameters) {
            elementCount += parameter.object() instanceof List<?> elements ? elements.size() : 0;
        }
        if (elementCount > MAX_UNRESERVED_ELEMENT_COUNT) {
            replaceReservation(sql, BYTES_PER_ELEMENT * elementCount);
        }
    }

    private void replaceReservation(String sql, long parameterBytes) {
        releaseMemory();
        reservation = ACCOUNT.reserveBytes(
                estimateBytes(sql) + parameterBytes, mayOvercommit.getAsBoolean(), () -> readCheck.test(sql));
        reservedSql = sql;
    }

    /** Counts the rows and maps of the catalog that a plan holds as constants. Their size is unknown beforehand, so it does not wait. */
    void reserveCatalogBytes(long byteCount) {
        catalogBytes += byteCount;
        long missingBytes = catalogBytes - reservedCatalogBytes;
        if (missingBytes >= CATALOG_STEP_BYTES) {
            Cancellation.checkInterrupted();
            if (!ACCOUNT.tryAddBytes(missingBytes)) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "the statement needs at least %d bytes for the catalog's rows, but large statements already hold %d of their %d bytes of this node's heap",
                        catalogBytes, ACCOUNT.getUsedBytes(), ACCOUNT.getLimitBytes());
            }
            reservedCatalogBytes = catalogBytes;
        }
    }

    void releaseCatalogBytes() {
        ACCOUNT.addBytes(-reservedCatalogBytes);
        reservedCatalogBytes = 0;
        catalogBytes = 0;
    }

    boolean trySuspend() {
        releaseCatalogBytes();
        return reservation == null || reservation.trySuspend();
    }

    void releaseMemory() {
        releaseCatalogBytes();
        if (reservation != null) {
            reservation.close();
            reservation = null;
            reservedSql = "";
        }
    }
}
