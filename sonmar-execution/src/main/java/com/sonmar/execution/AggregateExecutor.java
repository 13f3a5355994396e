package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.Percentiles;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs aggregations: each branch of the input computes partial states, which are merged here. A DISTINCT or
 * ordered-set aggregate instead groups by its argument too, in a concurrent pass of its own.
 */
final class AggregateExecutor {
    private static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateFunction.COUNT.getId(), List.of(), false, null, DataType.BIGINT);

    private final PipelineRunner runner;
    private final EvaluationContext context;
    private final MemoryBudget budget;

    AggregateExecutor(PipelineRunner runner, EvaluationContext context, MemoryBudget budget) {
        this.runner = runner;
        this.context = context;
        this.budget = budget;
    }

    /** Returns the groups, ordered by key. */
    Relation executeAggregate(Relation input, List<Expression> keys, List<AggregateCall> calls) {
        // The aggregates that share a pass have one distinct argument; the empty list stands for none.
        Map<List<Expression>, List<AggregateCall>> passes = new LinkedHashMap<>();
        for (AggregateCall call : calls) {
            passes.computeIfAbsent(findGroupedArgument(call), _ -> new ArrayList<>())
                    .add(call);
        }
        if (passes.isEmpty()) {
            passes.put(List.of(), List.of());
        }
        List<Batch> results = Lists.mapConcurrently(List.copyOf(passes.entrySet()), pass -> {
            Batch groups = pass.getKey().isEmpty()
                    ? mergePartials(input, keys, pass.getValue())
                    : aggregateDistinctValues(input, keys, pass.getKey().getFirst(), pass.getValue());
            // All passes find the same groups, so sorting aligns their rows.
            return passes.size() == 1 ? groups : sortByKeys(groups, keys.size());
        });
        List<Vector> columns = new ArrayList<>(results.getFirst().columns().subList(0, keys.size()));
        List<DataType> types = new ArrayList<>(ColumnMapping.getTypes(keys));
        List<List<AggregateCall>> callsByPass = List.copyOf(passes.values());
        for (AggregateCall call : calls) {
            int pass = callsByPass.indexOf(passes.get(findGroupedArgument(call)));
            columns.add(results.get(pass)
                    .getColumn(keys.size() + callsByPass.get(pass).indexOf(call)));
            types.add(call.type());
        }
        return Relation.of(new Batch(columns, results.getFirst().rowCount()), types)
                .mapBranches(branch -> keys.isEmpty()
                        ? branch
                        : branch.withOrder(branch.outputs().subList(0, keys.size()).stream()
                                .map(OrderKey::createAscending)
                                .toList()));
    }

    /** Returns each distinct value of {@code keys} with its row count, in no particular order. */
    Batch countRows(Relation input, List<Expression> keys) {
        return mergePartials(input, keys, List.of(COUNT_ROWS));
    }

    private Batch mergePartials(Relation input, List<Expression> keys, List<AggregateCall> calls) {
        ConditionalSums sums = new ConditionalSums(input, calls, context);
        return sums.combineResults(mergeParts(sums.getInput(), keys, sums.getParts()));
    }

    private Batch mergeParts(Relation input, List<Expression> keys, List<AggregateCall> calls) {
        List<AggregateCall> narrowedCalls =
                calls.stream().map(call -> narrowArgument(input, call)).toList();
        GroupTable table = new GroupTable(ColumnMapping.getTypes(keys), narrowedCalls);
        try (MemoryBudget.Reservation memory = budget.createReservation()) {
            runner.runBranches(input, branch -> createPartialAggregate(branch, keys, narrowedCalls), states -> {
                table.mergeStates(states);
                memory.resize(table.getSizeInBytes());
            });
        }
        return runner.retainRows(table.getResults());
    }

    private FragmentOutput createPartialAggregate(Pipeline branch, List<Expression> keys, List<AggregateCall> calls) {
        return new FragmentOutput.PartialAggregate(
                Plans.rewriteAll(keys, key -> branch.bindExpression(key, context)),
                Plans.rewriteCalls(calls, expression -> branch.bindExpression(expression, context)));
    }

    /** Lets a sum read a narrow decimal rather than its cast to the unconstrained type, which is boxed. */
    private AggregateCall narrowArgument(Relation input, AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        if ((function != AggregateFunction.SUM && function != AggregateFunction.AVG)
                || !call.arguments().getFirst().type().equals(DataType.NUMERIC)) {
            return call;
        }
        Expression argument = call.arguments().getFirst();
        List<DataType> operandTypes = input.branches().stream()
                .map(branch -> branch.bindExpression(argument, context))
                .map(bound ->
                        bound instanceof Expression.Cast cast ? cast.operand().type() : bound.type())
                .distinct()
                .toList();
        DataType narrowType = operandTypes.getFirst();
        if (operandTypes.size() > 1 || narrowType.kind() != TypeKind.NUMERIC || narrowType.scale() < 0) {
            return call;
        }
        // Folding removes the pair of casts.
        return new AggregateCall(
                call.function(), List.of(Expressions.cast(argument, narrowType)), false, call.filter(), call.type());
    }

    private Batch aggregateDistinctValues(
            Relation input, List<Expression> keys, Expression argument, List<AggregateCall> calls) {
        List<Expression> extendedKeys = Lists.concatenate(keys, List.of(argument));
        Batch valueCounts = countRows(input, extendedKeys);
        List<DataType> types = ColumnMapping.getTypes(extendedKeys);
        List<Expression> references = ColumnMapping.createReferences(types, 0);
        List<AggregateCall> distinctCalls = new ArrayList<>();
        for (AggregateCall call : calls) {
            if (!isOrderedSet(call)) {
                List<Expression> arguments = new ArrayList<>(call.arguments());
                arguments.set(0, references.getLast());
                distinctCalls.add(new AggregateCall(call.function(), arguments, false, null, call.type()));
            }
        }
        Batch groups = mergePartials(
                Relation.of(Batches.sliceColumns(valueCounts, 0, types.size()), types),
                references.subList(0, keys.size()),
                distinctCalls);
        if (distinctCalls.size() == calls.size()) {
            return groups;
        }
        Batch sortedCounts = sortByKeys(valueCounts, types.size());
        List<Vector> columns = new ArrayList<>(sortByKeys(groups, keys.size()).columns());
        for (int index = 0; index < calls.size(); index++) {
            if (isOrderedSet(calls.get(index))) {
                columns.add(keys.size() + index, Percentiles.computeResults(calls.get(index), sortedCounts));
            }
        }
        return new Batch(columns, groups.rowCount());
    }

    /** Returns the expression by which {@code call} must group, if any. It is NULL where the filter rejects a row. */
    private static List<Expression> findGroupedArgument(AggregateCall call) {
        if (!call.distinct() && !isOrderedSet(call)) {
            return List.of();
        }
        Expression argument = call.arguments().getFirst();
        Expression filter = call.filter();
        Expression nullValue = new Expression.Constant(Value.ofNull(argument.type()));
        return List.of(filter == null ? argument : new Expression.Case(List.of(filter), List.of(argument), nullValue));
    }

    private static boolean isOrderedSet(AggregateCall call) {
        return AggregateFunction.forCall(call).isOrderedSet();
    }

    private static Batch sortByKeys(Batch batch, int keyCount) {
        return batch.select(RowSorter.sortRows(batch, RowSorter.createAscendingKeys(keyCount)), batch.rowCount());
    }
}
