package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Refuses a retry that would change source rows which its skipped or deduplicated writes have not read. */
final class RetriedMoves {
    private RetriedMoves() {}

    /** Returns the indexes of the writes that an earlier attempt has applied. See {@link WriteTransaction#skipAppliedWrites}. */
    static Set<Integer> selectSkippedWrites(
            Map<Long, KeyCoverage> coverageByTableId, LongPredicate losesRows, WriteMemoryPool.Reservation memory) {
        Map<Integer, List<TableDefinition>> sourcesByWriteIndex = new HashMap<>();
        for (KeyCoverage coverage : coverageByTableId.values()) {
            coverage.selectSkippedWrites(memory)
                    .forEach(writeIndex -> sourcesByWriteIndex.put(writeIndex, coverage.listOtherSources(writeIndex)));
        }
        sourcesByWriteIndex.forEach((writeIndex, sources) -> {
            for (TableDefinition source : sources) {
                if (losesRows.test(source.id())
                        || (coverageByTableId.get(source.id()) instanceof KeyCoverage coverage
                                && coverage.changesRowsAfter(writeIndex, sourcesByWriteIndex.keySet()))) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "an earlier attempt has applied a statement that reads table \"%s\", so this retry could remove rows that it has not read; check the table, and run the transaction with new keys",
                            source.name());
                }
            }
        });
        return sourcesByWriteIndex.keySet();
    }

    /** Throws 0A000 unless the rows that {@code change} replaces in {@code table} are still those that {@code copy} has read. */
    static void checkRowsCopied(
            WriteContext context, RegisteredWrite copy, TableDefinition table, BufferedWrite change) {
        Cut copyCut = copy.findRegisteredCut();
        if (copyCut == null) {
            return;
        }
        try (CutEvaluator copied = CutEvaluator.createRowReader(context, table);
                CutEvaluator current = CutEvaluator.createRowReader(context, table)) {
            copied.setCut(copyCut);
            for (Part part : change.getParts()) {
                List<RowKey> keys = new ArrayList<>();
                KeyChange.forEachChange(table, part.getChanges(), (key, _) -> keys.add(key));
                copied.checkTableLayout();
                Map<RowKey, RowReference> copiedRows = copied.readRows(keys, false);
                current.readRows(keys, false).forEach((key, row) -> {
                    if (!(copiedRows.get(key) instanceof RowReference copiedRow && hasSameValues(row, copiedRow))) {
                        throw createUncopiedRowsError(copy, table);
                    }
                });
            }
        }
    }

    static SonmarException createUncopiedRowsError(RegisteredWrite copy, TableDefinition table) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "an earlier attempt with idempotency key \"%s\" has copied table \"%s\", so this statement could change rows that were not copied; check the table, and run the transaction with new keys",
                copy.getClientKey(), table.name());
    }

    private static boolean hasSameValues(RowReference first, RowReference second) {
        return IntStream.range(0, first.batch().columns().size())
                .allMatch(column -> Objects.equals(
                        first.batch().getColumn(column).getObject(first.row()),
                        second.batch().getColumn(column).getObject(second.row())));
    }
}
