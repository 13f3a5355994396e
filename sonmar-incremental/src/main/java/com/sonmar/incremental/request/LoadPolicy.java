package com.sonmar.incremental.request;

/**
 * What a shard owner does about the rows that a delta lacks.
 *
 * @param waitsForRows otherwise it starts their loads, and answers {@link CacheOutcome#COLD}
 * @param isRepeated otherwise it displaces no rows, and adds no columns or times to those that repeated queries read
 * @param allowsLongScans otherwise it also answers {@link CacheOutcome#COLD} in place of a scan of more than a few milliseconds
 */
public record LoadPolicy(boolean waitsForRows, boolean isRepeated, boolean allowsLongScans) {
    public static final LoadPolicy WAITING = new LoadPolicy(true, true);
    public static final LoadPolicy NON_WAITING = new LoadPolicy(false, true);
    public static final LoadPolicy SHORT_SCAN = new LoadPolicy(false, true, false);

    public LoadPolicy(boolean waitsForRows, boolean isRepeated) {
        this(waitsForRows, isRepeated, true);
    }
}
