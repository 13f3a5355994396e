package com.sonmar.incremental.cube;

import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the fragments that compute the bases of nodes from both tiers. */
final class SliceScans {
    private SliceScans() {}

    /** @param slices may repeat one, whose first node failed while it waited for the scan */
    record CubeSlices(CubeDefinition cube, List<Slice> slices, long maxTableBytes) {}

    /** Returns a fragment that outputs the states of each cube in each of its slices. {@code slices} are all of those, disjoint and in order. */
    static Fragment createCubeFragment(TableDefinition table, List<CubeSlices> cubes, List<Slice> slices) {
        List<Integer> columns = cubes.stream()
                .flatMap(each -> each.cube().columns().stream())
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        Expression time = addTime(table, columns);
        if (Slice.findTimeColumn(table).stream()
                .anyMatch(column -> table.columns().get(column).nullable())) {
            time = new Expression.Coalesce(
                    List.of(time, new Expression.Constant(new Value(time.type(), Slice.NULL_TIME))));
        }
        List<FragmentOutput.SlicedAggregation> aggregations = cubes.stream()
                .map(each -> new FragmentOutput.SlicedAggregation(
                        each.cube().columns().stream().map(columns::indexOf).toList(),
                        each.cube().filter(),
                        each.cube().dimensions(),
                        each.cube().aggregates(),
                        each.cube().createContext(),
                        each.slices().stream()
                                .mapToInt(slices::indexOf)
                                .distinct()
                                .sorted()
                                .toArray(),
                        each.maxTableBytes()))
                .toList();
        return new Fragment(
                table,
                columns,
                createBounds(table, slices),
                new EvaluationContext(0, "UTC", ""),
                List.of(),
                new FragmentOutput.SlicedAggregates(
                        time,
                        slices.stream().mapToLong(Slice::start).toArray(),
                        slices.stream().mapToLong(Slice::end).toArray(),
                        aggregations));
    }

    /** Returns a fragment that outputs {@code columns}, which include the time, of the rows in a bounded slice. */
    static Fragment createRowFragment(TableDefinition table, List<Integer> columns, Slice slice) {
        return createSliceFragment(
                table,
                columns,
                slice,
                new FragmentOutput.TaggedRows(
                        columns.indexOf(Slice.findTimeColumn(table).orElseThrow())));
    }

    /** Returns a fragment that outputs all rows of {@code slice}, or at least {@code limit} of them. */
    static Fragment createLatestRowsFragment(TableDefinition table, Slice slice, int limit) {
        return createSliceFragment(
                table,
                listIndexes(table.columns().size()),
                slice,
                new FragmentOutput.TopN(
                        ColumnMapping.createReferences(table.getColumnTypes(), 0),
                        List.of(new SortKey(Slice.findTimeColumn(table).orElseThrow(), true, false)),
                        limit,
                        true));
    }

    private static Fragment createSliceFragment(
            TableDefinition table, List<Integer> columns, Slice slice, FragmentOutput output) {
        Expression time = addTime(table, new ArrayList<>(columns));
        Expression predicate = isWithin(
                time,
                new Expression.Constant(new Value(time.type(), slice.start())),
                new Expression.Constant(new Value(time.type(), slice.end())));
        return new Fragment(
                table,
                columns,
                createBounds(table, List.of(slice)),
                new EvaluationContext(0, "UTC", ""),
                List.of(new Stage.Filter(predicate, listIndexes(columns.size()))),
                output);
    }

    /** Returns a row's time, and adds the time column to {@code columns} if it is missing. */
    private static Expression addTime(TableDefinition table, List<Integer> columns) {
        OptionalInt timeColumn = Slice.findTimeColumn(table);
        if (timeColumn.isEmpty()) {
            return new Expression.Constant(Value.ofBigint(0));
        }
        if (!columns.contains(timeColumn.getAsInt())) {
            columns.add(timeColumn.getAsInt());
        }
        return new ColumnReference(columns.indexOf(timeColumn.getAsInt()), table.getColumnType(timeColumn.getAsInt()));
    }

    private static Expression isWithin(Expression time, Expression start, Expression end) {
        return Expressions.and(List.of(Expressions.compare(">=", time, start), Expressions.compare("<", time, end)));
    }

    private static ScanBounds createBounds(TableDefinition table, List<Slice> slices) {
        if (slices.getFirst().start() == Slice.NULL_TIME) {
            return ScanBounds.ALL;
        }
        int column = Slice.findTimeColumn(table).orElseThrow();
        DataType type = table.getColumnType(column);
        return new ScanBounds(Map.of(
                column,
                slices.stream()
                        .map(slice -> new ValueRange(new Value(type, slice.start()), new Value(type, slice.end() - 1)))
                        .toList()));
    }

    private static List<Integer> listIndexes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
