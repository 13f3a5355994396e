package com.sonmar.incremental.cube;

import java.util.List;

/** Chooses the layers of a node that a refresh rewrites, so that a query reads few layers and a large one is rewritten about once. */
final class MergePolicy {
    private static final long BYTES_PER_CHANGE = 12;
    /** A layer this small is always merged. */
    private static final long SMALL_LAYER_BYTES = 4 << 10;

    private static final long LARGE_LAYER_BYTES = 128 << 10;
    private static final int MAX_LAYER_COUNT = 16;
    /** All layers are merged once the later ones have this fraction of the first one's size, and the changes this fraction of theirs. */
    private static final int FIRST_TO_LATER_RATIO = 4;

    private static final int LATER_TO_CHANGE_RATIO = 64;

    private MergePolicy() {}

    /** Returns how many of the last layers to merge with the changes. */
    static int countMergedLayers(List<Long> layerBytes, long changeCount) {
        int layerCount = layerBytes.size();
        long laterBytes = 0;
        for (int index = 1; index < layerCount; index++) {
            laterBytes += layerBytes.get(index);
        }
        long mergedBytes = changeCount * BYTES_PER_CHANGE;
        if (layerCount > 1
                && laterBytes * FIRST_TO_LATER_RATIO > layerBytes.getFirst()
                && (mergedBytes * LATER_TO_CHANGE_RATIO < laterBytes || layerCount >= MAX_LAYER_COUNT)) {
            return layerCount;
        }
        if (layerCount >= MAX_LAYER_COUNT) {
            return layerCount - 1;
        }
        int keptCount = layerCount;
        while (changeCount > 0
                && keptCount > 0
                && layerBytes.get(keptCount - 1) <= Math.clamp(2 * mergedBytes, SMALL_LAYER_BYTES, LARGE_LAYER_BYTES)) {
            mergedBytes += layerBytes.get(--keptCount);
        }
        return layerCount - keptCount;
    }
}
