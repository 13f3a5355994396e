package com.sonmar.incremental.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.TableIdentity;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The analysis of a {@link PanelTemplate}, which all refreshes of the panel share. Thread-safe. */
public final class PreparedPanel {
    private static final int EXPRESSION_NODE_BYTES = 128;

    /** Equal keys are then one object, whose comparison costs nothing. */
    private static final Interner<ViewKey> KEYS = Interners.newWeakInterner();

    private final PanelTemplate template;
    private final FlatFragment body;
    private final TimeConditions conditions;
    private final int placementKey;
    private final Supplier<ViewKey> key;
    private final RetractableAggregation aggregation;
    private final Fragment deltaFragment;
    private final Supplier<Long> sizeInBytes;

    /** {@code shape} is the body with a placeholder for each nested time condition, and with column numbers that no ALTER TABLE changes. */
    private PreparedPanel(PanelTemplate template, FlatFragment body, FlatFragment shape, TimeConditions conditions) {
        this.template = template;
        this.body = body;
        this.conditions = conditions;
        placementKey = computePlacementKey(shape);
        key = Suppliers.memoize(() -> KEYS.intern(createKey(shape)));
        Fragment fragment = template.fragment();
        aggregation = new RetractableAggregation((FragmentOutput.PartialAggregate) fragment.output());
        deltaFragment = new Fragment(
                fragment.table(),
                fragment.columns(),
                fragment.bounds(),
                fragment.context(),
                fragment.stages(),
                aggregation.getOutput());
        sizeInBytes = Suppliers.memoize(() -> fragment.countBuildBytes() + estimateExpressionBytes());
    }

    /** Returns nothing unless the template aggregates table columns with expressions that depend only on their input. */
    public static Optional<PreparedPanel> create(PanelTemplate template) {
        Fragment fragment = template.fragment();
        FlatFragment flat = FlatFragment.flatten(fragment);
        if (flat == null) {
            return Optional.empty();
        }
        TimeRanges times = TimeColumn.toRanges(fragment.table(), fragment.bounds())
                .intersect(TimeColumn.getDomain(fragment.table()));
        List<TimeConditions.Condition> window = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : flat.conjuncts()) {
            if (TimeConditions.Condition.match(conjunct, fragment) instanceof TimeConditions.Condition condition) {
                window.add(condition);
                times = times.intersect(condition.trueTimes());
            } else {
                conjuncts.add(conjunct);
            }
        }
        FlatFragment body = new FlatFragment(fragment, conjuncts, flat.joins(), flat.groupKeys(), flat.aggregates());
        List<TimeConditions.Condition> nested = new ArrayList<>();
        FlatFragment shape = body.rewriteExpressions(expression -> extractConditions(expression, fragment, nested));
        return Optional.of(
                new PreparedPanel(template, body, nameColumnsById(shape), new TimeConditions(times, window, nested)));
    }

    /** Returns the plan of a fragment that {@link PanelTemplate#splitFragment} divides into this template and {@code times}. */
    public ViewPlan bindWindow(TimeRanges times, long nowMicros) {
        List<TimeConditions.Condition> window = template.hasWindow()
                ? ImmutableList.copyOf(Iterables.concat(createBounds(times), conditions.window()))
                : conditions.window();
        return new ViewPlan(
                this,
                times,
                nowMicros,
                new TimeConditions(times.intersect(conditions.times()), window, conditions.nested()),
                null);
    }

    /** The inverse of {@link PanelTemplate#splitFragment}. */
    Fragment createFragment(TimeRanges times, long nowMicros) {
        Fragment fragment = template.fragment();
        Map<Integer, List<ValueRange>> ranges = new TreeMap<>(fragment.bounds().ranges());
        ranges.putAll(TimeColumn.toBounds(fragment.table(), times).ranges());
        return new Fragment(
                fragment.table(),
                fragment.columns(),
                new ScanBounds(ranges),
                new EvaluationContext(nowMicros, fragment.context().timeZone(), ""),
                template.hasWindow() ? prependConjuncts(createBounds(times)) : fragment.stages(),
                fragment.output());
    }

    FlatFragment getBody() {
        return body;
    }

    /** Returns a hash of the shape that is the same in every process. */
    public int getPlacementKey() {
        return placementKey;
    }

    /** Estimates the heap that the expressions retain, with their constants. */
    public long estimateExpressionBytes() {
        return body.listExpressions().stream()
                .mapToLong(PreparedPanel::estimateExpressionBytes)
                .sum();
    }

    public PanelTemplate getTemplate() {
        return template;
    }

    /** Returns whether a predicted window gives a valid plan: it is the only comparison of the time column, and can admit no hidden row. */
    public boolean allowsPredictedWindows() {
        return hasFixedStages()
                && conditions.nested().isEmpty()
                && !body.findRestriction().limitsTime();
    }

    /** Returns whether the template's filters have no time comparison that a delta may omit for some windows. */
    boolean hasFixedStages() {
        return conditions.window().isEmpty();
    }

    /** Returns an input whose fragment is the same object at each call. */
    DeltaInput createDeltaInput(long nowMicros) {
        return new DeltaInput.Prepared(deltaFragment, estimateSizeInBytes(), nowMicros);
    }

    /** Estimates the heap of the build sides of the joins, and of the expressions. */
    long estimateSizeInBytes() {
        return sizeInBytes.get();
    }

    ViewKey getKey() {
        return key.get();
    }

    RetractableAggregation getAggregation() {
        return aggregation;
    }

    /** Returns the comparisons with the first and the last of {@code times}. They reject NULL. */
    private List<TimeConditions.Condition> createBounds(TimeRanges times) {
        long start = times.isEmpty() ? 0 : times.getStart(0);
        long end = times.isEmpty() ? 0 : times.getEnd(times.getRangeCount() - 1);
        List<TimeConditions.Condition> bounds = new ArrayList<>();
        if (start > TimeRanges.MIN_TIME) {
            bounds.add(createBound(ComparisonOperator.GREATER_OR_EQUAL, start));
        }
        if (end < TimeRanges.MAX_TIME) {
            bounds.add(createBound(ComparisonOperator.LESS, end));
        }
        checkArgument(!bounds.isEmpty(), "the window %s has no bound", times);
        return bounds;
    }

    private TimeConditions.Condition createBound(ComparisonOperator operator, long time) {
        TableDefinition table = template.fragment().table();
        int column = requireNonNull(table.timeColumn());
        DataType type = table.getColumnType(column);
        Expression predicate = Expressions.compare(
                operator.getSymbol(),
                new Expression.ColumnReference(column, type),
                new Expression.Constant(new Value(type, time)));
        TimeRanges earlier = TimeRanges.of(TimeRanges.MIN_TIME, time);
        TimeRanges later = TimeRanges.of(time, TimeRanges.MAX_TIME);
        return operator == ComparisonOperator.LESS
                ? new TimeConditions.Condition(predicate, earlier, later)
                : new TimeConditions.Condition(predicate, later, earlier);
    }

    private List<Stage> prependConjuncts(List<TimeConditions.Condition> bounds) {
        Fragment fragment = template.fragment();
        Stage.Filter filter = (Stage.Filter) fragment.stages().getFirst();
        List<Expression> conjuncts = new ArrayList<>();
        bounds.forEach(
                bound -> conjuncts.add(Expressions.remapColumns(bound.predicate(), fragment.columns()::indexOf)));
        conjuncts.addAll(Expressions.splitConjuncts(filter.predicate()));
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.set(0, new Stage.Filter(Expressions.and(conjuncts), filter.outputColumns()));
        return stages;
    }

    /** Moves the outermost time conditions to {@code conditions}, and leaves a parameter with each one's index, so that nothing is lost. */
    private static Expression extractConditions(
            Expression expression, Fragment fragment, List<TimeConditions.Condition> conditions) {
        if (TimeConditions.Condition.match(expression, fragment) instanceof TimeConditions.Condition condition) {
            conditions.add(condition);
            return new Expression.Parameter(conditions.size() - 1, DataType.BOOLEAN);
        }
        return Expressions.withChildren(
                expression,
                Plans.rewriteAll(
                        Expressions.getChildren(expression), child -> extractConditions(child, fragment, conditions)));
    }

    private ViewKey createKey(FlatFragment shape) {
        return new ViewKey(
                placementKey,
                TableIdentity.of(template.fragment().table()),
                template.fragment().context().timeZone(),
                List.of(
                        shape.conjuncts(),
                        shape.joins().stream().map(FlatFragment.Join::condition).toList(),
                        shape.groupKeys()),
                shape.joins().stream()
                        .map(join -> new ViewKey.JoinSide(
                                join.type(), Hashing.sha256().hashBytes(BatchCodec.encodeTransient(join.build()))))
                        .toList(),
                shape.aggregates());
    }

    private static int computePlacementKey(FlatFragment shape) {
        long hash = shape.fragment().table().id();
        for (Expression expression : shape.listExpressions()) {
            hash = hashExpression(hash, expression);
        }
        return Long.hashCode(hash);
    }

    /** A table's column gets twice its field ID, and a joined column an odd number. */
    private static FlatFragment nameColumnsById(FlatFragment flat) {
        List<Column> columns = flat.fragment().table().columns();
        return flat.rewriteExpressions(expression -> Expressions.remapColumns(
                expression,
                index -> index < columns.size() ? 2 * columns.get(index).id() : 2 * (index - columns.size()) + 1));
    }

    private static long estimateExpressionBytes(Expression expression) {
        long byteCount = EXPRESSION_NODE_BYTES;
        if (expression instanceof Expression.Constant constant) {
            // The fragment's bounds may have another copy.
            byteCount += 2 * ObjectVector.estimateSize(constant.value().object());
        }
        for (Expression child : Expressions.getChildren(expression)) {
            byteCount += estimateExpressionBytes(child);
        }
        return byteCount;
    }

    private static long hashExpression(long seed, Expression expression) {
        long hash = VectorHashes.hashLong(31 * seed
                + switch (expression) {
                    case Expression.ColumnReference column -> column.index();
                    case Expression.Constant constant ->
                        Objects.hashCode(constant.value().object());
                    default -> 1;
                });
        for (Expression child : Expressions.getChildren(expression)) {
            hash = hashExpression(hash, child);
        }
        return hash;
    }
}
