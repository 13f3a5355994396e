package com.sonmar.ingest;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a write's plans and expressions at one cut. The cut is resolved and pinned only when something needs it,
 * so {@code INSERT ... VALUES} of constants costs no cut round.
 */
final class CutEvaluator implements AutoCloseable {
    private final WriteContext context;
    private final TableDefinition table;
    private final String timeZone;
    private final @Nullable String userName;
    private final RowListEvaluator rowLists;
    private @Nullable Cut cut;
    private @Nullable PinnedCut pinnedCut;

    CutEvaluator(WriteContext context, TableDefinition table, String timeZone) {
        this(context, table, timeZone, null, new RowListEvaluator());
    }

    CutEvaluator(
            WriteContext context,
            TableDefinition table,
            String timeZone,
            @Nullable String userName,
            RowListEvaluator rowLists) {
        this.userName = userName;
        this.rowLists = rowLists;
        this.context = context;
        this.table = table;
        this.timeZone = timeZone;
    }

    /** Returns whether a plan is a list of rows that do not depend on the cut. */
    static boolean isConstant(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Values values ->
                values.rows().stream().flatMap(List::stream).noneMatch(FunctionResolver::dependsOnStatement);
            case PlanNode.Project project ->
                isConstant(project.input())
                        && project.expressions().stream().noneMatch(FunctionResolver::dependsOnStatement);
            default -> false;
        };
    }

    Cut getCut() {
        return cut != null ? cut : getPinnedCut().getCut();
    }

    /** Throws unless the cut has the columns that the write was planned for; rewriting a row would lose the others. */
    void checkTableLayout() {
        if (!WriteContext.getCurrentDefinition(getPinnedCut().getCatalog(), table)
                .hasSameLayout(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered before the write was applied", table.name());
        }
    }

    /** Switches to the cut of an earlier attempt. */
    void setCut(Cut registeredCut) {
        if (!registeredCut.equals(cut)) {
            close();
            cut = registeredCut;
        }
    }

    EvaluationContext getEvaluationContext() {
        return new EvaluationContext(
                getCut().timestampMicros(), timeZone, context.cuts().formatToken(getCut()));
    }

    void runPlan(PlanNode plan, Consumer<Batch> consumer) {
        if (isRowList(plan)) {
            consumer.accept(evaluateRowList(plan));
            return;
        }
        try (BatchStream batches =
                context.queries().run(plan, getPinnedCut(), new QueryOptions(userName, timeZone, false))) {
            for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
                consumer.accept(batch);
            }
        }
    }

    static Batch evaluateExpressions(List<Expression> expressions, Batch input, EvaluationContext evaluationContext) {
        return new Batch(
                expressions.stream()
                        .map(expression -> ExpressionCompiler.compile(expression, evaluationContext)
                                .evaluate(input))
                        .toList(),
                input.rowCount());
    }

    @Override
    public void close() {
        if (pinnedCut != null) {
            pinnedCut.close();
            pinnedCut = null;
        }
    }

    private PinnedCut getPinnedCut() {
        if (pinnedCut == null) {
            pinnedCut = cut == null
                    ? context.cuts().resolveFreshCut()
                    : context.cuts().resolveCut(cut);
            cut = pinnedCut.getCut();
        }
        return pinnedCut;
    }

    /** A projection that calls {@code random()} is none, because only the executor identifies its rows. */
    static boolean isRowList(PlanNode plan) {
        return plan instanceof PlanNode.Values
                || (plan instanceof PlanNode.Project project
                        && isRowList(project.input())
                        && project.expressions().stream().noneMatch(FunctionResolver::isVolatile));
    }

    private Batch evaluateRowList(PlanNode plan) {
        if (plan instanceof PlanNode.Project project) {
            return evaluateExpressions(
                    project.expressions(),
                    evaluateRowList(project.input()),
                    isConstant(plan) ? EvaluationContext.withoutCut(timeZone) : getEvaluationContext());
        }
        return rowLists.evaluateRows((PlanNode.Values) plan, timeZone, this::getEvaluationContext);
    }
}
