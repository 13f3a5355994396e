package com.sonmar.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The session's settings for one write.
 *
 * @param timeZone as {@code SHOW TimeZone} prints it; it applies to expressions and to timestamps without an offset
 * @param idempotencyKey scoped to the table; its reuse for another write is SQLSTATE 22023
 */
public record WriteOptions(String timeZone, @Nullable String idempotencyKey) {}
