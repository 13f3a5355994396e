package com.sonmar.functions.evaluate;

import com.google.common.collect.Sets;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.In;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.CallSite;
import com.sonmar.functions.scalar.Casts;
import com.sonmar.functions.scalar.Kernel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compiles expressions without parameters into vectorized evaluators and filters. */
public final class ExpressionCompiler {
    /** Each argument's size is bounded by itself. The further arguments of a call are also bounded together. */
    private static final int MAX_UNCOUNTED_ARGUMENT_COUNT = 4;

    /** Of the further arguments of one row. A function holds several copies of them. */
    private static final long MAX_ROW_ARGUMENT_BYTES =
            Math.max(2 * GrowthLimit.MAX_GROWTH_BYTES, HeapLimit.COMPUTED_ROW.getBytes() / 4);

    /** One batch of an expression with a million nodes takes seconds. */
    private static final int KERNELS_PER_INTERRUPT_CHECK = 256;

    private final EvaluationContext context;
    /** False below a {@link DictionaryEvaluator}, whose input has no dictionary that is worth using. */
    private final boolean usesDictionaries;

    private int kernelCount;

    private ExpressionCompiler(EvaluationContext context, boolean usesDictionaries) {
        this.context = context;
        this.usesDictionaries = usesDictionaries;
    }

    public static Evaluator compile(Expression expression, EvaluationContext context) {
        return compileFolded(ConstantFolder.fold(expression, context), context);
    }

    /** Compiles expressions whose constants are bounded together. */
    public static List<Evaluator> compileAll(List<Expression> expressions, EvaluationContext context) {
        FoldingLimit limit = new FoldingLimit();
        return Transforms.mapList(
                expressions, expression -> compileFolded(ConstantFolder.fold(expression, context, limit), context));
    }

    public static RowFilter compileFilter(Expression predicate, EvaluationContext context) {
        return new ExpressionCompiler(context, true).createFilter(ConstantFolder.fold(predicate, context));
    }

    static Evaluator compileFolded(Expression expression, EvaluationContext context) {
        return new SplittingEvaluator(
                expression.type(), new ExpressionCompiler(context, true).createEvaluator(expression));
    }

    private RowFilter createFilter(Expression predicate) {
        return switch (predicate) {
            case Logical logical
            when logical.operator() == Expression.LogicalOperator.AND ->
                RowFilters.intersect(createFilters(logical.operands()));
            case Logical logical
            when logical.operator() == Expression.LogicalOperator.OR && findDictionaryColumn(predicate) == null ->
                RowFilters.unite(createFilters(logical.operands()));
            case Logical logical
            when logical.operator() == Expression.LogicalOperator.NOT
                    && logical.operands().getFirst() instanceof Expression.IsNull(ColumnReference column) ->
                RowFilters.selectNulls(createEvaluator(column), false);
            case Expression.IsNull(ColumnReference column) -> RowFilters.selectNulls(createEvaluator(column), true);
            default -> createSimpleFilter(predicate);
        };
    }

    private List<RowFilter> createFilters(List<Expression> predicates) {
        return Transforms.mapList(predicates, predicate -> createFilter(Expressions.cast(predicate, DataType.BOOLEAN)));
    }

    private static @Nullable ColumnReference findDictionaryColumn(Expression expression) {
        return DictionaryEvaluator.findOnlyColumn(expression, type -> type.getRepresentation() == Representation.BYTES);
    }

    private RowFilter createSimpleFilter(Expression predicate) {
        RangeFilter range = RangeFilter.match(predicate);
        if (range != null) {
            return range;
        }
        Evaluator evaluator = createEvaluator(predicate);
        return evaluator instanceof DictionaryEvaluator dictionaryEvaluator
                        && dictionaryEvaluator.canEvaluateUnusedEntries()
                        && FunctionResolver.isLeakproof(predicate)
                ? RowFilters.selectAmongAll(dictionaryEvaluator::selectRows)
                : RowFilters.selectTrue(new SplittingEvaluator(DataType.BOOLEAN, evaluator));
    }

    private Evaluator createEvaluator(Expression expression) {
        ColumnReference column = usesDictionaries
                ? DictionaryEvaluator.findOnlyColumn(
                        expression,
                        type -> type.getRepresentation() == Representation.BYTES || TimeGranules.isTimestamp(type))
                : null;
        if (column != null && !TimeGranules.isTimestamp(column.type())) {
            return new DictionaryEvaluator(column.index(), column.type().kind(), createEntryEvaluator(expression));
        }
        long granuleMicros = column == null ? 0 : TimeGranules.findGranuleMicros(expression, context);
        if (column != null && granuleMicros > 0) {
            return new GranuleEvaluator(column.index(), granuleMicros, createEntryEvaluator(expression));
        }
        return switch (expression) {
            case ColumnReference(int index, DataType _) ->
                (batch, rows, count) -> Selections.selectColumn(batch, index, rows, count);
            case Constant(Value value) -> new ConstantEvaluator(value);
            case Expression.Parameter(int index, DataType _) ->
                throw SqlState.UNDEFINED_PARAMETER.toException("no value is bound to parameter $%d", index + 1);
            case Call call -> createCallEvaluator(call);
            case Expression.Volatile call ->
                throw new IllegalArgumentException("the call has no row identity: " + call);
            case Cast cast ->
                applyKernel(
                        Casts.createKernel(cast.operand().type(), cast.type(), cast.context(), context),
                        List.of(cast.operand()));
            case Logical logical -> createLogicalEvaluator(logical);
            case Expression.IsNull(Expression operand) -> applyKernel(LogicalEvaluator::testNull, List.of(operand));
            case In in -> createInEvaluator(in);
            case Expression.Case branches ->
                new CaseEvaluator(
                        branches.type(),
                        createFilters(branches.conditions()),
                        createEvaluators(branches.results(), branches.type()),
                        createEvaluator(branches.otherwise()),
                        isTrivial(branches.otherwise()));
            case Expression.Coalesce coalesce ->
                new CoalesceEvaluator(coalesce.type(), createEvaluators(coalesce.operands(), coalesce.type()));
        };
    }

    /** Returns whether {@code expression} is a constant, or a column of longs with at most a cast that cannot fail. */
    private static boolean isTrivial(Expression expression) {
        Expression source =
                expression instanceof Cast cast && cast.type().equals(DataType.NUMERIC) ? cast.operand() : expression;
        return expression instanceof Constant
                || (source instanceof ColumnReference && source.type().getRepresentation() == Representation.LONG);
    }

    /** Returns the evaluator of an expression of one column, for that column's distinct entries. */
    private Evaluator createEntryEvaluator(Expression expression) {
        return new SplittingEvaluator(
                expression.type(),
                new ExpressionCompiler(context, false).createEvaluator(Expressions.remapColumns(expression, _ -> 0)));
    }

    private Evaluator createCallEvaluator(Call call) {
        Call resolved = (Call) FunctionResolver.createCall(call.function(), call.arguments());
        if (!resolved.type().equals(call.type())) {
            return createEvaluator(Expressions.cast(resolved, call.type()));
        }
        CallSite site = new CallSite(resolved.arguments(), resolved.type(), context);
        return applyKernel(
                FunctionResolver.getFunction(resolved).kernelFactory().apply(site), resolved.arguments());
    }

    private Evaluator createLogicalEvaluator(Logical logical) {
        if (logical.operator() == Expression.LogicalOperator.NOT) {
            return applyKernel(LogicalEvaluator::negate, logical.operands());
        }
        return new LogicalEvaluator(logical.operator(), createEvaluators(logical.operands(), DataType.BOOLEAN));
    }

    private Evaluator createInEvaluator(In in) {
        List<Value> values = new ArrayList<>();
        List<Expression> alternatives = new ArrayList<>();
        for (Expression candidate : in.candidates()) {
            // Equal jsonb values may differ in their bytes, as 1 and 1.0 do, so they cannot be hashed.
            if (candidate instanceof Constant(Value value)
                    && value.type().kind() != TypeKind.JSONB
                    && value.type().equals(in.operand().type())) {
                values.add(value);
            } else {
                alternatives.add(Expressions.compare("=", in.operand(), candidate));
            }
        }
        if (alternatives.isEmpty()) {
            return applyKernel(new InListKernel(values), List.of(in.operand()));
        }
        if (!values.isEmpty()) {
            alternatives.addFirst(new In(
                    in.operand(), values.stream().<Expression>map(Constant::new).toList()));
        }
        return createEvaluator(Expressions.or(alternatives));
    }

    private List<Evaluator> createEvaluators(List<Expression> expressions, DataType type) {
        return expressions.stream()
                .map(expression -> createEvaluator(Expressions.cast(expression, type)))
                .toList();
    }

    private Evaluator applyKernel(Kernel kernel, List<Expression> arguments) {
        Evaluator[] evaluators = arguments.stream().map(this::createEvaluator).toArray(Evaluator[]::new);
        boolean[] isFirstUse = findFirstUses(arguments);
        boolean checksInterrupt = ++kernelCount % KERNELS_PER_INTERRUPT_CHECK == 0;
        if (checksInterrupt) {
            Futures.checkInterrupted();
        }
        return (batch, rows, count) -> {
            if (checksInterrupt) {
                Futures.checkInterrupted();
            }
            Vector[] values = new Vector[evaluators.length];
            long computedBytes = 0;
            for (int i = 0; i < values.length; i++) {
                values[i] = evaluators[i].evaluate(batch, rows, count);
                if (i >= MAX_UNCOUNTED_ARGUMENT_COUNT
                        && (!isFirstUse[i] || (count > 1 && arguments.get(i) instanceof Constant))) {
                    computedBytes += count > 1 && !(arguments.get(i) instanceof ColumnReference)
                            ? values[i].getSizeInBytes()
                            : values[i].getFlatSizeInBytes();
                    if (computedBytes > (count > 1 ? GrowthLimit.MAX_GROWTH_BYTES : MAX_ROW_ARGUMENT_BYTES)) {
                        throw new VectorTooLargeException();
                    }
                }
            }
            return kernel.apply(values, count);
        };
    }

    /** Returns whether each of {@code arguments} is the first use of a column or a constant, whose value exists before the call. */
    private static boolean[] findFirstUses(List<Expression> arguments) {
        boolean[] isFirstUse = new boolean[arguments.size()];
        if (isFirstUse.length > MAX_UNCOUNTED_ARGUMENT_COUNT) {
            Set<ColumnReference> columns = new HashSet<>();
            Set<Object> constants = Sets.newIdentityHashSet();
            for (int i = 0; i < isFirstUse.length; i++) {
                isFirstUse[i] = switch (arguments.get(i)) {
                    case ColumnReference column -> columns.add(column);
                    case Constant(Value value) ->
                        value.object() == null || value.object() instanceof Long || constants.add(value.object());
                    default -> false;
                };
            }
        }
        return isFirstUse;
    }
}
