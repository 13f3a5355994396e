package com.sonmar.execution;

/**
 * Bounds the join inputs that a query holds in memory until it ends. However many joins it has, and however many of them
 * run at once, they leave most of the memory limit to other operators. Thread-safe.
 */
final class BuildQuota {
    /** A larger build side is not sent to workers. Both sides are exchanged or, failing that, brought to the gateway. */
    private static final long MAX_BROADCAST_BYTES = 32L << 20;

    /** The build sides of one fragment share a message of at most 64 MiB. Small ones may use the rest. */
    private static final long MAX_FRAGMENT_BYTES = 48L << 20;

    private static final long SMALL_BUILD_BYTES = 256 << 10;

    private static final double MAX_INPUT_FRACTION = 1.0 / 16;
    private static final double MAX_TOTAL_FRACTION = 0.3;

    private final long maxInputBytes;
    private long remainingBytes;

    BuildQuota(long memoryLimitBytes) {
        maxInputBytes = (long) (MAX_INPUT_FRACTION * memoryLimitBytes);
        remainingBytes = (long) (MAX_TOTAL_FRACTION * memoryLimitBytes);
    }

    /** Returns the size of the largest build side that the fragments of {@code probe} have room for. */
    static long computeFragmentRoom(PipelineRelation probe) {
        long usedBytes = probe.branches().stream()
                .filter(Pipeline::runsOnWorkers)
                .mapToLong(branch -> branch.steps().stream()
                        .mapToLong(step -> step instanceof Pipeline.JoinStep join
                                ? join.build().getSizeInBytes()
                                : 0)
                        .sum())
                .max()
                .orElse(0);
        return Math.clamp(MAX_FRAGMENT_BYTES - usedBytes, SMALL_BUILD_BYTES, MAX_BROADCAST_BYTES);
    }

    /** Returns the size of the largest input that could be broadcast now. */
    synchronized long getMaxBroadcastBytes() {
        return Math.min(MAX_BROADCAST_BYTES, Math.min(maxInputBytes, remainingBytes));
    }

    /** Returns false if an input of {@code sizeInBytes} has to be partitioned instead. */
    synchronized boolean tryReserve(long sizeInBytes) {
        if (sizeInBytes > Math.min(maxInputBytes, remainingBytes)) {
            return false;
        }
        remainingBytes -= sizeInBytes;
        return true;
    }
}
