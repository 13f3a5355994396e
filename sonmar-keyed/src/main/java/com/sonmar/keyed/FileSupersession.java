package com.sonmar.keyed;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.memory.SpillableMemory;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one archive file that later changes supersede. Every log range that starts at a snapshot holding the file
 * is newer than all of the file's rows, so its marks are valid for every such snapshot, and each position is applied once.
 */
final class FileSupersession {
    private final KeyIndex rowsByKey;

    /** Keeps absent keys away from {@code rowsByKey}, which is twelve times larger and may have spilled. */
    private final KeyFilter filter;

    private final SupersessionMarks marks;
    private final long rowCount;
    private final RangeSet<Long> appliedPositions = TreeRangeSet.create();
    private long minDigest = Long.MAX_VALUE;
    private long maxDigest = Long.MIN_VALUE;

    FileSupersession(long rowCount, SpillableMemory memory) {
        this.rowCount = rowCount;
        filter = new KeyFilter(rowCount, memory);
        rowsByKey = new KeyIndex(memory);
        marks = new SupersessionMarks(rowCount, memory);
    }

    /** Adds the keys of consecutive rows, from row 0 on. A file holds each key once. */
    void addKeys(KeyDigests keys, long firstRow) {
        filter.addKeys(keys);
        rowsByKey.reserve(keys, rowCount - firstRow);
        for (int i = 0; i < keys.size(); i++) {
            long previousRow = rowsByKey.put(keys, i, firstRow + i);
            checkState(
                    previousRow == KeyIndex.ABSENT,
                    "rows %s and %s of an archive file have the same key",
                    previousRow,
                    firstRow + i);
            minDigest = Math.min(minDigest, keys.first()[i]);
            maxDigest = Math.max(maxDigest, keys.first()[i]);
        }
    }

    RoaringBitmap findRows(KeyDigests keys) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int i = 0; i < keys.size(); i++) {
            long row = filter.mayContain(keys, i) ? rowsByKey.get(keys, i) : KeyIndex.ABSENT;
            if (row != KeyIndex.ABSENT) {
                rows.add((int) row);
            }
        }
        return rows;
    }

    synchronized SupersessionMarks applyChanges(KeyChangeLog log) {
        Range<Long> required = Range.closedOpen(log.getStartPosition(), log.getEndPosition());
        if (!required.isEmpty() && !appliedPositions.encloses(required)) {
            for (Range<Long> missing :
                    appliedPositions.complement().subRangeSet(required).asRanges()) {
                long start = missing.lowerEndpoint();
                long end = missing.upperEndpoint();
                log.forEachKeyChange(start, end, changes -> markRows(changes, start, end));
            }
            appliedPositions.add(required);
        }
        return marks;
    }

    private void markRows(KeyChanges changes, long startPosition, long endPosition) {
        KeyDigests keys = changes.keys();
        long[] digests = keys.first();
        long[] positions = changes.positions();
        for (int i = 0; i < keys.size(); i++) {
            if (digests[i] >= minDigest
                    && digests[i] <= maxDigest
                    && filter.mayContain(keys, i)
                    && positions[i] >= startPosition
                    && positions[i] < endPosition) {
                long row = rowsByKey.get(keys, i);
                if (row != KeyIndex.ABSENT) {
                    marks.mark(row, positions[i]);
                }
            }
        }
    }
}
