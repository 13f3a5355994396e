package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the parts of a write with an idempotency key, for its first attempt or to complete an earlier one. */
interface RepeatableSource {
    /**
     * @param cut null for rows that do not depend on one
     * @param conditionalWrites creates the write of some of {@code parts}; null if their appends have no condition
     */
    record Evaluation(
            List<Part> parts,
            long routingHash,
            @Nullable Cut cut,
            @Nullable Function<List<Part>, BufferedWrite> conditionalWrites) {}

    Evaluation evaluateFirstAttempt();

    /** Pins the first attempt's cut, if it has one, so that a retry can read it for {@code cut.retention} from the commit's end. */
    default void retainCut() {}

    /** Returns the digests to register with the first attempt. */
    List<HashCode> getDigests();

    boolean isRetryOf(KeyRegistration earlier);

    /** Returns one part for each of those of {@code earlier}. Throws if they can no longer be built. */
    Evaluation evaluateRetry(KeyRegistration earlier);
}
