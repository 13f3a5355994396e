package com.sonmar.ingest.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.append.Part;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.RequestRegistration;
import com.sonmar.union.Cut;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write that a release without a commit shard has registered for an idempotency key, and whose shards have committed its parts
 * one by one. docs/storage-format.md describes the records. They expire an hour after the upgrade.
 */
record LegacyWrite(LogClient log, IdempotencyKey key, String logKey, RequestRegistration registration) {
    private static final int DIGEST_BYTES = 32;

    private record Attempt(
            int formatVersion,
            String attemptId,
            @Nullable Cut cut,
            @Nullable List<Long> minPositions,
            @Nullable Layout layout,
            boolean followsTruncate,
            @Nullable String precedingDigest,
            @Nullable String deleteDigest,
            @Nullable Long catalogVersion,
            @Nullable Long tableId) {}

    private record Layout(List<Integer> shards, List<Integer> rowCounts, long routingHash) {}

    /** Returns the key's registration, unless it has none or its attempt has released it. */
    static @Nullable LegacyWrite findWrite(LogClient log, IdempotencyKey key) {
        if (!log.mayHaveLegacyKeys()) {
            return null;
        }
        String firstLogKey = findText(log, "shortcut:" + key.getScopedKey())
                .filter(target ->
                        Futures.getResult(log.findRegistration(target)).isPresent())
                .orElse(key.getScopedKey());
        return followReleases(log, key, firstLogKey).orElse(null);
    }

    static SonmarException createUnknownOutcomeError(IdempotencyKey key, String state) {
        return SqlState.OBJECT_IN_USE.toException(
                "before the upgrade, an attempt with idempotency key \"%s\" %s; check table \"%s\", and write what is missing with a new key",
                key.clientKey(), state, key.table().name());
    }

    boolean hasConstantRows() {
        return decodeAttempt().cut() == null;
    }

    OptionalLong findCatalogVersion() {
        return decodeAttempt().catalogVersion() instanceof Long version
                ? OptionalLong.of(version)
                : OptionalLong.empty();
    }

    /** Returns the seed with which the registered attempt has built its parts. */
    long getRoutingSeed() {
        return Hashing.murmur3_128().hashUnencodedChars(key.getScopedKey()).asLong();
    }

    /**
     * Returns the row count if the write is complete, and nothing if it has stored no row, so that it can run again. Otherwise it throws.
     *
     * @param parts those of the retry, from {@link #getRoutingSeed}; null if its rows depend on a cut
     */
    OptionalLong findRowCount(@Nullable HashCode requestDigest, @Nullable List<Part> parts) {
        Attempt attempt = decodeAttempt();
        boolean isSameWrite = hasDigest(requestDigest) || (parts != null && hasDigest(digestParts(parts)));
        List<Integer> shards;
        if (attempt.layout() != null) {
            shards = attempt.layout().shards();
        } else if (isSameWrite && parts != null) {
            shards = parts.stream().map(Part::shard).toList();
        } else if (attempt.cut() == null && parts != null) {
            throw key.createReuseError();
        } else {
            throw createUnknownOutcomeError(key, "may have been applied");
        }
        String partKey =
                attempt.followsTruncate() ? "truncate:" + key.table().truncateVersion() + ":" + logKey : logKey;
        List<CompletableFuture<OptionalLong>> lookups = IntStream.range(0, shards.size())
                .mapToObj(index -> log.findPartRowCount(shards.get(index), new IdempotentPart(partKey, index)))
                .toList();
        long[] rowCounts = lookups.stream()
                .flatMapToLong(lookup -> Futures.getResult(lookup).stream())
                .toArray();
        // After another TRUNCATE the parts cannot be found, and a copy's source may have lost the rows since.
        if (rowCounts.length == 0 && !shards.isEmpty() && !(attempt.followsTruncate() && attempt.cut() != null)) {
            return OptionalLong.empty();
        }
        if (!isSameWrite) {
            throw key.createReuseError();
        }
        if (rowCounts.length < shards.size()) {
            throw createUnknownOutcomeError(key, "may have stored only a part of its rows");
        }
        if (!key.isUnique() && !shards.isEmpty()) {
            checkRowsNotRemoved(attempt);
        }
        return OptionalLong.of(Arrays.stream(rowCounts).sum());
    }

    /** Like {@link #findRowCount}, for a statement with a cut. Format versions 1 and 2 list no parts of one, but record its completion. */
    OptionalLong findStatementRowCount(HashCode statementDigest, WriteCommand command, WriteOptions options) {
        Attempt attempt = decodeAttempt();
        if (attempt.layout() == null
                && (hasDigest(digestContent(options, MessageCodec.encode(command)))
                        || (options.syntaxText() instanceof Supplier<String> syntaxText
                                && hasDigest(
                                        digestContent(options, syntaxText.get().getBytes(UTF_8)))))) {
            long rowCount = Futures.getResult(log.findRegistration("completed:" + key.getScopedKey()))
                    .map(completion -> MessageCodec.decode(completion.context(), Long.class))
                    .orElse(-1L);
            if (rowCount >= 0) {
                checkRowsNotRemoved(attempt);
                return OptionalLong.of(rowCount);
            }
        }
        return findRowCount(statementDigest, null);
    }

    private void checkRowsNotRemoved(Attempt attempt) {
        Long version = attempt.cut() instanceof Cut cut ? Long.valueOf(cut.catalogVersion()) : attempt.catalogVersion();
        if (!attempt.followsTruncate() && version != null && key.table().truncateVersion() > version) {
            throw key.createRemovedRowsError("its table was truncated since, or is truncated by this transaction");
        }
        if (key.precedingDelete() != null
                && key.precedingDelete().digest().toString().equals(attempt.deleteDigest())) {
            throw key.createRemovedRowsError("this session has repeated the DELETE before it");
        }
    }

    private static Optional<LegacyWrite> followReleases(LogClient log, IdempotencyKey key, String logKey) {
        return Futures.getResult(log.findRegistration(logKey)).flatMap(registration -> {
            LegacyWrite write = new LegacyWrite(log, key, logKey, registration);
            String attemptId = write.decodeAttempt().attemptId();
            return findText(log, "disposition:" + attemptId).equals(Optional.of("RELEASED"))
                    ? followReleases(log, key, "successor:" + attemptId)
                    : Optional.of(write);
        });
    }

    private static Optional<String> findText(LogClient log, String logKey) {
        return Futures.getResult(log.findRegistration(logKey))
                .map(stored -> MessageCodec.decode(stored.context(), String.class));
    }

    private static HashCode digestContent(WriteOptions options, byte[] content) {
        return Hashing.sha256()
                .newHasher()
                .putUnencodedChars(options.timeZone())
                .putBytes(content)
                .hash();
    }

    private static HashCode digestParts(List<Part> parts) {
        Hasher digest = Hashing.sha256().newHasher();
        for (Part part : parts) {
            byte[] payload = part.getChanges().encodeVersion1(part.table());
            digest.putInt(part.shard()).putInt(payload.length).putBytes(payload);
        }
        return digest.hash();
    }

    private Attempt decodeAttempt() {
        return MessageCodec.decode(registration.context(), Attempt.class);
    }

    private boolean hasDigest(@Nullable HashCode digest) {
        return digest != null
                && Lists.partition(Bytes.asList(registration.digest()), DIGEST_BYTES)
                        .contains(Bytes.asList(digest.asBytes()));
    }
}
