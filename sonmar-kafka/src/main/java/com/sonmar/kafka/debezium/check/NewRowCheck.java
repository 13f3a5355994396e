package com.sonmar.kafka.debezium.check;

import static java.util.Comparator.comparingLong;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.debezium.apply.GenerationScanner;
import com.sonmar.kafka.debezium.apply.GenerationScanner.StoredRow;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Looks up each row of a copy once in its partitioned source table. A partition that exists only between two checks leaves no trace
 * in the catalog, and its removal has no event. Once a row is found while the stored {@link TableIdentity} has every partition,
 * the {@link UpstreamCheck} covers it.
 */
public final class NewRowCheck {
    private final GenerationScanner scanner;

    /** For each bucket, the {@code _offset} below which every row was found. */
    private final Map<Integer, Long> verifiedEnds = new HashMap<>();

    private boolean isComplete;

    public NewRowCheck(GenerationScanner scanner) {
        this.scanner = scanner;
    }

    /** Returns whether the last call of {@link #findAbsentRows} left no row to look up again. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Returns, for each bucket, the least recently written of the unverified rows whose keys the source table lacks. */
    public Set<StoredRow> findAbsentRows(SourceKeyProbe probe, TableDefinition table, TableIdentity identity) {
        isComplete = false;
        Map<Integer, Long> ends = new HashMap<>();
        Map<Integer, StoredRow> absentRowsByBucket = new HashMap<>();
        Set<Long> relations = new HashSet<>();
        scanner.scanRowsFrom(verifiedEnds, rows -> {
            try {
                // Read between the copy's cut and the first lookup, these include the partition of each row that is
                // found.
                if (relations.isEmpty()) {
                    relations.addAll(probe.readRelations());
                }
                for (StoredRow row : probe.findAbsentRows(table, rows)) {
                    absentRowsByBucket.merge(row.bucket(), row, BinaryOperator.minBy(comparingLong(StoredRow::offset)));
                }
            } catch (SQLException e) {
                throw SqlState.SYSTEM_ERROR.toException("cannot read table %s: %s", probe.tableName(), e.getMessage());
            }
            rows.forEach(row -> ends.merge(row.bucket(), row.offset() + 1, Math::max));
        });
        if (identity.fileNodesByRelation().keySet().containsAll(relations)) {
            verifiedEnds.putAll(ends);
            absentRowsByBucket.forEach((bucket, row) -> verifiedEnds.put(bucket, row.offset()));
            isComplete = absentRowsByBucket.isEmpty();
        }
        return Set.copyOf(absentRowsByBucket.values());
    }
}
