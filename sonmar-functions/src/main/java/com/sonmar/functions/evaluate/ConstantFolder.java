package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates constant subexpressions with the kernels that evaluate rows, and simplifies what remains. As in
 * PostgreSQL, a constant subexpression that fails raises its error unless a constant condition makes it unreachable.
 */
public final class ConstantFolder {
    private static final Batch ONE_ROW = new Batch(List.of(), 1);

    private final EvaluationContext context;

    private final boolean defersErrors;
    private final FoldingLimit limit;

    private ConstantFolder(EvaluationContext context, boolean defersErrors, FoldingLimit limit) {
        this.limit = limit;
        this.defersErrors = defersErrors;
        this.context = context;
    }

    /**
     * Returns an equivalent expression of the same type. A comparison with a constant has the constant on the right
     * and, where that is exact, no cast on the left, so that it can prune files.
     */
    public static Expression fold(Expression expression, EvaluationContext context) {
        return fold(expression, context, new FoldingLimit());
    }

    /** Folds one of several expressions that share {@code limit}. */
    public static Expression fold(Expression expression, EvaluationContext context, FoldingLimit limit) {
        return new ConstantFolder(context, false, limit).foldNode(expression);
    }

    /** Like {@link #fold}, but a constant subexpression that fails raises its error only if a row reaches it. */
    public static Expression foldDeferringErrors(Expression expression, EvaluationContext context) {
        return foldDeferringErrors(expression, context, new FoldingLimit());
    }

    public static Expression foldDeferringErrors(Expression expression, EvaluationContext context, FoldingLimit limit) {
        return new ConstantFolder(context, true, limit).foldNode(expression);
    }

    /** Returns the value of an expression without column references or parameters. */
    public static Value evaluate(Expression expression, EvaluationContext context) {
        Expression folded = fold(expression, context);
        return folded instanceof Constant(Value value) ? value : evaluateFolded(folded, context);
    }

    static Value evaluateFolded(Expression expression, EvaluationContext context) {
        return new Value(
                expression.type(),
                ExpressionCompiler.compileFolded(expression, context)
                        .evaluate(ONE_ROW)
                        .getObject(0));
    }

    private Expression foldNode(Expression expression) {
        limit.addNode(expression);
        return switch (expression) {
            case Expression.ColumnReference _, Constant _, Expression.Parameter _, Expression.Volatile _ -> expression;
            case Logical logical when logical.operator() != LogicalOperator.NOT -> foldLogical(logical);
            case Case branches -> foldCase(branches);
            case Coalesce coalesce -> foldCoalesce(coalesce);
            default -> {
                List<Expression> children = Transforms.mapList(Expressions.getChildren(expression), this::foldNode);
                Expression folded = foldOperation(Expressions.withChildren(expression, children), children);
                // The size of a parsed literal, such as an array, is proportional to its text.
                if (folded instanceof Constant
                        && !(expression instanceof Expression.Cast cast && cast.operand() instanceof Constant)) {
                    limit.addResult(folded, children);
                }
                yield folded;
            }
        };
    }

    private Expression foldOperation(Expression expression, List<Expression> children) {
        if (FunctionResolver.isVolatileCall(expression)) {
            return expression;
        }
        boolean hasNullChild = false;
        boolean isConstant = true;
        for (Expression child : children) {
            hasNullChild |= isNullConstant(child);
            isConstant &= child instanceof Constant;
        }
        if (hasNullChild
                && expression instanceof Call call
                && !FunctionResolver.getFunction(call).traits().contains(Trait.ACCEPTS_NULL)) {
            return new Constant(Value.ofNull(expression.type()));
        }
        if (isConstant) {
            return evaluateOperation(expression);
        }
        return switch (expression) {
            case Logical _ -> negate(children.getFirst());
            case Expression.Cast cast when cast.operand().type().equals(cast.type()) -> cast.operand();
            case Expression.Cast cast -> NumericNarrowing.mergeCasts(cast);
            case Expression.In in -> new ComparisonSimplifier(context).simplifyIn(in);
            case Call call -> new ComparisonSimplifier(context).simplifyCall(NumericNarrowing.narrow(call));
            default -> expression;
        };
    }

    private Expression evaluateOperation(Expression expression) {
        try {
            return new Constant(LiteralCasts.findValue(expression, context.timeZone())
                    .orElseGet(() -> evaluateFolded(expression, context)));
        } catch (SonmarException e) {
            if (!defersErrors) {
                throw e;
            }
            List<Expression> arguments = List.of(
                    new Constant(Value.ofText(e.getState().name())),
                    new Constant(Value.ofText(String.valueOf(e.getMessage()))));
            return Expressions.cast(new Call("deferred error", arguments, DataType.TEXT), expression.type());
        }
    }

    private static Expression negate(Expression operand) {
        ComparisonOperator operator = ComparisonOperator.find(operand);
        if (operator != null) {
            return new Call(operator.negate().getSymbol(), Expressions.getChildren(operand), DataType.BOOLEAN);
        }
        return operand instanceof Logical logical && logical.operator() == LogicalOperator.NOT
                ? logical.operands().getFirst()
                : Expressions.not(operand);
    }

    private Expression foldLogical(Logical logical) {
        boolean isAnd = logical.operator() == LogicalOperator.AND;
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : logical.operands()) {
            Expression folded = foldNode(operand);
            if (folded.equals(isAnd ? Expressions.FALSE : Expressions.TRUE)) {
                return folded;
            }
            if (folded instanceof Logical nested && nested.operator() == logical.operator()) {
                operands.addAll(nested.operands());
            } else if (!folded.equals(isAnd ? Expressions.TRUE : Expressions.FALSE)) {
                operands.add(folded);
            }
        }
        if (!operands.isEmpty() && operands.stream().allMatch(ConstantFolder::isNullConstant)) {
            return new Constant(Value.ofNull(DataType.BOOLEAN));
        }
        return isAnd ? Expressions.and(operands) : Expressions.or(operands);
    }

    private Expression foldCase(Case branches) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        Expression otherwise = branches.otherwise();
        for (int i = 0; i < branches.conditions().size(); i++) {
            Expression condition = foldNode(branches.conditions().get(i));
            Expression result = Expressions.cast(branches.results().get(i), branches.type());
            if (condition.equals(Expressions.TRUE)) {
                otherwise = result;
                break;
            }
            if (!(condition instanceof Constant)) {
                conditions.add(condition);
                results.add(foldNode(result));
            }
        }
        otherwise = foldNode(otherwise);
        return conditions.isEmpty() ? otherwise : new Case(List.copyOf(conditions), List.copyOf(results), otherwise);
    }

    private Expression foldCoalesce(Coalesce coalesce) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : coalesce.operands()) {
            Expression folded = foldNode(Expressions.cast(operand, coalesce.type()));
            if (!isNullConstant(folded)) {
                operands.add(folded);
                if (folded instanceof Constant) {
                    break;
                }
            }
        }
        if (operands.isEmpty()) {
            return new Constant(Value.ofNull(coalesce.type()));
        }
        return operands.size() == 1 ? operands.getFirst() : new Coalesce(List.copyOf(operands));
    }

    private static boolean isNullConstant(Expression expression) {
        return expression instanceof Constant(Value value) && value.object() == null;
    }
}
