package com.sonmar.functions.expression;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.In;
import com.sonmar.functions.expression.Expression.IsNull;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.functions.expression.Expression.Parameter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds, traverses and rewrites expression trees. */
public final class Expressions {
    public static final Expression TRUE = new Constant(Value.ofBoolean(true));
    public static final Expression FALSE = new Constant(Value.ofBoolean(false));

    private Expressions() {}

    /** Returns the direct subexpressions. Those of a CASE are its conditions, its results and its ELSE result. */
    public static List<Expression> getChildren(Expression expression) {
        return switch (expression) {
            case ColumnReference _, Constant _, Parameter _ -> List.of();
            case Call call -> call.arguments();
            case Expression.Volatile call -> call.outerRows();
            case Cast cast -> List.of(cast.operand());
            case Logical logical -> logical.operands();
            case IsNull isNull -> List.of(isNull.operand());
            case Coalesce coalesce -> coalesce.operands();
            case In in ->
                Stream.concat(Stream.of(in.operand()), in.candidates().stream()).toList();
            case Case branches ->
                Stream.of(branches.conditions(), branches.results(), List.of(branches.otherwise()))
                        .flatMap(List::stream)
                        .toList();
        };
    }

    /** Returns {@code expression} with {@code children}, which are in the order of {@link #getChildren}. */
    public static Expression withChildren(Expression expression, List<Expression> children) {
        return switch (expression) {
            case ColumnReference _, Constant _, Parameter _ -> expression;
            case Call call -> new Call(call.function(), List.copyOf(children), call.type());
            case Expression.Volatile call ->
                new Expression.Volatile(call.function(), call.callSite(), List.copyOf(children), call.type());
            case Cast cast -> new Cast(children.getFirst(), cast.type(), cast.context());
            case Logical logical -> new Logical(logical.operator(), List.copyOf(children));
            case IsNull _ -> new IsNull(children.getFirst());
            case Coalesce _ -> new Coalesce(List.copyOf(children));
            case In _ -> new In(children.getFirst(), List.copyOf(children.subList(1, children.size())));
            case Case _ -> {
                int branchCount = children.size() / 2;
                yield new Case(
                        List.copyOf(children.subList(0, branchCount)),
                        List.copyOf(children.subList(branchCount, 2 * branchCount)),
                        children.getLast());
            }
        };
    }

    /** Applies {@code rule} to every node, children first. The result of {@code rule} is not visited again. */
    public static Expression rewrite(Expression expression, UnaryOperator<Expression> rule) {
        if (isLeaf(expression)) {
            return rule.apply(expression);
        }
        List<Expression> children = getChildren(expression);
        List<Expression> rewritten = new ArrayList<>(children.size());
        boolean changed = false;
        for (Expression child : children) {
            rewritten.add(rewrite(child, rule));
            changed |= rewritten.getLast() != child;
        }
        return rule.apply(changed ? withChildren(expression, rewritten) : expression);
    }

    /** Returns whether {@code expression} or any node below it satisfies {@code predicate}. */
    public static boolean anyMatch(Expression expression, Predicate<Expression> predicate) {
        if (predicate.test(expression)) {
            return true;
        }
        for (Expression child : getChildren(expression)) {
            if (anyMatch(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    public static boolean containsVolatile(Expression expression) {
        return anyMatch(expression, Expression.Volatile.class::isInstance);
    }

    /** Replaces each parameter by its value, cast to the parameter's type. */
    public static Expression bindParameters(Expression expression, List<Value> values) {
        return rewrite(expression, node -> {
            if (!(node instanceof Parameter(int index, DataType type)) || index < 0) {
                return node;
            }
            if (index >= values.size()) {
                throw SqlState.UNDEFINED_PARAMETER.toException("there is no parameter $%d", index + 1);
            }
            return cast(new Constant(values.get(index)), type);
        });
    }

    /** Returns the indexes of the input columns that {@code expression} reads. */
    public static BitSet getReferencedColumns(Expression expression) {
        BitSet columns = new BitSet();
        addReferencedColumns(expression, columns);
        return columns;
    }

    private static void addReferencedColumns(Expression expression, BitSet columns) {
        if (expression instanceof ColumnReference column) {
            columns.set(column.index());
        } else {
            for (Expression child : getChildren(expression)) {
                addReferencedColumns(child, columns);
            }
        }
    }

    /** Replaces each column index by the one that {@code mapping} gives. */
    public static Expression remapColumns(Expression expression, IntUnaryOperator mapping) {
        return rewrite(
                expression,
                node -> node instanceof ColumnReference(int index, DataType type)
                        ? new ColumnReference(mapping.applyAsInt(index), type)
                        : node);
    }

    /** Replaces each column reference by the element of {@code columns} at its index. */
    public static Expression substituteColumns(Expression expression, List<Expression> columns) {
        return rewrite(expression, node -> node instanceof ColumnReference column ? columns.get(column.index()) : node);
    }

    /** Returns the operands of nested ANDs; none for the constant TRUE. */
    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof Logical logical && logical.operator() == LogicalOperator.AND) {
            List<Expression> conjuncts = new ArrayList<>();
            for (Expression operand : logical.operands()) {
                conjuncts.addAll(splitConjuncts(operand));
            }
            return conjuncts;
        }
        return predicate.equals(TRUE) ? List.of() : List.of(predicate);
    }

    /** Returns the conjunction of {@code operands}; TRUE if there are none. */
    public static Expression and(List<Expression> operands) {
        return operands.isEmpty() ? TRUE : combine(LogicalOperator.AND, operands);
    }

    /** Returns the disjunction of {@code operands}; FALSE if there are none. */
    public static Expression or(List<Expression> operands) {
        return operands.isEmpty() ? FALSE : combine(LogicalOperator.OR, operands);
    }

    public static Expression not(Expression operand) {
        return new Logical(LogicalOperator.NOT, List.of(operand));
    }

    /** Returns the comparison {@code symbol} of two operands of one type kind. */
    public static Expression compare(String symbol, Expression left, Expression right) {
        return new Call(symbol, List.of(left, right), DataType.BOOLEAN);
    }

    /** Returns {@code operand} converted to {@code type}, without checking that the conversion exists. */
    public static Expression cast(Expression operand, DataType type) {
        return operand.type().equals(type) ? operand : new Cast(operand, type, CastContext.IMPLICIT);
    }

    private static Expression combine(LogicalOperator operator, List<Expression> operands) {
        return operands.size() == 1 ? operands.getFirst() : new Logical(operator, List.copyOf(operands));
    }

    private static boolean isLeaf(Expression expression) {
        return expression instanceof ColumnReference
                || expression instanceof Constant
                || expression instanceof Parameter;
    }
}
