package com.sonmar.log;

/** The outcome of an append. A duplicate is detected before any reason for refusal is tested. */
public sealed interface AppendResult {
    /** The entry is fsynced on two replicas. A duplicate gets the position and row count of the original. */
    record Committed(long position, long rowCount) implements AppendResult {}

    /** This call did not write the entry, and none of its attempts can write it later. */
    record Refused(RefusalReason reason, String message) implements AppendResult {}

    /** The timeout elapsed after an attempt that may have been written, or may still be. */
    record Unknown(String message) implements AppendResult {}
}
