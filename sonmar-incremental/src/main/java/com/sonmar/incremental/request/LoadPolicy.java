package com.sonmar.incremental.request;

/**
 * What a shard owner does about the rows that a delta lacks.
 *
 * @param waitsForRows otherwise it starts their loads, and answers {@link CacheOutcome#COLD}
 * @param isRepeated otherwise it displaces no rows, and adds no columns or times to those that repeated queries read
 */
public record LoadPolicy(boolean waitsForRows, boolean isRepeated) {
    public static final LoadPolicy WAITING = new LoadPolicy(true, true);
    public static final LoadPolicy NON_WAITING = new LoadPolicy(false, true);
}
