package com.sonmar.execution;

import com.google.common.primitives.Ints;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.sort.RowSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns groups of a view into rows. Each decoder is a value, so equal ones return equal rows for the same groups. */
sealed interface GroupDecoder {
    /** Returns the rows, of {@code types}, for some {@code states} of {@code aggregation}. */
    PlanNode decodeRows(RetractableAggregation aggregation, Batch states, List<DataType> types, MemoryBudget budget);

    /** The first keys, as often as the group has rows or, with {@code omitsDuplicates}, once. */
    record Keys(boolean omitsDuplicates) implements GroupDecoder {
        @Override
        public PlanNode decodeRows(
                RetractableAggregation aggregation, Batch states, List<DataType> types, MemoryBudget budget) {
            Batch rows = Batches.sliceColumns(states, 0, types.size());
            long[] counts = ((LongVector) states.getColumn(aggregation.getRowCountColumn())).values();
            long totalCount = omitsDuplicates
                    ? rows.rowCount()
                    : Arrays.stream(counts, 0, rows.rowCount()).sum();
            if (totalCount > rows.rowCount()) {
                budget.createReservation()
                        .resize(totalCount * (Integer.BYTES + Batches.getFlatSizeInBytes(rows) / rows.rowCount()));
                int[] repeated = new int[Ints.saturatedCast(totalCount)];
                for (int row = 0, end = 0; row < rows.rowCount(); row++) {
                    Arrays.fill(repeated, end, end + (int) counts[row], row);
                    end += (int) counts[row];
                }
                rows = rows.select(repeated, repeated.length);
            }
            return SubplanRunner.createLeaf(rows, types);
        }
    }

    /** The keys and the results of the aggregates, ordered by key. */
    record Results(int keyCount) implements GroupDecoder {
        @Override
        public PlanNode decodeRows(
                RetractableAggregation aggregation, Batch states, List<DataType> types, MemoryBudget budget) {
            return new PlanNode.Sort(
                    SubplanRunner.createLeaf(aggregation.computeResults(states), types),
                    RowSorter.createAscendingKeys(keyCount));
        }
    }

    /** The rows that each group of {@code view} retains. */
    record RankedRows(TopRowsView view) implements GroupDecoder {
        @Override
        public PlanNode decodeRows(
                RetractableAggregation aggregation, Batch states, List<DataType> types, MemoryBudget budget) {
            return SubplanRunner.createLeaf(view.expandRows(aggregation.computeResults(states), budget), types);
        }
    }

    /** The first {@code keyCount} keys, the results of the first {@code sumCount} aggregates, and the group's index in {@code states}. */
    record IndexedSums(int keyCount, int sumCount) implements GroupDecoder {
        @Override
        public PlanNode decodeRows(
                RetractableAggregation aggregation, Batch states, List<DataType> types, MemoryBudget budget) {
            List<Vector> columns = new ArrayList<>(states.columns().subList(0, keyCount));
            for (int index = 0; index < sumCount; index++) {
                columns.add(aggregation.computeResults(states, index));
            }
            // A local source appends the row number.
            return new PlanNode.Evaluated(PipelineRelation.of(new Pipeline(
                    Source.Local.of(new Batch(columns, states.rowCount())),
                    List.of(),
                    ColumnMapping.createReferences(types, 0),
                    List.of())));
        }
    }
}
