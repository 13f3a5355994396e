package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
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
import com.sonmar.ingest.WriteOptions;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a write's plans and expressions at one cut. The cut is resolved and pinned only when something needs it,
 * so {@code INSERT ... VALUES} of constants costs no cut round.
 */
public final class CutEvaluator implements AutoCloseable {
    static final List<Integer> HIDDEN_COLUMNS = List.of(HiddenColumn.BUCKET.getIndex(), HiddenColumn.OFFSET.getIndex());

    private final EvaluationServices services;
    private final TableDefinition table;
    private final PendingTables pendingTables;
    private final String timeZone;
    private @Nullable String userName;
    private final RowListEvaluator rowLists;
    private final @Nullable Supplier<PinnedCut> transactionCut;
    private final @Nullable ReturnedRows returnedRows;
    private @Nullable Cut cut;
    private @Nullable PinnedCut pinnedCut;

    /** {@code transactionCut}, if not null, replaces the fresh cut by one that the caller keeps pinned. */
    public CutEvaluator(
            EvaluationServices services,
            TableDefinition table,
            PendingTables pendingTables,
            WriteOptions options,
            RowListEvaluator rowLists,
            @Nullable Supplier<PinnedCut> transactionCut) {
        this.services = services;
        this.table = table;
        this.pendingTables = pendingTables;
        this.rowLists = rowLists;
        this.transactionCut = transactionCut;
        timeZone = options.timeZone();
        userName = options.userName();
        returnedRows = options.returnedRows();
        cut = transactionCut == null ? options.freshCut() : null;
    }

    /** Returns an evaluator that only reads stored rows, at a cut that the caller keeps pinned. It need not be closed. */
    public static CutEvaluator createReader(
            EvaluationServices services, TableDefinition table, PendingTables pendingTables, Supplier<PinnedCut> cut) {
        return new CutEvaluator(
                services, table, pendingTables, new WriteOptions("UTC", null), new RowListEvaluator(), cut);
    }

    /** Returns an evaluator of the same rows, for which {@code now()} is {@code timestampMicros}. It requires a cut of its own. */
    CutEvaluator withTimestamp(long timestampMicros) {
        CutEvaluator later = new CutEvaluator(
                services, table, pendingTables, new WriteOptions(timeZone, null), new RowListEvaluator(), null);
        later.userName = userName;
        later.cut = new Cut(getCut().catalogVersion(), getCut().positions(), timestampMicros);
        return later;
    }

    @Nullable
    String getUserName() {
        return userName;
    }

    public @Nullable ReturnedRows findReturnedRows() {
        return returnedRows;
    }

    /** Evaluates the write's RETURNING clause, if it has one, on {@code rows}. */
    void addReturnedRows(Batch rows) {
        if (returnedRows != null) {
            returnedRows.addRows(rows);
        }
    }

    /** It resolves the cut only if {@code expressions} depend on it. */
    Projection compileExpressions(List<Expression> expressions) {
        return new Projection(
                expressions,
                areConstant(expressions) ? EvaluationContext.withoutCut(timeZone) : getEvaluationContext());
    }

    boolean isTransactionCut() {
        return transactionCut != null;
    }

    EvaluationServices getServices() {
        return services;
    }

    PendingTables getPendingTables() {
        return pendingTables;
    }

    public TableDefinition getTable() {
        return table;
    }

    /** Returns whether a plan is a list of rows that do not depend on the cut. */
    public static boolean isConstant(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Values values -> values.rows().stream().allMatch(CutEvaluator::areConstant);
            case PlanNode.Project project -> isConstant(project.input()) && areConstant(project.expressions());
            default -> false;
        };
    }

    private static boolean areConstant(List<Expression> expressions) {
        for (Expression expression : expressions) {
            if (!(expression instanceof Expression.Constant) && FunctionResolver.dependsOnStatement(expression)) {
                return false;
            }
        }
        return true;
    }

    public Cut getCut() {
        return cut != null ? cut : getPinnedCut().getCut();
    }

    /** Throws unless the cut has the columns that the write was planned for; rewriting a row would lose the others. */
    void checkTableLayout() {
        if (!pendingTables.contains(table.id()) && existsAtCut(table)) {
            DefinitionCheck.checkLayout(getPinnedCut().getCatalog(), table);
        }
    }

    EvaluationContext getEvaluationContext() {
        return createEvaluationContext(getCut());
    }

    EvaluationContext createEvaluationContext(Cut evaluatedCut) {
        return new EvaluationContext(
                evaluatedCut.timestampMicros(), timeZone, services.cuts().formatToken(evaluatedCut));
    }

    void runPlan(PlanNode plan, Consumer<Batch> consumer) {
        if (isRowList(plan)) {
            evaluateRowList(plan, consumer);
            return;
        }
        PlanNode readable = transactionCut == null && pendingTables.equals(PendingTables.NONE)
                ? plan
                : StatementRows.replaceScans(plan, this::adaptScan);
        checkNotReplaced(readable);
        try (BatchStream batches =
                services.queries().run(readable, getPinnedCut(), new QueryOptions(userName, timeZone, false))) {
            for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
                consumer.accept(batch);
            }
        }
    }

    /** The cut may be newer than the plan. */
    private void checkNotReplaced(PlanNode plan) {
        Catalog catalog = getPinnedCut().getCatalog();
        Plans.listScannedTables(plan).stream()
                .filter(scanned -> catalog.hasRelation(scanned.name()))
                .forEach(scanned -> DefinitionCheck.getCurrentDefinition(catalog, scanned));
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
                        ? services.cuts().resolveFreshCut()
                        : services.cuts().resolveRetainedCut(cut);
            }
            cut = pinnedCut.getCut();
        }
        return pinnedCut;
    }

    /** A table that is newer than the transaction's cut is empty there. */
    private boolean existsAtCut(TableDefinition scanned) {
        return transactionCut == null
                || getPinnedCut().getCatalog().findTable(scanned.id()).isPresent();
    }

    /** A write is planned with the latest catalog and the transaction's own DDL, which may be newer than the cut. */
    private PlanNode adaptScan(PlanNode.Scan scan) {
        Catalog catalog = getPinnedCut().getCatalog();
        if (pendingTables.contains(scan.table().id())) {
            return pendingTables.adaptScan(scan, catalog);
        }
        if (!existsAtCut(scan.table())) {
            return new PlanNode.Values(scan.getOutputTypes(), List.of());
        }
        if (transactionCut != null) {
            DefinitionCheck.checkLayout(catalog, scan.table());
        }
        return scan;
    }

    public static boolean isRowList(PlanNode plan) {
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
