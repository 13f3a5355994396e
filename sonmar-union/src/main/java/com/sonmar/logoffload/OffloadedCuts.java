package com.sonmar.logoffload;

import com.google.common.primitives.Longs;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.CutPositions;
import com.sonmar.log.ShardPositions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The cuts of past backups, at which a tiering round can end after their commit records are trimmed. Methods block. */
public record OffloadedCuts(ObjectStore store, String rootLocation) {
    public void writeCut(CutPositions cut) {
        store.write(rootLocation + ShardPositions.getSum(cut.positions()), ChecksummedCodec.encodeObject(cut));
    }

    /** Returns the first stored cut that reaches {@code minPositions} and precedes {@code laterCut}, or else {@code laterCut}. */
    CutPositions findFirstCut(List<Long> minPositions, CutPositions laterCut) {
        List<Long> sums = listSums(ShardPositions.getSum(laterCut.positions()));
        try {
            int index = BinarySearch.findPartitionPoint(
                    0,
                    sums.size(),
                    middle ->
                            !ShardPositions.isAtLeast(readCut(sums.get(middle)).positions(), minPositions));
            return index < sums.size() ? readCut(sums.get(index)) : laterCut;
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return laterCut;
        }
    }

    /** Returns the positions of the stored cut that {@code laterCount} others follow. */
    public Optional<List<Long>> findEarlierCut(long laterCount) {
        try {
            return listSums(Long.MAX_VALUE).reversed().stream()
                    .skip(laterCount)
                    .findFirst()
                    .map(sum -> readCut(sum).positions());
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    public void deleteCutsBefore(List<Long> positions) {
        listSums(ShardPositions.getSum(positions)).forEach(sum -> store.delete(rootLocation + sum));
    }

    /** Returns the position sums below {@code endSum} of the stored cuts, in ascending order. */
    private List<Long> listSums(long endSum) {
        return store.list(rootLocation).stream()
                .flatMap(location -> Stream.ofNullable(Longs.tryParse(location.substring(rootLocation.length()))))
                .filter(sum -> sum < endSum)
                .sorted()
                .toList();
    }

    private CutPositions readCut(long sum) {
        return ChecksummedCodec.decodeObject(rootLocation + sum, store.read(rootLocation + sum), CutPositions.class);
    }
}
