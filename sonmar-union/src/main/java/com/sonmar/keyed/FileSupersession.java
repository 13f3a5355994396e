package com.sonmar.keyed;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import java.util.function.Supplier;

/**
 * The rows of one archive file that later changes supersede. Every log range that starts at a snapshot holding the file
 * is newer than all of the file's rows, so its marks are valid for every such snapshot, and each position is applied once.
 */
final class FileSupersession {
    private final FileKeyIndex rowsByKey;

    /** Keeps absent keys away from {@code rowsByKey}, which is seven times larger and may have spilled. */
    private final KeyBloomFilter filter;

    /** Only scans need them; tiering and views just look up keys. */
    private final Supplier<SupersessionMarks> marks;

    private final RangeSet<Long> appliedPositions = TreeRangeSet.create();
    private long minDigest = Long.MAX_VALUE;
    private long maxDigest = Long.MIN_VALUE;

    FileSupersession(TableDefinition table, int rowCount, SpillableMemory memory) {
        filter = new KeyBloomFilter(rowCount, memory);
        rowsByKey = new FileKeyIndex(table, rowCount, memory);
        marks = Suppliers.memoize(() -> new SupersessionMarks(rowCount, memory));
    }

    /** Adds the keys of consecutive rows, from row 0 on. A file holds each key once. */
    void addKeys(KeyDigests keys, int firstRow) {
        ProbeBatch batch = new ProbeBatch(keys.size());
        for (int start = 0; start < keys.size(); start += ProbeBatch.CAPACITY) {
            batch.takeKeys(keys, start, keys.size());
            filter.prefetchWords(batch);
            rowsByKey.prefetchSlots(batch);
            for (int index = start; index < start + batch.count; index++) {
                filter.addHash(batch.hashes[index - start]);
                rowsByKey.addKey(keys, index, firstRow + index);
                minDigest = Math.min(minDigest, keys.first()[index]);
                maxDigest = Math.max(maxDigest, keys.first()[index]);
            }
        }
    }

    void matchKeys(KeyDigests keys, KeyLocator.MatchConsumer consumer) {
        ProbeBatch batch = new ProbeBatch(keys.size());
        for (int start = 0; start < keys.size(); start += ProbeBatch.CAPACITY) {
            batch.takeKeysWithin(keys, start, minDigest, maxDigest);
            filter.retainCandidates(batch);
            rowsByKey.prefetchSlots(batch);
            rowsByKey.prefetchDigests(batch);
            for (int probe = 0; probe < batch.count; probe++) {
                int row = rowsByKey.findRow(keys, batch.keyIndexes[probe]);
                if (row != FileKeyIndex.ABSENT) {
                    consumer.addMatch(batch.keyIndexes[probe], row);
                }
            }
        }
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
        return marks.get();
    }

    private void markRows(KeyChanges changes, long startPosition, long endPosition) {
        long[] positions = changes.positions();
        SupersessionMarks fileMarks = marks.get();
        matchKeys(changes.keys(), (index, row) -> {
            if (positions[index] >= startPosition && positions[index] < endPosition) {
                fileMarks.mark(row, positions[index]);
            }
        });
    }
}
