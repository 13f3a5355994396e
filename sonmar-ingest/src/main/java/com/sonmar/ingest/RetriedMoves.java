package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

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

    /** Throws 0A000 if {@code change} could match an unchanged row that it did not match in the first attempt, as with {@code now()}. */
    static void checkRepeatable(RegisteredWrite copy, WriteCommand change) {
        if (!change.listSourceTables().isEmpty()
                || Plans.containsNode(
                        StatementRows.getSource(change),
                        node -> Plans.getExpressions(node).stream().anyMatch(FunctionResolver::dependsOnStatement))) {
            throw createUncopiedRowsError(copy, change.table());
        }
    }

    /** Throws 0A000 unless the rows that {@code change} replaces in {@code table} are still those that {@code copy} has read. */
    static void checkRowsCopied(
            WriteContext context, RegisteredWrite copy, TableDefinition table, BufferedWrite change) {
        Cut copyCut = copy.findRegisteredCut();
        if (copyCut == null) {
            return;
        }
        CutComparison comparison = new CutComparison(context);
        for (Part part : change.getParts()) {
            List<RowKey> keys = new ArrayList<>();
            KeyChange.forEachChange(table, part.getChanges(), (key, _) -> keys.add(key));
            if (!comparison
                    .readDigests(table, copyCut, keys)
                    .entrySet()
                    .containsAll(comparison.readDigests(table, null, keys).entrySet())) {
                throw createUncopiedRowsError(copy, table);
            }
        }
    }

    private static SonmarException createUncopiedRowsError(RegisteredWrite copy, TableDefinition table) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "an earlier attempt with idempotency key \"%s\" has copied table \"%s\", so this statement could change rows that were not copied; check the table, and run the transaction with new keys",
                copy.getClientKey(), table.name());
    }
}
