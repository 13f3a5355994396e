package com.sonmar.ingest;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a write's plans and expressions at one cut. The cut is resolved and pinned only when something needs it,
 * so {@code INSERT ... VALUES} of constants costs no cut round.
 */
final class CutEvaluator implements AutoCloseable {
    static final List<Integer> HIDDEN_COLUMNS = List.of(HiddenColumn.BUCKET.getIndex(), HiddenColumn.OFFSET.getIndex());

    private final WriteContext context;
    private final TableDefinition table;
    private final String timeZone;
    private final @Nullable String userName;
    private final RowListEvaluator rowLists;
    private @Nullable Supplier<PinnedCut> transactionCut;
    private @Nullable Cut cut;
    private @Nullable PinnedCut pinnedCut;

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

    /** Returns an evaluator for a {@link StoredRowReader} at a fresh cut. */
    static CutEvaluator createRowReader(WriteContext context, TableDefinition table) {
        return new CutEvaluator(context, table, "UTC", null, new RowListEvaluator());
    }

    /** Replaces the fresh cut by one that the session keeps pinned until the transaction ends. */
    void setTransactionCut(@Nullable Supplier<PinnedCut> supplier) {
        transactionCut = supplier;
    }

    boolean isTransactionCut() {
        return transactionCut != null;
    }

    WriteContext getContext() {
        return context;
    }

    TableDefinition getTable() {
        return table;
    }

    ReadVersion getReadVersion() {
        return ReadVersion.of(getPinnedCut(), table);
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
        if (existsAtCut(table)) {
            checkLayout(table);
        }
    }

    /** Switches to the cut of an earlier attempt. */
    void setCut(Cut registeredCut) {
        if (!registeredCut.equals(cut)) {
            close();
            transactionCut = null;
            cut = registeredCut;
        }
    }

    EvaluationContext getEvaluationContext() {
        return new EvaluationContext(
                getCut().timestampMicros(), timeZone, context.cuts().formatToken(getCut()));
    }

    void runPlan(PlanNode plan, Consumer<Batch> consumer) {
        if (isRowList(plan)) {
            evaluateRowList(plan, consumer);
            return;
        }
        PlanNode readable = transactionCut == null ? plan : adaptScans(plan);
        try (BatchStream batches =
                context.queries().run(readable, getPinnedCut(), new QueryOptions(userName, timeZone, false))) {
            for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
                consumer.accept(batch);
            }
        }
    }

    static Batch evaluateExpressions(List<Expression> expressions, Batch input, EvaluationContext evaluationContext) {
        return new Projection(expressions, evaluationContext).evaluate(input);
    }

    /** Releases the pin. A later use pins the same cut again, unless it has expired. */
    @Override
    public void close() {
        if (pinnedCut != null && transactionCut == null) {
            pinnedCut.close();
        }
        pinnedCut = null;
    }

    PinnedCut getPinnedCut() {
        if (pinnedCut == null) {
            if (transactionCut != null) {
                pinnedCut = transactionCut.get();
            } else {
                pinnedCut = cut == null
                        ? context.cuts().resolveFreshCut()
                        : context.cuts().resolveRetainedCut(cut);
            }
            cut = pinnedCut.getCut();
        }
        return pinnedCut;
    }

    /** A table's ID is the catalog version that created it. One that is newer than the transaction's cut is empty there. */
    private boolean existsAtCut(TableDefinition scanned) {
        return transactionCut == null
                || scanned.id() <= getPinnedCut().getCatalog().getVersion();
    }

    private void checkLayout(TableDefinition planned) {
        if (!WriteContext.getCurrentDefinition(getPinnedCut().getCatalog(), planned)
                .hasSameLayout(planned)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered before the write was applied", planned.name());
        }
    }

    /** A write is planned with the latest catalog, which may be newer than the transaction's cut. */
    private PlanNode adaptScans(PlanNode plan) {
        if (!(plan instanceof PlanNode.Scan scan)) {
            return Plans.rewriteInputs(plan, this::adaptScans);
        }
        if (!existsAtCut(scan.table())) {
            return new PlanNode.Values(scan.getOutputTypes(), List.of());
        }
        checkLayout(scan.table());
        return scan;
    }

    static boolean isRowList(PlanNode plan) {
        return plan instanceof PlanNode.Values
                || (plan instanceof PlanNode.Project project && isRowList(project.input()));
    }

    private void evaluateRowList(PlanNode plan, Consumer<Batch> consumer) {
        if (plan instanceof PlanNode.Project project) {
            Projection projection = new Projection(
                    project.expressions(),
                    isConstant(plan) ? EvaluationContext.withoutCut(timeZone) : getEvaluationContext());
            evaluateRowList(project.input(), rows -> projection.evaluate(rows, consumer));
        } else {
            rowLists.evaluateRows((PlanNode.Values) plan, timeZone, this::getEvaluationContext, consumer);
        }
    }
}
