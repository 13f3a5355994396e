package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.union.Cut;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Compares the rows that a retry reads with those at its first attempt's cut. */
record CutComparison(WriteContext context) {
    private static final long MAX_SCANNED_ROW_COUNT = 5_000_000;

    /** The errors of a cut that has expired, lacks a table or its columns, or has too many rows. Every retry would repeat them. */
    private static final Set<SqlState> PERMANENT_STATES = Set.of(
            SqlState.SNAPSHOT_TOO_OLD,
            SqlState.UNDEFINED_TABLE,
            SqlState.SERIALIZATION_FAILURE,
            SqlState.PROGRAM_LIMIT_EXCEEDED);

    /** Returns the result of {@code condition}, or false if it needs a cut that cannot be read. */
    static boolean isProven(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (SonmarException e) {
            if (!PERMANENT_STATES.contains(e.getState())) {
                throw e;
            }
            return false;
        }
    }

    boolean hasSameRows(PlanNode.Scan scan, Cut firstCut, Cut secondCut) {
        return digestScan(scan, firstCut) == digestScan(scan, secondCut);
    }

    /** Returns whether each existing row to which {@code write} gives other values is unchanged since {@code firstCut}. A null cut has no rows. */
    boolean replacesOnlyRowsOf(@Nullable Cut firstCut, TableDefinition table, BufferedWrite write) {
        return !table.isKeyed()
                || write.getParts().stream().allMatch(part -> {
                    Map<RowKey, HashCode> replacedDigests = readReplacedDigests(table, part);
                    return replacedDigests.isEmpty()
                            || (firstCut != null
                                    && replacedDigests.equals(
                                            readDigests(table, firstCut, List.copyOf(replacedDigests.keySet()))));
                });
    }

    /** Returns the digests of the rows that {@code keys} have at {@code cut}, or at a fresh cut if that is null. */
    Map<RowKey, HashCode> readDigests(TableDefinition table, @Nullable Cut cut, List<RowKey> keys) {
        Map<RowKey, HashCode> digests = new HashMap<>();
        try (CutEvaluator reader = CutEvaluator.createRowReader(context, table);
                WriteMemoryPool.Reservation memory = context.replayMemory().createReservation()) {
            if (cut != null) {
                reader.setCut(cut);
            }
            reader.checkTableLayout();
            new StoredRowReader(reader)
                    .forEachRowBatch(
                            keys,
                            keys,
                            false,
                            memory,
                            (_, rows) -> rows.forEach((key, row) -> digests.put(key, row.computeDigest())));
        }
        return digests;
    }

    private Map<RowKey, HashCode> readReplacedDigests(TableDefinition table, Part part) {
        Map<RowKey, KeyChange> changes = new HashMap<>();
        KeyChange.forEachChange(table, part.getChanges(), changes::put);
        Map<RowKey, HashCode> digests = readDigests(table, null, List.copyOf(changes.keySet()));
        changes.forEach((key, change) -> {
            if (change.findNewRow() instanceof RowReference row) {
                digests.remove(key, row.computeDigest());
            }
        });
        return digests;
    }

    /** Returns a digest that does not depend on the order of the rows. */
    private long digestScan(PlanNode.Scan scan, Cut cut) {
        LongSummaryStatistics digests = new LongSummaryStatistics();
        try (CutEvaluator reader = CutEvaluator.createRowReader(context, scan.table())) {
            reader.setCut(cut);
            reader.checkTableLayout();
            reader.runPlan(new PlanNode.Scan(scan.table(), scan.columns()), batch -> {
                if (digests.getCount() + batch.rowCount() > MAX_SCANNED_ROW_COUNT) {
                    throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                            "cannot compare more than %d rows", MAX_SCANNED_ROW_COUNT);
                }
                for (int row = 0; row < batch.rowCount(); row++) {
                    digests.accept(new RowReference(batch, row).computeDigest().asLong());
                }
            });
        }
        return digests.getSum();
    }
}
