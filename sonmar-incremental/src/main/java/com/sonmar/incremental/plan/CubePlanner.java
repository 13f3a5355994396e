package com.sonmar.incremental.plan;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.time.Dates;
import com.sonmar.incremental.summary.Formulas;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a fragment into a cube and a remainder (eager aggregation). The largest subexpressions that depend only on a
 * table row become dimensions. Joins, lifted equalities and time comparisons stay in the remainder, which runs on the
 * cube's groups; there the time is the start of a slice within which no time comparison changes.
 */
public final class CubePlanner {

    /** While planning, the remainder numbers its columns from these bases; the counts are known only at the end. */
    private static final int TIME_COLUMN = 1 << 20;

    private static final int DIMENSION_BASE = 2 << 20;
    private static final int STATE_BASE = 3 << 20;

    private final FlatFragment flat;
    private final List<Integer> liftedColumns;
    private final List<Expression> dimensions = new ArrayList<>();
    private final Map<AggregateCall, List<Expression>> stateColumns = new LinkedHashMap<>();
    private final NavigableSet<Long> breakpoints = new TreeSet<>();
    private final Set<Expression> timeSteps = new LinkedHashSet<>();
    private final boolean readsCells;
    private int stateCount;
    private boolean isSupported = true;

    private CubePlanner(FlatFragment flat, List<Integer> liftedColumns, boolean readsCells) {
        this.readsCells = readsCells;
        this.flat = flat;
        this.liftedColumns = liftedColumns;
    }

    /**
     * Returns null if no cube can answer the fragment exactly.
     *
     * @param liftedColumns those whose equalities stay out of the cube's filter, unless that could reveal hidden rows
     */
    public static @Nullable CubePlan planCube(FlatFragment flat, List<Integer> liftedColumns) {
        CubePlan plan = new CubePlanner(flat, liftedColumns, false).createRestrictedPlan();
        BitSet restrictedColumns =
                ColumnMapping.findColumns(flat.findRestriction().conjuncts());
        List<Integer> otherColumns = liftedColumns.stream()
                .filter(column -> !restrictedColumns.get(column))
                .toList();
        return plan != null || otherColumns.equals(liftedColumns)
                ? plan
                : new CubePlanner(flat, otherColumns, false).createRestrictedPlan();
    }

    /** Like {@link #planCube}, for a summary's cells: the cube has no filter, and its dimensions are plain columns. */
    public static @Nullable CubePlan planCells(FlatFragment flat) {
        return new CubePlanner(flat, List.of(), true).createPlan();
    }

    /** A cube has hidden rows if a part of the restriction is lifted, and also if it limits the time, because slices are computed ahead. */
    private @Nullable CubePlan createRestrictedPlan() {
        RowRestriction restriction = flat.findRestriction();
        boolean hasHiddenRows =
                restriction.limitsTime() || !restriction.conjuncts().stream().allMatch(this::isCubeFilter);
        CubePlan plan = createPlan();
        return plan == null || (hasHiddenRows && !isLeakproof(plan.cube())) ? null : plan;
    }

    private boolean isLeakproof(CubeDefinition cube) {
        return new FlatFragment(
                        flat.fragment(),
                        Expressions.splitConjuncts(cube.filter()),
                        List.of(),
                        cube.dimensions(),
                        cube.aggregates())
                .listExpressions().stream().allMatch(RowRestriction::isLeakproof);
    }

    private @Nullable CubePlan createPlan() {
        Map<Boolean, List<Expression>> conjuncts =
                flat.conjuncts().stream().collect(Collectors.partitioningBy(this::isCubeFilter));
        List<Expression> remainingConjuncts = requireNonNull(conjuncts.get(false));
        List<Expression> predicates = Plans.rewriteAll(remainingConjuncts, conjunct -> lowerExpression(conjunct, null));
        List<Expression> conditions = flat.joins().stream()
                .map(join -> lowerExpression(join.condition(), join))
                .toList();
        List<Expression> outputs = new ArrayList<>(Plans.rewriteAll(flat.groupKeys(), this::lowerGroupKey));
        flat.aggregates().stream()
                .flatMap(call -> readsCells ? StoredStates.listStoredCalls(call).stream() : Stream.of(call))
                .forEach(call -> outputs.addAll(lowerAggregate(call)));
        if (!isSupported) {
            return null;
        }
        return new CubePlan(
                defineCube(Expressions.and(requireNonNull(conjuncts.get(true)))),
                breakpoints,
                List.copyOf(timeSteps),
                findDimensionBounds(),
                createStages(predicates, conditions),
                Plans.rewriteAll(outputs, this::numberColumns));
    }

    private boolean isCubeFilter(Expression predicate) {
        return !readsCells && isPrecomputable(predicate);
    }

    private boolean isPrecomputable(Expression expression) {
        if (readsCells) {
            return expression instanceof Expression.Constant
                    || (expression instanceof ColumnReference
                            && flat.readsTable(expression)
                            && !flat.isTime(expression));
        }
        return !flat.readsJoin(expression)
                && !Expressions.anyMatch(
                        expression, node -> flat.findTimeComparison(node) != null || isLiftedEquality(node));
    }

    private boolean isFormula(Expression argument) {
        return readsCells && !flat.readsJoin(argument) && Formulas.isSupported(argument);
    }

    private boolean isLiftedEquality(Expression expression) {
        List<Expression> operands = Expressions.getChildren(expression);
        return (expression instanceof Expression.In || ComparisonOperator.find(expression) == ComparisonOperator.EQUAL)
                && isLiftedOperand(operands.getFirst())
                && operands.stream().skip(1).allMatch(Expression.Constant.class::isInstance);
    }

    /** A part of the time, such as the hour, is always lifted, so that the slices computed ahead serve its next value. */
    private boolean isLiftedOperand(Expression operand) {
        return operand instanceof ColumnReference column
                ? liftedColumns.contains(column.index()) && hasIdenticalEquals(column)
                : !Expressions.anyMatch(operand, node -> node instanceof ColumnReference && !flat.isTime(node));
    }

    /** Returns whether equal values cannot be told apart, as 1.0 and 1.00 or 0 and -0 can. */
    private static boolean hasIdenticalEquals(Expression expression) {
        Representation representation = expression.type().getRepresentation();
        return representation == Representation.LONG || representation == Representation.BYTES;
    }

    /** A key is only grouped, so its equal values may merge. */
    private Expression lowerGroupKey(Expression key) {
        boolean isConversion = key instanceof Expression.Cast cast && hasIdenticalEquals(cast.operand());
        return !readsCells && !isConversion && flat.readsTable(key) && isPrecomputable(key)
                ? addDimension(key)
                : lowerExpression(key, null);
    }

    /** Rewrites an expression over the cube's columns. {@code enclosingJoin} is the join whose condition it is, if any. */
    private Expression lowerExpression(Expression expression, FlatFragment.@Nullable Join enclosingJoin) {
        if (!flat.readsTable(expression)) {
            return expression;
        }
        FlatFragment.TimeComparison comparison = flat.findTimeComparison(expression);
        if (comparison != null || addTimeStep(expression)) {
            if (comparison != null) {
                addBreakpoints(comparison, enclosingJoin);
            }
            return Expressions.rewrite(
                    expression, node -> flat.isTime(node) ? new ColumnReference(TIME_COLUMN, node.type()) : node);
        }
        if (isPrecomputable(expression) && hasIdenticalEquals(expression)) {
            return addDimension(expression);
        }
        isSupported &= !(expression instanceof ColumnReference);
        return Expressions.withChildren(
                expression,
                Plans.rewriteAll(Expressions.getChildren(expression), child -> lowerExpression(child, enclosingJoin)));
    }

    /** Records {@code expression} and returns true if it reads only the time of a cell, and is constant within each minute. */
    private boolean addTimeStep(Expression expression) {
        boolean isStep = readsCells
                && !Expressions.anyMatch(expression, node -> node instanceof ColumnReference && !flat.isTime(node))
                && TimeGranules.findGranuleMicros(expression, flat.fragment().context()) == Dates.MICROS_PER_MINUTE;
        if (isStep) {
            timeSteps.add(Expressions.remapColumns(expression, _ -> 0));
        }
        return isStep;
    }

    private Expression addDimension(Expression expression) {
        // Grouping by the exact time would keep nearly every row.
        isSupported &= !flat.isTime(expression);
        if (!dimensions.contains(expression)) {
            dimensions.add(expression);
        }
        return new ColumnReference(DIMENSION_BASE + dimensions.indexOf(expression), expression.type());
    }

    private void addBreakpoints(FlatFragment.TimeComparison comparison, FlatFragment.@Nullable Join enclosingJoin) {
        Expression bound = comparison.bound();
        Batch input = new Batch(List.of(), 1);
        BitSet columns = Expressions.getReferencedColumns(bound);
        if (!columns.isEmpty()) {
            // The bound's values are known only if it reads the rows of one build side, and never their NULL extension.
            FlatFragment.Join join = flat.joins().stream()
                    .filter(candidate -> columns.length() <= candidate.getEndColumn())
                    .findFirst()
                    .orElseThrow();
            if (columns.nextSetBit(0) < join.firstColumn()
                    || (join != enclosingJoin && join.type() != JoinType.INNER)) {
                isSupported = false;
                return;
            }
            bound = Expressions.remapColumns(bound, column -> column - join.firstColumn());
            input = join.build();
        }
        LongVector values = (LongVector)
                ExpressionCompiler.compile(bound, flat.fragment().context()).evaluate(input);
        for (int row = 0; row < input.rowCount(); row++) {
            if (!values.isNull(row)) {
                comparison.addBreakpoints(values.values()[row], breakpoints);
            }
        }
    }

    /** Returns the aggregate's state columns. A FILTER or CASE that the cube cannot evaluate chooses among states instead. */
    private List<Expression> lowerAggregate(AggregateCall call) {
        Expression filter = call.filter();
        if (filter != null && !isCubeFilter(filter)) {
            Map<Boolean, List<Expression>> conjuncts =
                    Expressions.splitConjuncts(filter).stream().collect(Collectors.partitioningBy(this::isCubeFilter));
            List<Expression> precomputable = requireNonNull(conjuncts.get(true));
            AggregateCall unfiltered = new AggregateCall(
                    call.function(),
                    call.arguments(),
                    false,
                    precomputable.isEmpty() ? null : Expressions.and(precomputable),
                    call.type());
            return chooseStates(
                    List.of(Expressions.and(requireNonNull(conjuncts.get(false)))),
                    List.of(lowerAggregate(unfiltered)),
                    createEmptyStates(call));
        }
        if (call.arguments().stream().allMatch(argument -> isPrecomputable(argument) || isFormula(argument))) {
            boolean isNull = !call.arguments().isEmpty()
                    && call.arguments().getFirst() instanceof Expression.Constant(Value value)
                    && value.object() == null;
            return isNull ? createEmptyStates(call) : stateColumns.computeIfAbsent(call, this::createStateColumns);
        }
        if (call.arguments().getFirst() instanceof Expression.Case branches) {
            Function<Expression, List<Expression>> lowerResult = result -> lowerAggregate(new AggregateCall(
                    call.function(),
                    Stream.concat(Stream.of(result), call.arguments().stream().skip(1))
                            .toList(),
                    false,
                    filter,
                    call.type()));
            return chooseStates(
                    branches.conditions(),
                    branches.results().stream().map(lowerResult).toList(),
                    lowerResult.apply(branches.otherwise()));
        }
        isSupported = false;
        return createEmptyStates(call);
    }

    private List<Expression> chooseStates(
            List<Expression> conditions, List<List<Expression>> states, List<Expression> otherwise) {
        List<Expression> lowered = Plans.rewriteAll(conditions, condition -> lowerExpression(condition, null));
        return IntStream.range(0, otherwise.size())
                .<Expression>mapToObj(column -> new Expression.Case(
                        lowered, states.stream().map(state -> state.get(column)).toList(), otherwise.get(column)))
                .toList();
    }

    private List<Expression> createStateColumns(AggregateCall call) {
        return new GroupTable(List.of(), List.of(call))
                .getStateTypes().stream()
                        .<Expression>map(type -> new ColumnReference(STATE_BASE + stateCount++, type))
                        .toList();
    }

    private static List<Expression> createEmptyStates(AggregateCall call) {
        GroupTable empty = new GroupTable(List.of(), List.of(call));
        Batch states = empty.getStates();
        List<DataType> types = empty.getStateTypes();
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(column -> new Expression.Constant(
                        new Value(types.get(column), states.getColumn(column).getObject(0))))
                .toList();
    }

    private ScanBounds findDimensionBounds() {
        Map<Integer, List<ValueRange>> ranges = new HashMap<>();
        for (int index = 0; index < dimensions.size(); index++) {
            if (dimensions.get(index) instanceof ColumnReference column
                    && flat.fragment().bounds().ranges().get(column.index()) instanceof List<ValueRange> values) {
                ranges.put(index, values);
            }
        }
        return new ScanBounds(ranges);
    }

    private CubeDefinition defineCube(Expression filter) {
        List<AggregateCall> aggregates = List.copyOf(stateColumns.keySet());
        BitSet used = new BitSet();
        new FlatFragment(flat.fragment(), List.of(filter), List.of(), dimensions, aggregates)
                .listExpressions()
                .forEach(expression -> used.or(Expressions.getReferencedColumns(expression)));
        List<Integer> columns = used.stream().boxed().toList();
        UnaryOperator<Expression> remap = expression -> Expressions.remapColumns(expression, columns::indexOf);
        return new CubeDefinition(
                columns,
                remap.apply(filter),
                Plans.rewriteAll(dimensions, remap),
                Plans.rewriteCalls(aggregates, remap),
                flat.fragment().context().timeZone());
    }

    /** Every stage keeps all of its columns, and each predicate runs as soon as the joins that it reads have. */
    private List<Stage> createStages(List<Expression> predicates, List<Expression> conditions) {
        List<Stage> stages = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>(Plans.rewriteAll(predicates, this::numberColumns));
        int columnCount = 1 + dimensions.size() + stateCount;
        addFilter(remaining, columnCount, stages);
        for (int index = 0; index < conditions.size(); index++) {
            FlatFragment.Join join = flat.joins().get(index);
            int probeColumnCount = columnCount;
            columnCount += outputsBuildColumns(join) ? join.build().columns().size() : 0;
            stages.add(new Stage.Join(
                    join.type(),
                    probeColumnCount,
                    join.build(),
                    numberColumns(conditions.get(index)),
                    IntStream.range(0, columnCount).boxed().toList()));
            addFilter(remaining, columnCount, stages);
        }
        return stages;
    }

    private static void addFilter(List<Expression> predicates, int columnCount, List<Stage> stages) {
        List<Expression> ready = predicates.stream()
                .filter(predicate -> Expressions.getReferencedColumns(predicate).length() <= columnCount)
                .toList();
        if (!ready.isEmpty()) {
            stages.add(new Stage.Filter(
                    Expressions.and(ready),
                    IntStream.range(0, columnCount).boxed().toList()));
            predicates.removeAll(ready);
        }
    }

    private static boolean outputsBuildColumns(FlatFragment.Join join) {
        return join.type() != JoinType.SEMI && join.type() != JoinType.ANTI;
    }

    /** Numbers the time, the dimensions, the states and then the build columns consecutively. */
    private Expression numberColumns(Expression expression) {
        return Expressions.remapColumns(expression, column -> {
            if (column >= STATE_BASE) {
                return 1 + dimensions.size() + column - STATE_BASE;
            }
            if (column >= DIMENSION_BASE) {
                return 1 + column - DIMENSION_BASE;
            }
            if (column == TIME_COLUMN) {
                return 0;
            }
            int droppedCount = flat.joins().stream()
                    .filter(join -> join.getEndColumn() <= column && !outputsBuildColumns(join))
                    .mapToInt(join -> join.build().columns().size())
                    .sum();
            return 1
                    + dimensions.size()
                    + stateCount
                    + column
                    - flat.fragment().table().columns().size()
                    - droppedCount;
        });
    }
}
