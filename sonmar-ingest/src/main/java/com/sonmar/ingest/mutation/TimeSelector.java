package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.erasure.TimeSelection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes a DELETE of all rows within a range of times, which the workers then only count. */
final class TimeSelector {
    /** Fewer rows cost less to list than to count again. A day with fewer has no file of its own. */
    private static final long MIN_ROW_COUNT = 16_384;

    private static final int ROW_IDENTITY = HiddenColumn.ROW_IDENTITY.getIndex();

    private final CutEvaluator cut;
    private final TableDefinition table;
    private final long[] endOffsets;
    private long rowCount;
    private long timeCount;
    private IntegerRange times = IntegerRange.EMPTY;

    private TimeSelector(CutEvaluator cut) {
        this.cut = cut;
        table = cut.getTable();
        endOffsets = new long[table.bucketCount()];
    }

    /** Returns null unless the rows of {@code source}, the plan of a DELETE, are many and are all that {@code cut} has at their times. */
    static @Nullable TimeSelection selectRows(PlanNode source, CutEvaluator cut, Supplier<ArchiveSnapshot> snapshot) {
        if (!readsOnlyTimes(source, cut.getTable())) {
            return null;
        }
        TimeSelector selector = new TimeSelector(cut);
        selector.summarizeRows(source);
        if (selector.rowCount < MIN_ROW_COUNT) {
            return null;
        }
        IntegerRange times = selector.timeCount < selector.rowCount
                ? selector.times.merge(new IntegerRange(Long.MIN_VALUE, Long.MIN_VALUE))
                : selector.times;
        return !Plans.containsNode(source, PlanNode.Filter.class::isInstance)
                        || selector.countRowsWithin(times) == selector.rowCount
                ? TimeSelection.create(snapshot.get(), times, selector.endOffsets, selector.rowCount)
                : null;
    }

    private static boolean readsOnlyTimes(PlanNode source, TableDefinition table) {
        return !Plans.containsNode(source, node -> switch (node) {
            case PlanNode.Filter _, PlanNode.Project _ -> false;
            case PlanNode.Scan scan ->
                !scan.columns().stream()
                        .allMatch(column -> column == ROW_IDENTITY || column.equals(table.timeColumn()));
            default -> true;
        });
    }

    /** The rows are grouped by the high bits of their identities, which are the bucket of a logged row. */
    private void summarizeRows(PlanNode source) {
        List<Expression> columns = Plans.getColumns(source);
        Expression identity = columns.getFirst();
        Expression bucketSize = new Expression.Constant(Value.ofBigint(HiddenColumn.toRowIdentity(1, 0)));
        List<AggregateCall> calls = new ArrayList<>(List.of(createCall("max", identity), createCount(List.of())));
        if (table.timeColumn() != null) {
            Expression time = columns.getLast();
            calls.addAll(List.of(createCount(List.of(time)), createCall("min", time), createCall("max", time)));
        }
        Expression bucket = new Expression.Call("/", List.of(identity, bucketSize), DataType.BIGINT);
        cut.runPlan(new PlanNode.Aggregate(source, List.of(bucket), calls), batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                addGroup(batch, row);
            }
        });
    }

    private void addGroup(Batch groups, int row) {
        long maxIdentity = getLong(groups, 1, row);
        if (maxIdentity >= 0) {
            endOffsets[HiddenColumn.getBucket(maxIdentity)] = HiddenColumn.getOffset(maxIdentity) + 1;
        }
        rowCount += getLong(groups, 2, row);
        if (table.timeColumn() != null && getLong(groups, 3, row) > 0) {
            timeCount += getLong(groups, 3, row);
            times = times.merge(new IntegerRange(getLong(groups, 4, row), getLong(groups, 5, row)));
        }
    }

    private long countRowsWithin(IntegerRange range) {
        PlanNode rows = new PlanNode.Scan(table, listTimeColumn(table));
        return countRows(table.timeColumn() == null ? rows : filterTimes(rows, range), cut);
    }

    static List<Integer> listTimeColumn(TableDefinition table) {
        return table.timeColumn() instanceof Integer column ? List.of(column) : List.of();
    }

    /** Returns the rows whose first column is within {@code range}, in which {@code Long.MIN_VALUE} stands for NULL. */
    static PlanNode filterTimes(PlanNode rows, IntegerRange range) {
        Expression time = Plans.getColumns(rows).getFirst();
        LongFunction<Expression> toConstant = value -> new Expression.Constant(new Value(time.type(), value));
        Expression isNotLater = Expressions.compare("<=", time, toConstant.apply(range.max()));
        return new PlanNode.Filter(
                rows,
                range.min() == Long.MIN_VALUE
                        ? Expressions.or(List.of(new Expression.IsNull(time), isNotLater))
                        : Expressions.and(
                                List.of(Expressions.compare(">=", time, toConstant.apply(range.min())), isNotLater)));
    }

    static long countRows(PlanNode rows, CutEvaluator cut) {
        AtomicLong count = new AtomicLong();
        cut.runPlan(
                new PlanNode.Aggregate(rows, List.of(), List.of(createCount(List.of()))),
                batch -> IntStream.range(0, batch.rowCount()).forEach(row -> count.addAndGet(getLong(batch, 0, row))));
        return count.get();
    }

    private static AggregateCall createCall(String function, Expression argument) {
        return new AggregateCall(function, List.of(argument), false, null, argument.type());
    }

    private static AggregateCall createCount(List<Expression> arguments) {
        return new AggregateCall("count", arguments, false, null, DataType.BIGINT);
    }

    private static long getLong(Batch batch, int column, int row) {
        return (Long) requireNonNull(batch.getColumn(column).getObject(row));
    }
}
