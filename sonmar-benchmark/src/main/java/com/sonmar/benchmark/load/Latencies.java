package com.sonmar.benchmark.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A latency distribution in which a failure counts as infinite. Thread-safe. */
public final class Latencies {
    /** The latency of an error or a timeout. */
    public static final long FAILURE = Long.MAX_VALUE;

    private static final int SIGNIFICANT_DIGITS = 3;

    private final Histogram successes;
    private long failureCount;

    public Latencies() {
        this(SIGNIFICANT_DIGITS);
    }

    Latencies(int significantDigits) {
        successes = new Histogram(significantDigits);
    }

    public static String formatMillis(double millis) {
        if (Double.isNaN(millis)) {
            return "-";
        }
        return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, "%.1f", millis);
    }

    public synchronized void recordLatency(long micros) {
        if (micros == FAILURE) {
            recordFailure();
        } else {
            successes.recordValue(Math.max(0, micros));
        }
    }

    public synchronized void recordFailure() {
        failureCount++;
    }

    /** Returns the distribution as text for {@link #addEncoded}. */
    public synchronized String encodeText() {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + successes.getNeededByteBufferCapacity())
                .putLong(failureCount);
        int length = Long.BYTES + successes.encodeIntoByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    public synchronized void addEncoded(String text) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(text));
        failureCount += buffer.getLong();
        successes.add(Histogram.decodeFromByteBuffer(buffer, 0));
    }

    public synchronized long getCount() {
        return successes.getTotalCount() + failureCount;
    }

    public synchronized long getSuccessCount() {
        return successes.getTotalCount();
    }

    public synchronized long getFailureCount() {
        return failureCount;
    }

    /** Returns the latency in milliseconds at {@code percentile}, from 0 to 100, or NaN if nothing was recorded. */
    public synchronized double getMillis(double percentile) {
        if (getCount() == 0) {
            return Double.NaN;
        }
        double rank = Math.ceil(Math.nextDown(percentile * getCount() / 100));
        return rank > successes.getTotalCount()
                ? Double.POSITIVE_INFINITY
                : successes.getValueAtPercentile(100 * (rank - 0.5) / successes.getTotalCount()) / 1000.0;
    }
}
