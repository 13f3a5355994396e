package com.sonmar.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Records the row counts of a transaction's {@linkplain KeyCoverage covered} statements, which a retry reports when it skips them. */
final class CoveredRowCounts {
    private final Map<Long, KeyCoverage> coverageByTableId;
    private final Map<Integer, Long> originalCountsByWriteIndex = new HashMap<>();

    /** @param coverageByTableId the map that the transaction keeps up to date */
    CoveredRowCounts(Map<Long, KeyCoverage> coverageByTableId) {
        this.coverageByTableId = coverageByTableId;
    }

    List<Long> appendWrite(BufferedWrite write, BufferedWrite.CountChange countChange) {
        if (write instanceof RegisteredWrite keyed
                && coverageByTableId.get(keyed.getTable().id()) instanceof KeyCoverage coverage) {
            coverage.recordPrecedingRowCounts(keyed);
        }
        List<Long> rowCounts = write.append(countChange);
        if (write instanceof ConditionalRun run
                && coverageByTableId.get(run.getWrites().getFirst().getTable().id()) instanceof KeyCoverage coverage) {
            for (int index = 0; index < rowCounts.size(); index++) {
                coverage.recordRowCount(run.getWrites().get(index).writeIndex(), rowCounts.get(index));
            }
        }
        return rowCounts;
    }

    void readOriginalCounts(Set<Integer> skippedIndexes) {
        if (!skippedIndexes.isEmpty()) {
            coverageByTableId
                    .values()
                    .forEach(coverage -> originalCountsByWriteIndex.putAll(coverage.findRecordedRowCounts()));
        }
    }

    Optional<Long> findOriginalCount(int writeIndex) {
        return Optional.ofNullable(originalCountsByWriteIndex.get(writeIndex));
    }
}
