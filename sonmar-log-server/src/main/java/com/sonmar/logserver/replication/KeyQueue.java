package com.sonmar.logserver.replication;

import com.sonmar.log.KeyReservation;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the appends of reserved keys first come, first served, so that neither a conditional append nor those that it
 * delays can starve. It is empty unless a {@link KeyReservation} is in force.
 */
final class KeyQueue {
    private final EventLoop loop;
    private final List<Claim> claims = new ArrayList<>();

    /** The keys of a reservation or, if {@code ownerId} is null, of a waiting append. */
    private record Claim(
            long tableId, long[] sortedHashes, @Nullable Long ownerId, CompletableFuture<Void> release) {}

    KeyQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code append} once the earlier claims on the keys of {@code request} are released. */
    <T> CompletableFuture<T> runInOrder(
            long tableId, ClientProtocol.Append request, Supplier<CompletableFuture<T>> append) {
        List<Claim> earlier = claims.isEmpty() ? List.of() : findClaims(tableId, request.keyHashes());
        if (earlier.isEmpty()) {
            return append.get();
        }
        KeyReservation reservation = request.reservation();
        for (Claim claim : earlier) {
            if (reservation != null && Objects.equals(claim.ownerId(), reservation.ownerId())) {
                releaseClaim(claim);
                return append.get();
            }
        }
        Claim waiting = addClaim(tableId, request.keyHashes(), null);
        return awaitRelease(earlier, request.keyHashes(), () -> {
            releaseClaim(waiting);
            return append.get();
        });
    }

    void reserveKeys(long tableId, long[] keyHashes, KeyReservation reservation) {
        Claim claim = addClaim(tableId, keyHashes, reservation.ownerId());
        EventLoop.Timer timer = loop.schedule(reservation.timeout(), () -> releaseClaim(claim));
        claim.release().thenRun(timer::cancel);
    }

    /** Waits for {@code earlier}, and then for the reservations into which their conflicts turned them. */
    private <T> CompletableFuture<T> awaitRelease(
            List<Claim> earlier, long[] keyHashes, Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.allOf(earlier.stream().map(Claim::release).toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(
                        _ -> {
                            List<Claim> reservations = findClaims(
                                            earlier.getFirst().tableId(), keyHashes)
                                    .stream()
                                    .filter(claim -> claim.ownerId() != null)
                                    .toList();
                            return reservations.isEmpty()
                                    ? action.get()
                                    : awaitRelease(reservations, keyHashes, action);
                        },
                        loop);
    }

    private List<Claim> findClaims(long tableId, long[] keyHashes) {
        return claims.stream()
                .filter(claim ->
                        claim.tableId() == tableId && ConflictWindow.containsAny(claim.sortedHashes(), keyHashes))
                .toList();
    }

    private Claim addClaim(long tableId, long[] keyHashes, @Nullable Long ownerId) {
        Claim claim =
                new Claim(tableId, Arrays.stream(keyHashes).sorted().toArray(), ownerId, new CompletableFuture<>());
        claims.add(claim);
        return claim;
    }

    private void releaseClaim(Claim claim) {
        claims.remove(claim);
        claim.release().complete(null);
    }
}
