package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.RequestRegistration;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the first attempt of an idempotency key fixes for all later ones.
 *
 * @param digests of the parts or the plan, and then of the request as the client sent it, if that is known
 */
record KeyRegistration(List<HashCode> digests, Attempt attempt) {
    static final int FORMAT_VERSION = 5;
    private static final int DIGEST_BYTES = 32;

    /**
     * @param attemptId a random UUID, which is also the nonce of {@code random()} from format version 3 on
     * @param cut null for rows that do not depend on one
     * @param minPositions one for each shard that has a part, in shard order; null with a cut, and in format version 1
     * @param layout null before format version 3
     * @param followsTruncate whether the write's session or transaction truncates its table first
     * @param precedingDigest of the statements that the key {@linkplain KeyCoverage covers} and that precede its write, or null
     * @param deleteDigest see {@link WriteOptions.Statement#deleteDigest}
     * @param catalogVersion see {@link WriteOptions#catalogVersion}; null before format version 4
     * @param tableId the table whose shards {@code layout} refers to; null before format version 5
     */
    record Attempt(
            int formatVersion,
            String attemptId,
            @Nullable Cut cut,
            @Nullable List<Long> minPositions,
            @Nullable PartLayout layout,
            boolean followsTruncate,
            @Nullable String precedingDigest,
            @Nullable String deleteDigest,
            @Nullable Long catalogVersion,
            @Nullable Long tableId) {}

    static KeyRegistration decode(RequestRegistration stored, String clientKey) {
        Attempt attempt = MessageCodec.decode(stored.context(), Attempt.class);
        if (attempt.formatVersion() > FORMAT_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "idempotency key \"%s\" was registered in format version %d", clientKey, attempt.formatVersion());
        }
        List<HashCode> digests = new ArrayList<>();
        for (int start = 0; start < stored.digest().length; start += DIGEST_BYTES) {
            digests.add(HashCode.fromBytes(Arrays.copyOfRange(stored.digest(), start, start + DIGEST_BYTES)));
        }
        return new KeyRegistration(digests, attempt);
    }

    RequestRegistration encode() {
        return new RequestRegistration(
                Bytes.concat(digests.stream().map(HashCode::asBytes).toArray(byte[][]::new)),
                MessageCodec.encode(attempt));
    }

    /** Returns a position before the registration, and thus before the part, for each of the parts' {@code shards}. */
    List<Long> getMinPositions(List<Integer> shards) {
        Cut cut = attempt.cut();
        if (cut != null) {
            return shards.stream().map(cut.positions()::get).toList();
        }
        List<Integer> distinctShards = shards.stream().sorted().distinct().toList();
        return shards.stream()
                .map(shard -> attempt.formatVersion() == 1
                        ? 0L
                        : requireNonNull(attempt.minPositions()).get(distinctShards.indexOf(shard)))
                .toList();
    }
}
