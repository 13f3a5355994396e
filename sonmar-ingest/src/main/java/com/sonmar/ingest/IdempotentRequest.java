package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.RequestRegistration;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a write with an idempotency key, and its records in the log. The key is registered before any part is
 * appended. Later attempts send parts with the same identities, which the shards deduplicate.
 *
 * <p>An attempt that certainly appended nothing releases its registration, unless another attempt has joined it first.
 * The log cannot replace a record, so the next registration gets a log key that names the released attempt.
 * The released one expires first, so a successor that may have written also records a shortcut to itself.
 */
final class IdempotentRequest {
    private static final int MAX_KEY_LENGTH = 1024;
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private final LogClient log;
    private final String clientKey;
    private final String scopedKey;
    private final String attemptId = UUID.randomUUID().toString();

    /** The first log key that is not known to hold a released registration. */
    private String logKey;

    /** The lookup of the key's shortcut, which runs while the write is evaluated; null once it is used. */
    private @Nullable CompletableFuture<Optional<RequestRegistration>> shortcutLookup;

    /** Fails if the log did not answer; null until this attempt proposes a registration. */
    private @Nullable CompletableFuture<RequestRegistration> lastProposal;

    private @Nullable IntFunction<IdempotentPart> identityByPartIndex;

    /** Stored by name. */
    private enum Disposition {
        JOINED,
        RELEASED
    }

    IdempotentRequest(LogClient log, TableDefinition table, String clientKey) {
        if (clientKey.isEmpty() || clientKey.length() > MAX_KEY_LENGTH) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the idempotency key has %d characters; expected 1 to %d", clientKey.length(), MAX_KEY_LENGTH);
        }
        this.log = log;
        this.clientKey = clientKey;
        this.scopedKey = UniqueKeys.isUnique(clientKey) ? clientKey : table.id() + ":" + clientKey;
        this.logKey = scopedKey;
        this.shortcutLookup = log.findRegistration(getShortcutKey());
    }

    String getClientKey() {
        return clientKey;
    }

    String getAttemptId() {
        return attemptId;
    }

    long getRoutingSeed() {
        return Hashing.murmur3_128().hashUnencodedChars(scopedKey).asLong();
    }

    /** Returns the identity of the part at {@code index} among those that this attempt appends. */
    IdempotentPart getPartIdentity(int index) {
        return requireNonNull(identityByPartIndex, "the key is not registered").apply(index);
    }

    void setPartIdentities(List<IdempotentPart> identities) {
        identityByPartIndex = identities::get;
    }

    /**
     * Returns the identity of each part of the registration that {@link #findRegistration} or {@link #register} has reached last.
     *
     * @param followsTruncate whether this attempt's transaction truncates {@code table} first
     */
    List<IdempotentPart> createIdentities(
            KeyRegistration registration, List<Integer> shards, TableDefinition table, boolean followsTruncate) {
        String scope = followsTruncate || registration.attempt().followsTruncate()
                ? "truncate:" + table.truncateVersion() + ":" + logKey
                : logKey;
        List<Long> minPositions = registration.getMinPositions(shards);
        return IntStream.range(0, shards.size())
                .mapToObj(index -> new IdempotentPart(scope, index).withMinPosition(minPositions.get(index)))
                .toList();
    }

    /** Returns the registration of an earlier attempt, or null if there is none. It writes nothing. */
    @Nullable
    KeyRegistration findRegistration() {
        followShortcut();
        while (true) {
            KeyRegistration found = Futures.getResult(log.findRegistration(logKey))
                    .map(stored -> KeyRegistration.decode(stored, clientKey))
                    .orElse(null);
            if (found == null || !skipIfReleased(found)) {
                return found;
            }
        }
    }

    /** Registers {@code proposed} unless the key has a registration, and returns the one that it has afterwards. */
    KeyRegistration register(KeyRegistration proposed) {
        followShortcut();
        while (true) {
            lastProposal = log.registerRequest(logKey, proposed.encode());
            KeyRegistration first = KeyRegistration.decode(Futures.getResult(lastProposal), clientKey);
            if (isOwn(first) || !skipIfReleased(first)) {
                return first;
            }
        }
    }

    boolean isOwn(KeyRegistration registration) {
        return registration.attempt().attemptId().equals(attemptId);
    }

    /** Prevents the release of another attempt's registration. Returns false if it is released already. */
    boolean joinAttempt(KeyRegistration earlier) {
        String earlierId = earlier.attempt().attemptId();
        if (decodeDisposition(Futures.getResult(proposeDisposition(earlierId, Disposition.JOINED)))
                == Disposition.JOINED) {
            return true;
        }
        logKey = toSuccessorKey(earlierId);
        return false;
    }

    /**
     * Frees the key of this attempt's registration, none of whose parts is appended. If the log does not record that, the
     * key stays registered, as after an unknown outcome.
     */
    void releaseRegistration() {
        if (lastProposal != null) {
            CompletableFuture<?> release = proposeDisposition(attemptId, Disposition.RELEASED);
            if (!lastProposal.isCompletedExceptionally()) {
                // Unlike get, join also waits in a canceled statement.
                release.handle((_, _) -> true)
                        .completeOnTimeout(false, RELEASE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                        .join();
            }
        }
    }

    /** Keeps a successor reachable for its own retention. Its write must be possibly applied, so that it is not released. */
    CompletableFuture<?> recordShortcut() {
        return logKey.equals(scopedKey)
                ? CompletableFuture.completedFuture(true)
                : log.registerRequest(
                        getShortcutKey(), new RequestRegistration(new byte[0], MessageCodec.encode(logKey)));
    }

    /** Records that a transaction has appended the writes with {@code digest}, which {@code registration} covers. */
    void recordCommit(KeyRegistration registration, String digest, long[] rowCounts) {
        Futures.getResult(log.registerRequest(
                toCommitKey(registration, digest),
                new RequestRegistration(new byte[0], MessageCodec.encode(rowCounts))));
    }

    /** Returns whether this is the first attempt to claim the writes after that of {@code registration}, since the table's last TRUNCATE. */
    boolean claimFollowingWrites(KeyRegistration registration, long truncateVersion) {
        RequestRegistration claim = Futures.getResult(log.registerRequest(
                "claim:" + registration.attempt().attemptId() + ":" + truncateVersion,
                new RequestRegistration(new byte[0], MessageCodec.encode(attemptId))));
        return MessageCodec.decode(claim.context(), String.class).equals(attemptId);
    }

    /** Returns the row counts that {@link #recordCommit} has stored. A record of an earlier format has none. */
    Optional<long[]> findCommit(KeyRegistration registration, String digest) {
        return Futures.getResult(log.findRegistration(toCommitKey(registration, digest)))
                .map(stored -> stored.context().length == 0
                        ? new long[0]
                        : MessageCodec.decode(stored.context(), long[].class));
    }

    /** Returns the row count of each part that is committed. {@code shards} has the shard of each identity. */
    List<OptionalLong> findParts(List<Integer> shards, List<IdempotentPart> identities) {
        List<CompletableFuture<OptionalLong>> lookups = IntStream.range(0, shards.size())
                .mapToObj(index -> log.findPartRowCount(shards.get(index), identities.get(index)))
                .toList();
        return lookups.stream().map(Futures::getResult).toList();
    }

    /** Returns the final row count that a statement recorded in format versions 1 and 2, which do not list its parts. */
    OptionalLong findCompletion() {
        return Futures.getResult(log.findRegistration("completed:" + scopedKey)).stream()
                .mapToLong(completion -> MessageCodec.decode(completion.context(), Long.class))
                .filter(rowCount -> rowCount >= 0)
                .findFirst();
    }

    /** A shortcut outlasts its target, after which the key is new again. */
    private void followShortcut() {
        if (shortcutLookup != null) {
            logKey = Futures.getResult(shortcutLookup)
                    .map(shortcut -> MessageCodec.decode(shortcut.context(), String.class))
                    .filter(target ->
                            Futures.getResult(log.findRegistration(target)).isPresent())
                    .orElse(scopedKey);
            shortcutLookup = null;
        }
    }

    private String getShortcutKey() {
        return "shortcut:" + scopedKey;
    }

    private boolean skipIfReleased(KeyRegistration registration) {
        String earlierId = registration.attempt().attemptId();
        boolean isReleased = Futures.getResult(log.findRegistration(toDispositionKey(earlierId)))
                .filter(stored -> decodeDisposition(stored) == Disposition.RELEASED)
                .isPresent();
        if (isReleased) {
            logKey = toSuccessorKey(earlierId);
        }
        return isReleased;
    }

    private CompletableFuture<RequestRegistration> proposeDisposition(String ownerId, Disposition disposition) {
        return log.registerRequest(
                toDispositionKey(ownerId), new RequestRegistration(new byte[0], MessageCodec.encode(disposition)));
    }

    private static Disposition decodeDisposition(RequestRegistration stored) {
        return MessageCodec.decode(stored.context(), Disposition.class);
    }

    private static String toCommitKey(KeyRegistration registration, String digest) {
        return "committed:" + registration.attempt().attemptId() + ":" + digest;
    }

    private static String toDispositionKey(String ownerId) {
        return "disposition:" + ownerId;
    }

    private static String toSuccessorKey(String releasedId) {
        return "successor:" + releasedId;
    }
}
