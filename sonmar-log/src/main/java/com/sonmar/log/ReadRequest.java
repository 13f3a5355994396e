package com.sonmar.log;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A read of one shard's committed entries.
 *
 * @param tableId if not null, only this table's entries are returned
 * @param maxBytes the read stops once it has covered this many bytes; it covers at least one entry if there is one
 * @param maxWait how long to wait if nothing is committed at {@code fromPosition} yet
 */
public record ReadRequest(
        int shard, long fromPosition, @Nullable Long tableId, int maxBytes, Duration maxWait) {}
