package com.sonmar.logserver.commit;

import com.sonmar.log.KeyReservation;
import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.log.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commits of reserved keys first come, first served, so that neither a conditional commit nor those that it
 * delays can starve. It is empty unless a {@link KeyReservation} is in force.
 */
final class KeyQueue {
    private final EventLoop loop;
    private final List<Claim> claims = new ArrayList<>();

    /** The keys of a reservation or, if {@code ownerId} is null, of a waiting commit. */
    private static final class Claim {
        final List<TableKeys> sortedKeys;
        final long producerId;
        final @Nullable Long ownerId;
        final CompletableFuture<Void> release = new CompletableFuture<>();
        boolean mayReserve = true;

        Claim(List<TableKeys> keys, long producerId, @Nullable Long ownerId) {
            sortedKeys = keys.stream().map(KeyQueue::sortKeys).toList();
            this.producerId = producerId;
            this.ownerId = ownerId;
        }
    }

    KeyQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether {@code proposal} need not wait, and releases its owner's reservation if it has one. */
    boolean tryPass(Proposal proposal) {
        KeyReservation reservation = proposal.reservation();
        for (Claim claim : claims) {
            if (reservation != null && Objects.equals(claim.ownerId, reservation.ownerId())) {
                releaseClaim(claim);
                return true;
            }
        }
        return claims.isEmpty() || findClaims(proposal.writtenKeys()).isEmpty();
    }

    /** Calls {@code commit} once the earlier claims on the written keys are released, with whether it may reserve keys. */
    <T> CompletableFuture<T> runInOrder(
            long producerId, Proposal proposal, Function<Boolean, CompletableFuture<T>> commit) {
        List<Claim> earlier = findClaims(proposal.writtenKeys());
        Claim waiting = new Claim(proposal.writtenKeys(), producerId, null);
        claims.add(waiting);
        return awaitRelease(earlier, proposal.writtenKeys(), () -> {
            releaseClaim(waiting);
            return commit.apply(waiting.mayReserve);
        });
    }

    void reserveKeys(long producerId, List<TableKeys> keys, KeyReservation reservation) {
        Claim claim = new Claim(keys, producerId, reservation.ownerId());
        claims.add(claim);
        EventLoop.Timer timer = loop.schedule(reservation.timeout(), () -> {
            // Each waiting commit of a failed producer would otherwise delay the others by a further timeout.
            claims.stream().filter(other -> other.producerId == producerId).forEach(other -> other.mayReserve = false);
            releaseClaim(claim);
        });
        claim.release.thenRun(timer::cancel);
    }

    /** Waits for {@code earlier}, and then for the reservations into which their conflicts turned them. */
    private <T> CompletableFuture<T> awaitRelease(
            List<Claim> earlier, List<TableKeys> keys, Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.allOf(
                        earlier.stream().map(claim -> claim.release).toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(
                        _ -> {
                            List<Claim> reservations = claims.stream()
                                    .filter(claim -> claim.ownerId != null && overlaps(claim, keys))
                                    .toList();
                            return reservations.isEmpty() ? action.get() : awaitRelease(reservations, keys, action);
                        },
                        loop);
    }

    private List<Claim> findClaims(List<TableKeys> keys) {
        return claims.stream().filter(claim -> overlaps(claim, keys)).toList();
    }

    private void releaseClaim(Claim claim) {
        claims.remove(claim);
        claim.release.complete(null);
    }

    private static TableKeys sortKeys(TableKeys keys) {
        return keys.keyHashes() == null
                ? keys
                : new TableKeys(
                        keys.tableId(), Arrays.stream(keys.keyHashes()).sorted().toArray());
    }

    private static boolean overlaps(Claim claim, List<TableKeys> keys) {
        for (TableKeys claimed : claim.sortedKeys) {
            for (TableKeys other : keys) {
                if (claimed.tableId() == other.tableId() && containsAny(claimed.keyHashes(), other.keyHashes())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean containsAny(long @Nullable [] sortedHashes, long @Nullable [] hashes) {
        if (sortedHashes == null || hashes == null) {
            return true;
        }
        for (long hash : hashes) {
            if (Arrays.binarySearch(sortedHashes, hash) >= 0) {
                return true;
            }
        }
        return false;
    }
}
