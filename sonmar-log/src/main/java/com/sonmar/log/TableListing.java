package com.sonmar.log;

import java.util.Map;

/**
 * The tables that have committed entries in one shard, from a requested position up to {@code nextPosition}.
 *
 * @param endsByTableHash by {@link Long#hashCode(long)} of a table's ID, the position after its last entry
 */
public record TableListing(Map<Integer, Long> endsByTableHash, long nextPosition) {}
