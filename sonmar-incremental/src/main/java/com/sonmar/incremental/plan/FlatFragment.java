package com.sonmar.incremental.plan;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregating fragment whose expressions all use one numbering of columns: the table's, and then those of each join's
 * build side.
 *
 * @param conjuncts those of every filter; each commutes with the joins whose columns it does not read
 */
public record FlatFragment(
        Fragment fragment,
        List<Expression> conjuncts,
        List<Join> joins,
        List<Expression> groupKeys,
        List<AggregateCall> aggregates) {
    record Join(JoinType type, Batch build, int firstColumn, Expression condition) {
        int getEndColumn() {
            return firstColumn + build.columns().size();
        }
    }

    /** Returns null unless the fragment aggregates table columns with expressions that depend only on their input. */
    public static @Nullable FlatFragment flatten(Fragment fragment) {
        if (!(fragment.output() instanceof FragmentOutput.PartialAggregate output)
                || fragment.columns().stream().anyMatch(column -> column < 0)) {
            return null;
        }
        List<Integer> columns = fragment.columns();
        List<Expression> conjuncts = new ArrayList<>();
        List<Join> joins = new ArrayList<>();
        for (Stage stage : fragment.stages()) {
            switch (stage) {
                case Stage.Filter filter -> {
                    conjuncts.addAll(
                            Expressions.splitConjuncts(Expressions.remapColumns(filter.predicate(), columns::get)));
                    columns = filter.outputColumns().stream().map(columns::get).toList();
                }
                case Stage.Join join -> {
                    int firstColumn = joins.isEmpty()
                            ? fragment.table().columns().size()
                            : joins.getLast().getEndColumn();
                    List<Integer> pairColumns = new ArrayList<>(columns);
                    IntStream.range(0, join.build().columns().size())
                            .forEach(column -> pairColumns.add(firstColumn + column));
                    joins.add(new Join(
                            join.joinType(),
                            join.build(),
                            firstColumn,
                            Expressions.remapColumns(join.condition(), pairColumns::get)));
                    columns =
                            join.outputColumns().stream().map(pairColumns::get).toList();
                }
            }
        }
        IntUnaryOperator mapping = columns::get;
        FlatFragment flat = new FlatFragment(
                fragment,
                conjuncts,
                joins,
                Plans.rewriteAll(output.groupKeys(), key -> Expressions.remapColumns(key, mapping)),
                Plans.rewriteCalls(output.aggregates(), expression -> Expressions.remapColumns(expression, mapping)));
        return flat.listExpressions().stream().anyMatch(FunctionResolver::dependsOnStatement) ? null : flat;
    }

    FlatFragment withFragment(Fragment newFragment) {
        return new FlatFragment(newFragment, conjuncts, joins, groupKeys, aggregates);
    }

    /** Applies {@code rewriter} to each expression, in an order that depends only on the fragment's structure. */
    FlatFragment rewriteExpressions(UnaryOperator<Expression> rewriter) {
        return new FlatFragment(
                fragment,
                Plans.rewriteAll(conjuncts, rewriter),
                joins.stream()
                        .map(join -> new Join(join.type, join.build, join.firstColumn, rewriter.apply(join.condition)))
                        .toList(),
                Plans.rewriteAll(groupKeys, rewriter),
                Plans.rewriteCalls(aggregates, rewriter));
    }

    RowRestriction findRestriction() {
        return RowRestriction.find(conjuncts);
    }

    List<Expression> listExpressions() {
        List<Expression> expressions = new ArrayList<>(conjuncts);
        joins.forEach(join -> expressions.add(join.condition()));
        expressions.addAll(groupKeys);
        for (AggregateCall call : aggregates) {
            expressions.addAll(call.arguments());
            expressions.add(Objects.requireNonNullElse(call.filter(), Expressions.TRUE));
        }
        return expressions;
    }

    boolean readsTable(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.ColumnReference column
                        && column.index() < fragment.table().columns().size());
    }

    boolean readsJoin(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.ColumnReference column
                        && column.index() >= fragment.table().columns().size());
    }

    boolean isTime(Expression expression) {
        return expression instanceof Expression.ColumnReference column
                && Integer.valueOf(column.index()).equals(fragment.table().timeColumn());
    }

    /** Returns {@code expression} as a comparison of the time column with a value that reads no table column, if it is one. */
    @Nullable
    TimeComparison findTimeComparison(Expression expression) {
        if (expression instanceof Expression.Call(String symbol, List<Expression> arguments, DataType _)
                && TimeComparison.SYMBOLS.contains(symbol)) {
            for (int side = 0; side < 2; side++) {
                if (isTime(arguments.get(side)) && !readsTable(arguments.get(1 - side))) {
                    return new TimeComparison(symbol, side == 0, arguments.get(1 - side));
                }
            }
        }
        return null;
    }

    record TimeComparison(String symbol, boolean isTimeOnLeft, Expression bound) {
        static final Set<String> SYMBOLS = Set.of("<", "<=", ">", ">=", "=", "<>");

        /** Adds the times at which the comparison with {@code value} can differ from its result one microsecond earlier. */
        void addBreakpoints(long value, Set<Long> breakpoints) {
            boolean changesAtValue = isTimeOnLeft
                    ? symbol.equals("<") || symbol.equals(">=")
                    : symbol.equals(">") || symbol.equals("<=");
            boolean isEquality = symbol.equals("=") || symbol.equals("<>");
            if (changesAtValue || isEquality) {
                breakpoints.add(value);
            }
            if (!changesAtValue) {
                breakpoints.add(value + 1);
            }
        }
    }
}
