package com.sonmar.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The session's settings for one write.
 *
 * @param timeZone as {@code SHOW TimeZone} prints it; it applies to expressions and to timestamps without an offset
 * @param idempotencyKey scoped to the table; its reuse for another write is SQLSTATE 22023
 * @param userName whose limits apply to the statement's scans; null if none do
 * @param requestText what the client sent, which identifies a retry even if its plan differs; null for rows
 */
public record WriteOptions(
        String timeZone,
        @Nullable String idempotencyKey,
        @Nullable String userName,
        @Nullable String requestText) {
    public WriteOptions(String timeZone, @Nullable String idempotencyKey, @Nullable String userName) {
        this(timeZone, idempotencyKey, userName, null);
    }

    public WriteOptions(String timeZone, @Nullable String idempotencyKey) {
        this(timeZone, idempotencyKey, null);
    }
}
