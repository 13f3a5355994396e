package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.mutation.InsertOnConflict;
import com.sonmar.ingest.mutation.StatementRows;
import com.sonmar.ingest.mutation.UpdateLineage;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One write to one table. Plans and expressions have no parameters. The plan of an UPDATE or DELETE may end with outputs for {@link ReturnedRows}. */
public sealed interface WriteCommand {
    TableDefinition table();

    /** Returns the table of each scan, except for the scan of an UPDATE's or DELETE's target. */
    default List<TableDefinition> listSourceTables() {
        if (this instanceof Load || this instanceof Rows) {
            return List.of();
        }
        List<TableDefinition> tables = Plans.listScannedTables(StatementRows.getSource(this));
        return startsWithTargetScan() ? tables.subList(1, tables.size()) : tables;
    }

    /** Returns scans of the columns whose values the write uses, also those of its target. */
    default List<PlanNode.Scan> listUsedColumns() {
        if (this instanceof Load || this instanceof Rows) {
            return List.of();
        }
        List<PlanNode.Scan> scans = new ArrayList<>(Plans.listScans(StatementRows.getSource(this)));
        if (this instanceof Update(TableDefinition table, PlanNode source)) {
            scans.set(
                    0,
                    new PlanNode.Scan(table, UpdateLineage.analyzePlan(source).listUsedColumns()));
        }
        if (this instanceof Insert(TableDefinition table, PlanNode _, ConflictAction.DoUpdate update)
                && readsTargetRows()) {
            scans.add(new PlanNode.Scan(table, update.listUsedColumns()));
        }
        return scans;
    }

    /** Returns whether the write depends on the rows that its keys have. */
    default boolean readsTargetRows() {
        return this instanceof Insert(TableDefinition table, PlanNode source, ConflictAction action)
                ? action != null
                        && table.isKeyed()
                        && (!InsertOnConflict.replacesWholeRow(table, action)
                                || InsertOnConflict.updatesFromOwnTable(table, source, action))
                : changesRows();
    }

    /** Returns false for a statement that only changes existing rows. */
    default boolean loadsRows() {
        return this instanceof Merge merge ? merge.actions().contains(MergeAction.INSERT) : !changesRows();
    }

    /** Returns whether it is a statement that selects existing rows to replace or delete. */
    default boolean changesRows() {
        return startsWithTargetScan() || this instanceof Merge;
    }

    /** Returns whether the first leaf of its plan scans the rows to change. */
    default boolean startsWithTargetScan() {
        return this instanceof Update || this instanceof Delete;
    }

    /** Rows in an external format. {@code input} is read to its end, unless it is invalid, and is not closed. */
    record Load(TableDefinition table, InputFormat format, InputStream input) implements WriteCommand {}

    /** The output of a {@link RecordDecoder}, whose memory the caller has reserved. Its transaction has no idempotency key. */
    record Rows(TableDefinition table, List<InputRows> batches) implements WriteCommand {}

    /** {@code source} outputs whole rows in the table's types. */
    record Insert(
            TableDefinition table,
            PlanNode source,
            @Nullable ConflictAction onConflict) implements WriteCommand {}

    /** {@code source} outputs the whole new rows, with unchanged primary keys. Without a key, the outputs of a {@link Delete} follow. */
    record Update(TableDefinition table, PlanNode source) implements WriteCommand {}

    /**
     * {@code source} outputs the primary key columns, in the order of {@link TableDefinition#primaryKey}. Without a key, it outputs the
     * row's identity and then its time column, if the table has one.
     */
    record Delete(TableDefinition table, PlanNode source) implements WriteCommand {}

    /**
     * {@code source} has the outputs of an {@link Update}, and last the {@link MergeAction}.
     *
     * @param matchesByKey whether each source row can affect only the primary key that it also inserts
     */
    record Merge(TableDefinition table, PlanNode source, Set<MergeAction> actions, boolean matchesByKey)
            implements WriteCommand {}
}
