package com.sonmar.incremental.plan;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.GroupChanges;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregating fragment, divided into its time conditions and the rest. A view retains one until its next refresh, so the collector
 * copies each, and the fragment is built only on demand.
 *
 * @param windowTimes those that {@link PanelTemplate#splitFragment} has taken out of the fragment
 * @param cursors unless null, the output is the view's {@link GroupChanges} since one of them
 */
public record ViewPlan(
        PreparedPanel panel,
        TimeRanges windowTimes,
        long nowMicros,
        TimeConditions conditions,
        @Nullable List<ChangeCursor> cursors) {
    /** Returns nothing unless the fragment aggregates table columns with expressions that depend only on their input. */
    public static Optional<ViewPlan> create(Fragment fragment) {
        PanelTemplate.Split split = PanelTemplate.splitFragment(fragment);
        return PreparedPanel.create(split.template())
                .map(panel -> panel.bindWindow(split.times(), fragment.context().nowMicros()));
    }

    public ViewPlan withCursors(@Nullable List<ChangeCursor> newCursors) {
        return new ViewPlan(panel, windowTimes, nowMicros, conditions, newCursors);
    }

    /** Returns nothing if a state of {@code table} is unknown. {@code reserver} receives the output's estimated size, and may throw. */
    public Optional<List<Batch>> readOutput(RetractableTable table, LongConsumer reserver) {
        return cursors == null
                ? table.computeOriginalStates(getLimit(), reserver).map(List::of)
                : table.readChanges(cursors, reserver).map(GroupChanges::toBatches);
    }

    public Fragment getFragment() {
        return panel.createFragment(windowTimes, nowMicros);
    }

    /** Returns the fragment without the conjuncts of its window. */
    public FlatFragment createBody() {
        return panel.getBody().withFragment(getFragment());
    }

    public TableDefinition getTable() {
        return panel.getTemplate().fragment().table();
    }

    /** Returns whether each column of {@link #getTable} has the same index and type in {@code table}. */
    public boolean isValidFor(TableDefinition table) {
        List<Column> planned = getTable().columns();
        List<Column> columns = table.columns();
        return planned.size() <= columns.size()
                && IntStream.range(0, planned.size())
                        .allMatch(index ->
                                planned.get(index).id() == columns.get(index).id()
                                        && planned.get(index)
                                                .type()
                                                .equals(columns.get(index).type()));
    }

    /** Estimates the heap that this plan retains: the build sides of its joins, and its expressions with their constants. */
    public long estimateSizeInBytes() {
        return panel.estimateSizeInBytes();
    }

    public long getNowMicros() {
        return nowMicros;
    }

    public FragmentOutput.@Nullable GroupLimit getLimit() {
        return ((FragmentOutput.PartialAggregate) panel.getTemplate().fragment().output()).limit();
    }

    /** Returns the fragment's times that are not recent. */
    public TimeRanges findHistory() {
        return conditions.times().intersect(TimeColumn.getHistory(getTable(), nowMicros));
    }

    public boolean groupsByTime() {
        FlatFragment body = panel.getBody();
        return body.groupKeys().stream().anyMatch(key -> Expressions.anyMatch(key, body::isTime));
    }

    public RetractableAggregation createAggregation() {
        return panel.getAggregation();
    }

    /** Returns the fragment whose output is the view's state. */
    public Fragment createStateFragment() {
        return createStateFragment(getFragment().stages());
    }

    /**
     * Returns the state fragment for a reader that passes only rows within {@link TimeConditions#times}.
     *
     * @param isPanelReused whether an earlier step had the same {@link PreparedPanel}, so that later ones probably will
     */
    public DeltaInput createDeltaInput(boolean isPanelReused) {
        return isPanelReused && panel.hasFixedStages()
                ? panel.createDeltaInput(getNowMicros())
                : new DeltaInput.Unprepared(omitWindow(
                        createStateFragment(panel.getTemplate().fragment().stages())));
    }

    /** Returns an input with only the columns and the bounds of the fragment, for a delta that reads no row. */
    public DeltaInput createPreloadInput() {
        Fragment fragment = getFragment();
        return new DeltaInput.Unprepared(new Fragment(
                fragment.table(),
                fragment.columns(),
                fragment.bounds(),
                fragment.context(),
                List.of(),
                new FragmentOutput.Rows(List.of())));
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
        return panel.getKey();
    }

    private Fragment createStateFragment(List<Stage> stages) {
        Fragment fragment = getFragment();
        return new Fragment(
                fragment.table(),
                fragment.columns(),
                fragment.bounds(),
                fragment.context(),
                stages,
                createAggregation().getOutput());
    }
}
