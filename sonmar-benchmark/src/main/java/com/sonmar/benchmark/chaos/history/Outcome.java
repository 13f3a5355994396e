package com.sonmar.benchmark.chaos.history;

/** What a client knows about a write after all its attempts. */
public enum Outcome {
    ACKNOWLEDGED,
    /** Every attempt was refused, so nothing was written. */
    REFUSED,
    /** The whole write may take effect, at any time after its start. */
    UNKNOWN
}
