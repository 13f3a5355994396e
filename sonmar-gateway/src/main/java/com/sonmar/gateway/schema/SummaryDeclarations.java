package com.sonmar.gateway.schema;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.PlanExecutor;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.incremental.summary.SummaryQuery;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.statement.BoundStatement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Derives the summary of a materialized view, from the fragment that a query of the view would run. */
final class SummaryDeclarations {
    private static final long PLANNING_MEMORY_BYTES = 16 << 20;

    /** The bucket length that a view needs is judged by these two days. */
    private static final TimeRanges SAMPLE = TimeRanges.of(20_000 * SummaryTimes.DAY, 20_002 * SummaryTimes.DAY);

    private SummaryDeclarations() {}

    /** Throws SQLSTATE 0A000 unless a summary can answer {@code view}, which {@code lookup} has. */
    static DeclaredSummary deriveSummary(View view, CatalogLookup lookup) {
        BoundStatement.Query bound = StatementBinder.bindView(view, lookup, true);
        if (!bound.parameters().sessionValues().isEmpty()) {
            throw createError(view, "its query must not depend on the session, as current_user and current_setting do");
        }
        PlanNode.Aggregate aggregate = findAggregate(bound.plan());
        TableDefinition table = aggregate == null ? null : findScannedTable(aggregate.input());
        if (aggregate == null
                || table == null
                || !Source.listRelationIds(view.sources()).stream().allMatch(id -> id == table.id())) {
            throw createError(view, "its query must aggregate one table, with no join, subquery or other view");
        }
        if (!TimeColumn.hasMicroseconds(table)) {
            throw createError(view, "table \"" + table.name() + "\" has no time_column of a timestamp type");
        }
        SummaryQuery query = findFragment(view, aggregate)
                .flatMap(SummaryQuery::analyze)
                .filter(found -> found.findMaxBucketMicros(SAMPLE) > 0)
                .orElseThrow(
                        () -> createError(
                                view,
                                "its aggregates must be count, sum, avg, stddev or variance, or min or max on a table without a primary key,"
                                        + " without DISTINCT, of a column or"
                                        + " of numeric +, - and * (cast integer operands to numeric), and it must not divide the time column into periods shorter than a minute"));
        return new DeclaredSummary(
                table.id(), query.definition(), query.times().findMinTime(), query.findMaxBucketMicros(SAMPLE));
    }

    private static PlanNode.@Nullable Aggregate findAggregate(PlanNode plan) {
        List<PlanNode> inputs = Plans.getInputs(plan);
        PlanNode.Aggregate inner = inputs.size() == 1 ? findAggregate(inputs.getFirst()) : null;
        return inner == null && plan instanceof PlanNode.Aggregate aggregate ? aggregate : inner;
    }

    private static @Nullable TableDefinition findScannedTable(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan scan -> scan.table();
            case PlanNode.Barrier barrier -> findScannedTable(barrier.input());
            case PlanNode.Filter filter -> findScannedTable(filter.input());
            case PlanNode.Project project -> findScannedTable(project.input());
            default -> null;
        };
    }

    /** Executes {@code aggregate} as if the table were empty, and returns its fragment if it has exactly one. */
    private static Optional<Fragment> findFragment(View view, PlanNode.Aggregate aggregate) {
        FragmentRecorder recorder = new FragmentRecorder();
        EvaluationContext context = new EvaluationContext(
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                Objects.requireNonNullElse(view.timeZone(), "UTC"),
                "");
        try (MemoryBudget budget = new MemoryBudget(PLANNING_MEMORY_BYTES)) {
            new PlanExecutor(recorder, (_, _) -> List.of(), context, budget)
                    .execute(aggregate)
                    .close();
        }
        return recorder.fragments.size() == 1 ? Optional.of(recorder.fragments.getFirst()) : Optional.empty();
    }

    private static SonmarException createError(View view, String reason) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "cannot materialize view \"%s\": %s; CREATE VIEW takes any query", view.name(), reason);
    }

    private static final class FragmentRecorder implements FragmentRunner {
        private final List<Fragment> fragments = new CopyOnWriteArrayList<>();

        @Override
        public BatchStream run(Fragment fragment) {
            fragments.add(fragment);
            return BatchStream.of(List.of());
        }

        @Override
        public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
            return 0;
        }
    }
}
