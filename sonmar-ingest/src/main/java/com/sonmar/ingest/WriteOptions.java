package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session's settings for one write.
 *
 * @param timeZone as {@code SHOW TimeZone} prints it; it applies to expressions and to timestamps without an offset
 * @param idempotencyKey scoped to the table; its reuse for another write is SQLSTATE 22023
 * @param userName whose limits apply to the statement's scans; null if none do
 * @param statement null for rows that do not come from SQL, and for an INSERT or COPY without an idempotency key
 * @param catalogVersion the version that gave the write's names their meaning; null if uncommitted DDL has contributed to it
 */
public record WriteOptions(
        String timeZone,
        @Nullable String idempotencyKey,
        @Nullable String userName,
        @Nullable Statement statement,
        @Nullable Long catalogVersion) {
    /**
     * The SQL statement of a write that a retry must recognize.
     *
     * @param digest the SHA-256 of what the client sent, which identifies a retry even if its plan differs
     * @param version2Text the text whose digest identifies the statement in registrations of format versions 1 and 2
     * @param truncation whether the session has truncated the table before the statement
     * @param deleteDigest the digest of the session's last DELETE from the table since its last load with a key, or null
     * @param hasEarlierLayout whether it is a retry that was planned for columns that its target no longer has
     */
    public record Statement(
            HashCode digest,
            Supplier<String> version2Text,
            Truncation truncation,
            @Nullable HashCode deleteDigest,
            boolean hasEarlierLayout) {}

    public enum Truncation {
        NONE,
        /** The table's last TRUNCATE is one that the session has committed. */
        COMMITTED,
        /** The statement's transaction truncates the table first. */
        PENDING
    }

    public WriteOptions(String timeZone, @Nullable String idempotencyKey, @Nullable String userName) {
        this(timeZone, idempotencyKey, userName, null, null);
    }

    public WriteOptions(String timeZone, @Nullable String idempotencyKey) {
        this(timeZone, idempotencyKey, null);
    }
}
