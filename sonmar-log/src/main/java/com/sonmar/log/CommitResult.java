package com.sonmar.log;

import java.util.List;
import java.util.Map;

/** The outcome of a commit, which takes effect whole or not at all. Known keys are detected before any reason for refusal. */
public sealed interface CommitResult {
    /**
     * Every later cut includes the commit.
     *
     * @param positions a cut that includes it
     */
    record Committed(List<Long> positions) implements CommitResult {}

    /**
     * The request wrote nothing, because an earlier commit has some of its idempotency keys. Every later cut includes those commits.
     *
     * @param outcomesByKey the recorded outcome of each known key
     */
    record Duplicate(Map<String, byte[]> outcomesByKey) implements CommitResult {}

    /** The request wrote nothing, and none of its attempts can do so later. After a conflict, a fresh cut includes its cause. */
    record Refused(RefusalReason reason, String message) implements CommitResult {}

    /** The timeout elapsed after an attempt that may have committed, or may still commit. */
    record Unknown(String message) implements CommitResult {}
}
