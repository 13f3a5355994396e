package com.sonmar.benchmark.chaos.history;

import org.jspecify.annotations.Nullable;

/**
 * One scheduled operation, timed from its intended start.
 *
 * @param error null if it succeeded
 */
public record Operation(
        Type type, Interval interval, @Nullable String error) {
    /** The streams of the workload, each with its share of the rate. */
    public enum Type {
        EVENT_WRITE(0.25),
        ORDER_WRITE(0.2),
        COUNTER_WRITE(0.1),
        EVENT_READ(0.17),
        CACHE_PROBE(0.01),
        COMPOUND_READ(0.017),
        ORDER_READ(0.08),
        COUNTER_READ(0.06),
        RERUN(0.097),
        MAINTENANCE(0.01),
        CATALOG(0.003),
        SCHEMA_CHANGE(0.003),
        TRANSFER(0.05),
        TOTALS_READ(0.02),
        ERASURE(0.004),
        ERASURE_READ(0.02),
        VERSIONED_KEY(0.01);

        private final double share;

        Type(double share) {
            this.share = share;
        }

        public double getShare() {
            return share;
        }

        public boolean isWrite() {
            return this == EVENT_WRITE || this == ORDER_WRITE || this == COUNTER_WRITE;
        }

        public boolean isFreshRead() {
            return this == EVENT_READ || this == ORDER_READ || this == COUNTER_READ;
        }
    }

    public boolean isSuccessful() {
        return error == null;
    }
}
