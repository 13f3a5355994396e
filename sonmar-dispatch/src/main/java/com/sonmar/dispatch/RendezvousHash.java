package com.sonmar.dispatch;

import com.sonmar.common.batch.VectorHashes;
import com.sonmar.metadata.Member;
import java.util.List;
import java.util.function.Predicate;

/** Chooses among nodes so that few keys move when one joins or leaves. */
final class RendezvousHash {
    private RendezvousHash() {}

    static long computeWeight(int key, Member candidate) {
        return computeWeight(key, candidate.name().hashCode());
    }

    static long computeWeight(int key, int candidateId) {
        return VectorHashes.hashLong((long) key << Integer.SIZE ^ candidateId) & Long.MAX_VALUE;
    }

    /** Returns the available candidate with the highest weight or, if none is available, any candidate with that. */
    static Member findOwner(int key, List<Member> candidates, Predicate<Member> isAvailable) {
        Member best = candidates.getFirst();
        long bestScore = Long.MIN_VALUE;
        for (Member candidate : candidates) {
            long score = computeWeight(key, candidate) | (isAvailable.test(candidate) ? 0 : Long.MIN_VALUE);
            if (score > bestScore) {
                best = candidate;
                bestScore = score;
            }
        }
        return best;
    }
}
