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
 * @param statement null without an idempotency key, and for rows that do not come from SQL
 */
public record WriteOptions(
        String timeZone,
        @Nullable String idempotencyKey,
        @Nullable String userName,
        @Nullable Statement statement) {
    /**
     * The SQL statement of a write with an idempotency key.
     *
     * @param digest the SHA-256 of what the client sent, which identifies a retry even if its plan differs
     * @param version2Text the text whose digest identifies the statement in registrations of format versions 1 and 2
     * @param followsTruncate whether the statement's transaction truncates its table first
     */
    public record Statement(HashCode digest, Supplier<String> version2Text, boolean followsTruncate) {}

    public WriteOptions(String timeZone, @Nullable String idempotencyKey, @Nullable String userName) {
        this(timeZone, idempotencyKey, userName, null);
    }

    public WriteOptions(String timeZone, @Nullable String idempotencyKey) {
        this(timeZone, idempotencyKey, null);
    }
}
