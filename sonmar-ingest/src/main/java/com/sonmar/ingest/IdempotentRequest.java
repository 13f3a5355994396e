package com.sonmar.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.RequestRegistration;
import com.sonmar.union.Cut;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a write with an idempotency key. The key is registered with a digest, and with the cut if the write
 * depends on one, before any part is appended. Later attempts build the same parts, which the shards deduplicate.
 *
 * <p>The registration also fixes positions that the shards had reached before it, and thus before every part.
 */
final class IdempotentRequest {
    private static final int MAX_KEY_LENGTH = 1024;
    private static final int FORMAT_VERSION = 2;
    private static final long UNKNOWN_ROW_COUNT = -1;

    private final LogClient log;
    private final String clientKey;
    private final String scopedKey;
    private final WriteOutcome outcome;
    private IntToLongFunction minPositionByShard = _ -> 0;

    /**
     * The context of a registration. {@code attemptId} tells the first attempt from a retry.
     *
     * @param minPositions one for each shard that has a part, in shard order; null with a cut, and in format version 1
     */
    record Attempt(
            int formatVersion,
            String attemptId,
            @Nullable Cut cut,
            @Nullable List<Long> minPositions) {}

    IdempotentRequest(LogClient log, TableDefinition table, String clientKey, WriteOutcome outcome) {
        if (clientKey.isEmpty() || clientKey.length() > MAX_KEY_LENGTH) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the idempotency key has %d characters; expected 1 to %d", clientKey.length(), MAX_KEY_LENGTH);
        }
        this.log = log;
        this.clientKey = clientKey;
        this.scopedKey = table.id() + ":" + clientKey;
        this.outcome = outcome;
    }

    long getRoutingSeed() {
        return Hashing.murmur3_128().hashUnencodedChars(scopedKey).asLong();
    }

    IdempotentPart getPartIdentity(int index, int shard) {
        return new IdempotentPart(scopedKey, index).withMinPosition(minPositionByShard.applyAsLong(shard));
    }

    /** Registers rows that do not depend on a cut. The digest covers the split too, so a match implies equal parts. */
    void registerParts(List<Part> parts, List<Long> recentPositions) {
        Hasher digest = Hashing.sha256().newHasher();
        for (Part part : parts) {
            byte[] payload = part.getPayload();
            digest.putInt(part.shard()).putInt(payload.length).putBytes(payload);
        }
        int[] shards = parts.stream().mapToInt(Part::shard).sorted().distinct().toArray();
        RequestRegistration first = register(
                List.of(digest.hash().asBytes()),
                null,
                Arrays.stream(shards).mapToObj(recentPositions::get).toList());
        List<Long> minPositions =
                MessageCodec.decode(first.context(), Attempt.class).minPositions();
        if (minPositions != null) {
            minPositionByShard = shard -> minPositions.get(Arrays.binarySearch(shards, shard));
        }
    }

    /**
     * Registers a statement, and returns the cut of its first attempt. The result is empty if that attempt had another
     * plan, as after ALTER TABLE, so that this one cannot build the same parts.
     */
    Optional<Cut> registerStatement(WriteCommand command, WriteOptions options, Cut freshCut) {
        byte[] planDigest = computeDigest(options.timeZone(), MessageCodec.encode(command));
        String text = options.requestText();
        byte[] textDigest = text == null ? planDigest : computeDigest(options.timeZone(), text.getBytes(UTF_8));
        RequestRegistration first = register(List.of(planDigest, textDigest), freshCut, null);
        if (Bytes.indexOf(first.digest(), planDigest) != 0) {
            return Optional.empty();
        }
        Cut firstCut = requireNonNull(
                MessageCodec.decode(first.context(), Attempt.class).cut());
        minPositionByShard = firstCut.positions()::get;
        return Optional.of(firstCut);
    }

    /** Records the final row count, for retries that arrive after the registered cut has expired. */
    void recordCompletion(long rowCount) {
        exchangeRowCount(rowCount);
    }

    /** Returns the recorded row count. If there is none, none can be recorded later. */
    OptionalLong findCompletion() {
        long rowCount = exchangeRowCount(UNKNOWN_ROW_COUNT);
        return rowCount == UNKNOWN_ROW_COUNT ? OptionalLong.empty() : OptionalLong.of(rowCount);
    }

    private long exchangeRowCount(long rowCount) {
        RequestRegistration proposed = new RequestRegistration(new byte[0], MessageCodec.encode(rowCount));
        return MessageCodec.decode(
                Futures.getResult(log.registerRequest("completed:" + scopedKey, proposed))
                        .context(),
                Long.class);
    }

    private static byte[] computeDigest(String timeZone, byte[] content) {
        return Hashing.sha256()
                .newHasher()
                .putUnencodedChars(timeZone)
                .putBytes(content)
                .hash()
                .asBytes();
    }

    /** Returns the key's first registration, which must have one of {@code digests}. */
    private RequestRegistration register(List<byte[]> digests, @Nullable Cut cut, @Nullable List<Long> minPositions) {
        Attempt attempt = new Attempt(FORMAT_VERSION, UUID.randomUUID().toString(), cut, minPositions);
        RequestRegistration first = Futures.getResult(log.registerRequest(
                scopedKey,
                new RequestRegistration(Bytes.concat(digests.toArray(byte[][]::new)), MessageCodec.encode(attempt))));
        if (digests.stream().allMatch(digest -> Bytes.indexOf(first.digest(), digest) < 0)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "idempotency key \"%s\" was already used for a different write to this table", clientKey);
        }
        Attempt firstAttempt = MessageCodec.decode(first.context(), Attempt.class);
        if (!firstAttempt.equals(attempt)) {
            outcome.markPossiblyWritten();
        }
        if (firstAttempt.formatVersion() > FORMAT_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "idempotency key \"%s\" was registered in format version %d",
                    clientKey, firstAttempt.formatVersion());
        }
        return first;
    }
}
