package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows with an idempotency key that do not depend on a cut: a load, or an INSERT of constants. */
final class RepeatableRows implements RepeatableSource {
    private final TableDefinition table;
    private final long routingSeed;
    private final List<Part> parts;
    private final long routingHash;
    private final @Nullable HashCode requestDigest;

    /** The digest of {@code parts}; null after they are regrouped. */
    private @Nullable HashCode partDigest;

    /** {@code requestDigest} covers what the client sent, and identifies a retry whose parts differ after ALTER TABLE. */
    RepeatableRows(TableDefinition table, long routingSeed, PartBuilder builder, @Nullable HashCode requestDigest) {
        this.table = table;
        this.routingSeed = routingSeed;
        this.parts = builder.finish();
        this.routingHash = builder.getRoutingHash();
        this.requestDigest = requestDigest;
        parts.replaceAll(part -> part instanceof Part.Unencoded small ? small.encode() : part);
    }

    /** The digest covers the split too, so a match implies equal parts. */
    static HashCode digestParts(List<Part> parts) {
        Hasher digest = Hashing.sha256().newHasher();
        for (Part part : parts) {
            byte[] payload = part.getPayload();
            digest.putInt(part.shard()).putInt(payload.length).putBytes(payload);
        }
        return digest.hash();
    }

    @Override
    public Evaluation evaluateFirstAttempt() {
        return new Evaluation(parts, routingHash, null, null);
    }

    @Override
    public List<HashCode> getDigests() {
        if (partDigest == null) {
            partDigest = digestParts(parts);
        }
        return requestDigest == null ? List.of(partDigest) : List.of(partDigest, requestDigest);
    }

    @Override
    public boolean isRetryOf(KeyRegistration earlier) {
        return !Collections.disjoint(earlier.digests(), getDigests());
    }

    @Override
    public Evaluation evaluateRetry(KeyRegistration earlier) {
        if (!earlier.digests().contains(getDigests().getFirst())) {
            PartLayout layout = earlier.attempt().layout();
            if (layout == null || layout.routingHash() != routingHash) {
                throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                        "the first attempt did not complete, and its rows now have other values in the bucket key of table \"%s\"",
                        table.name());
            }
            layout.regroupParts(parts, table, routingSeed);
            partDigest = null;
        }
        return evaluateFirstAttempt();
    }
}
