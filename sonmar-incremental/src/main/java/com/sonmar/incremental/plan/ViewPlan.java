package com.sonmar.incremental.plan;

import com.google.common.hash.Hashing;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.request.TableIdentity;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An aggregating fragment, divided into its time conditions and the rest.
 *
 * @param body the fragment without the conjuncts of its window
 * @param shape the body with a placeholder for each nested time condition, and with column numbers that no ALTER TABLE changes
 */
public record ViewPlan(FlatFragment body, FlatFragment shape, TimeConditions conditions) {
    private static final int EXPRESSION_NODE_BYTES = 128;
    private static final Expression PLACEHOLDER = new Expression.Parameter(0, DataType.BOOLEAN);

    /** Returns nothing unless the fragment aggregates table columns with expressions that depend only on their input. */
    public static Optional<ViewPlan> create(Fragment fragment) {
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
        FlatFragment shape = body.rewriteExpressions(expression -> Expressions.rewrite(expression, node -> {
            TimeConditions.Condition condition = Expressions.getChildren(node).contains(PLACEHOLDER)
                    ? null
                    : TimeConditions.Condition.match(node, fragment);
            return condition != null && nested.add(condition) ? PLACEHOLDER : node;
        }));
        return Optional.of(new ViewPlan(body, nameColumnsById(shape), new TimeConditions(times, window, nested)));
    }

    public Fragment getFragment() {
        return body.fragment();
    }

    /** Estimates the heap that this plan retains: the build sides of its joins, and its expressions with their constants. */
    public long estimateSizeInBytes() {
        return getFragment().countBuildBytes()
                + body.listExpressions().stream()
                        .mapToLong(ViewPlan::estimateExpressionBytes)
                        .sum();
    }

    public long getNowMicros() {
        return getFragment().context().nowMicros();
    }

    public FragmentOutput.@Nullable GroupLimit getLimit() {
        return ((FragmentOutput.PartialAggregate) getFragment().output()).limit();
    }

    /** Returns the fragment's times that are not recent. */
    public TimeRanges findHistory() {
        return conditions.times().intersect(TimeColumn.getHistory(getFragment().table(), getNowMicros()));
    }

    public boolean groupsByTime() {
        return body.groupKeys().stream().anyMatch(key -> Expressions.anyMatch(key, body::isTime));
    }

    public RetractableAggregation createAggregation() {
        return new RetractableAggregation(
                (FragmentOutput.PartialAggregate) getFragment().output());
    }

    /** Returns the fragment whose output is the view's state. */
    public Fragment createStateFragment() {
        Fragment fragment = getFragment();
        return new Fragment(
                fragment.table(),
                fragment.columns(),
                fragment.bounds(),
                fragment.context(),
                fragment.stages(),
                createAggregation().getOutput());
    }

    /** Returns the state fragment for a reader that passes only rows within {@link TimeConditions#times}. */
    public Fragment createDeltaFragment() {
        return omitWindow(createStateFragment());
    }

    /** Returns {@code fragment}, which has this plan's stages, without the time comparisons that all rows within {@link TimeConditions#times} pass. */
    public Fragment omitWindow(Fragment fragment) {
        if (fragment.stages().isEmpty() || !(fragment.stages().getFirst() instanceof Stage.Filter filter)) {
            return fragment;
        }
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
        conjuncts.removeIf(
                conjunct -> conditions.isImplied(Expressions.remapColumns(conjunct, fragment.columns()::get)));
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.set(0, new Stage.Filter(Expressions.and(conjuncts), filter.outputColumns()));
        return new Fragment(
                fragment.table(), fragment.columns(), fragment.bounds(), fragment.context(), stages, fragment.output());
    }

    public ViewKey createKey() {
        return new ViewKey(
                TableIdentity.of(getFragment().table()),
                getFragment().context().timeZone(),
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

    /** Returns a hash of the shape that is the same in every process. */
    public int computePlacementKey() {
        long hash = getFragment().table().id();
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
