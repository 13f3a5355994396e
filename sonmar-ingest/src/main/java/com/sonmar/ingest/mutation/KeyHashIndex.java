package com.sonmar.ingest.mutation;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.WriteMemoryPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the writes that have a row for a key, by its hash. It decodes no part. */
final class KeyHashIndex {
    private static final int MAX_MAPPED_KEY_COUNT = 1024;
    private static final long MAPPED_KEY_BYTES = 112;

    private final ListMultimap<Long, Integer> smallWritesByHash =
            MultimapBuilder.hashKeys().arrayListValues(1).build();
    private final Map<Integer, long[]> sortedHashesByLargeWrite = new HashMap<>();

    KeyHashIndex(Map<Integer, BufferedWrite> writesByIndex, WriteMemoryPool.Reservation memory) {
        writesByIndex.forEach((writeIndex, write) -> {
            long[] hashes =
                    Longs.concat(write.getParts().stream().map(Part::keyHashes).toArray(long[][]::new));
            if (hashes.length > MAX_MAPPED_KEY_COUNT) {
                memory.reserve((long) Long.BYTES * hashes.length);
                Arrays.parallelSort(hashes);
                sortedHashesByLargeWrite.put(writeIndex, hashes);
            } else {
                memory.reserve(MAPPED_KEY_BYTES * hashes.length);
                Arrays.stream(hashes).forEach(hash -> smallWritesByHash.put(hash, writeIndex));
            }
        });
    }

    /** Returns the indexes of the writes in ascending order. */
    List<Integer> findWriteIndexes(long keyHash) {
        List<Integer> writeIndexes = new ArrayList<>(smallWritesByHash.get(keyHash));
        sortedHashesByLargeWrite.forEach((writeIndex, hashes) -> {
            if (Arrays.binarySearch(hashes, keyHash) >= 0) {
                writeIndexes.add(writeIndex);
            }
        });
        Collections.sort(writeIndexes);
        return writeIndexes;
    }
}
