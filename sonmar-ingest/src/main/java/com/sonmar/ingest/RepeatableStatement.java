package com.sonmar.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement with an idempotency key whose rows depend on a cut. A retry evaluates it at the first attempt's cut. If that cut has
 * expired or has other columns, a statement that computes each row from its own key is completed at a fresh cut.
 */
final class RepeatableStatement implements RepeatableSource {
    /** An estimate of the heap that one constant of a plan takes. */
    private static final long CONSTANT_BYTES = 64;

    private final WriteContext context;
    private final WriteCommand command;
    private final WriteOptions options;
    private final IdempotentRequest request;

    /** The cut of a first attempt, which the transaction closes. */
    private final CutEvaluator ownCut;

    /** False if an earlier statement may have read the rows that this one changes. A fresh cut has rows that it did not read. */
    private final boolean mayUseFreshCut;

    private final WriteMemoryPool.Reservation memory;
    private final WriteOutcome outcome;
    private final TableDefinition table;
    private final HashCode planDigest;

    RepeatableStatement(
            WriteContext context,
            WriteCommand command,
            WriteOptions options,
            IdempotentRequest request,
            CutEvaluator ownCut,
            boolean isTableCopied,
            WriteMemoryPool.Reservation memory,
            WriteOutcome outcome) {
        this.context = context;
        this.command = command;
        this.options = options;
        this.request = request;
        this.ownCut = ownCut;
        this.mayUseFreshCut = !isTableCopied && !ownCut.isTransactionCut();
        this.memory = memory;
        this.outcome = outcome;
        this.table = command.table();
        this.planDigest = computeDigest(MessageCodec.encode(command));
    }

    @Override
    public Evaluation evaluateFirstAttempt() {
        return evaluateAtCut(bindNonce(request.getAttemptId()), ownCut);
    }

    @Override
    public void retainCut() {
        try {
            ownCut.getPinnedCut();
        } catch (SonmarException e) {
            // The rows of a transaction that was idle for longer than cut.retention are still valid.
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
        }
    }

    @Override
    public List<HashCode> getDigests() {
        WriteOptions.Statement statement = options.statement();
        return statement == null ? List.of(planDigest) : List.of(planDigest, statement.digest());
    }

    @Override
    public boolean isRetryOf(KeyRegistration earlier) {
        if (!Collections.disjoint(earlier.digests(), getDigests())) {
            return true;
        }
        if (earlier.attempt().layout() != null) {
            return false;
        }
        if (earlier.attempt().cut() == null) {
            // An earlier release took some VALUES lists for constant, such as those that cast computed text to a time.
            return command instanceof WriteCommand.Insert insert
                    && StatementRows.createKeyedStatement(command, memory) == null
                    && CutEvaluator.isRowList(insert.source())
                    && earlier.digests()
                            .contains(RepeatableRows.digestParts(
                                    evaluateCommand(command, null).parts()));
        }
        WriteOptions.Statement statement = options.statement();
        return statement != null
                && earlier.digests()
                        .contains(computeDigest(statement.version2Text().get().getBytes(UTF_8)));
    }

    @Override
    public Evaluation evaluateRetry(KeyRegistration earlier) {
        Cut firstCut = earlier.attempt().cut();
        PartLayout layout = earlier.attempt().layout();
        if (layout == null) {
            if (firstCut != null && !earlier.digests().contains(planDigest)) {
                throw createChangedPlanError();
            }
            return evaluateCommand(command, firstCut);
        }
        WriteCommand bound = bindNonce(earlier.attempt().attemptId());
        SonmarException failure = createChangedPlanError();
        try {
            if (earlier.digests().contains(planDigest) || canEvaluateAt(firstCut)) {
                Evaluation evaluation = evaluateCommand(bound, firstCut);
                if (evaluation.routingHash() != layout.routingHash()) {
                    throw failure;
                }
                layout.regroupParts(evaluation.parts(), table, request.getRoutingSeed());
                return evaluation;
            }
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            failure = e;
        }
        KeyedStatement keyed = StatementRows.createKeyedStatement(command, memory);
        // Only if a shard has one part does a key's shard tell whether its change is applied.
        if (keyed == null
                || !mayUseFreshCut
                || Set.copyOf(layout.shards()).size() < layout.shards().size()) {
            throw failure;
        }
        if (bound instanceof WriteCommand.Insert insert) {
            if (!canReadAt(insert.source(), firstCut)) {
                throw failure;
            }
            bound = new WriteCommand.Insert(
                    table, evaluateProposedRows(insert.source(), firstCut), insert.onConflict());
        } else if (!TargetScan.findScan(StatementRows.getSource(command)).readsOnlyOwnRows()) {
            throw failure;
        }
        Evaluation evaluation = evaluateCommand(bound, null);
        if (earlier.attempt().followsTruncate()
                && firstCut != null
                && firstCut.catalogVersion() < table.truncateVersion()
                && !evaluation.parts().stream().map(Part::shard).allMatch(layout.shards()::contains)) {
            // The second load has rows for which the first attempt has no part.
            throw ReloadKeys.createChangedRowsError(table, request.getClientKey());
        }
        return groupByShard(evaluation, layout.shards());
    }

    private WriteCommand bindNonce(String attemptId) {
        return StatementRows.bindNonce(command, Suppliers.ofInstance(UUID.fromString(attemptId)));
    }

    /** Evaluates at a fresh cut if {@code registeredCut} is null. */
    private Evaluation evaluateCommand(WriteCommand bound, @Nullable Cut registeredCut) {
        try (CutEvaluator cut = createEvaluator(registeredCut)) {
            return evaluateAtCut(bound, cut);
        }
    }

    private Evaluation evaluateAtCut(WriteCommand bound, CutEvaluator cut) {
        PartBuilder builder = context.createPartBuilder(table, request, memory);
        KeyedStatement keyed = StatementRows.createKeyedStatement(bound, memory);
        if (keyed == null) {
            StatementRows.evaluateInsert((WriteCommand.Insert) bound, cut, memory, builder::add);
            return new Evaluation(builder.finish(), builder.getRoutingHash(), cut.getCut(), null);
        }
        cut.checkTableLayout();
        RowValidator validator = new RowValidator(table);
        BufferedRows noRows = new BufferedRows(table, memory);
        keyed.evaluateAll(cut, noRows, rows -> builder.add(validator.validate(rows)));
        ReadVersion version = cut.getReadVersion();
        return new Evaluation(
                builder.finish(),
                builder.getRoutingHash(),
                version.cut(),
                parts -> new ConditionalWrite(keyed, cut, version, noRows, 0, parts, request, outcome));
    }

    private CutEvaluator createEvaluator(@Nullable Cut registeredCut) {
        CutEvaluator cut =
                new CutEvaluator(context, table, options.timeZone(), options.userName(), new RowListEvaluator());
        if (registeredCut != null) {
            cut.setCut(registeredCut);
        }
        return cut;
    }

    /** Returns whether every table that the statement reads has the columns and the rows at {@code cut} that its plan needs. */
    private boolean canEvaluateAt(@Nullable Cut cut) {
        return canReadAt(StatementRows.getSource(command), cut)
                && (StatementRows.createKeyedStatement(command, memory) == null
                        || canReadAt(new PlanNode.Scan(table, List.of()), cut));
    }

    private boolean canReadAt(PlanNode plan, @Nullable Cut cut) {
        if (cut == null || !Plans.containsNode(plan, PlanNode.Scan.class::isInstance)) {
            return true;
        }
        try (PinnedCut pinned = context.cuts().resolveRetainedCut(cut)) {
            Predicate<TableDefinition> isChanged = scanned -> pinned.getCatalog()
                    .findTable(scanned.id())
                    .filter(entry -> entry.definition().hasSameLayout(scanned))
                    .isEmpty();
            return !Plans.containsNode(
                    plan, node -> node instanceof PlanNode.Scan scan && isChanged.test(scan.table()));
        }
    }

    /** Returns the rows that the first attempt proposed to ON CONFLICT, as constants. */
    private PlanNode evaluateProposedRows(PlanNode source, @Nullable Cut firstCut) {
        List<DataType> types = table.getColumnTypes();
        List<List<Expression>> rows = new ArrayList<>();
        try (CutEvaluator cut = createEvaluator(firstCut)) {
            cut.runPlan(source, batch -> {
                memory.reserve(batch.getSizeInBytes() + CONSTANT_BYTES * types.size() * batch.rowCount());
                IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(toConstants(batch, types, row)));
            });
        }
        return new PlanNode.Values(types, rows);
    }

    private static List<Expression> toConstants(Batch batch, List<DataType> types, int row) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(column -> new Expression.Constant(
                        new Value(types.get(column), batch.getColumn(column).getObject(row))))
                .toList();
    }

    /** Returns one part, which may be empty, for each of {@code shards}. The first attempt changed nothing in the others. */
    private Evaluation groupByShard(Evaluation evaluation, List<Integer> shards) {
        List<Part> parts = new ArrayList<>();
        for (int shard : shards) {
            List<RowChanges> changes = evaluation.parts().stream()
                    .filter(part -> part.shard() == shard)
                    .map(Part::getChanges)
                    .toList();
            parts.add(Part.Unencoded.create(table, shard, RowChanges.concatenate(table.getColumnTypes(), changes)));
        }
        return new Evaluation(
                parts, evaluation.routingHash(), evaluation.cut(), requireNonNull(evaluation.conditionalWrites()));
    }

    private SonmarException createChangedPlanError() {
        return SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                "the first attempt with idempotency key \"%s\" did not complete, and the statement's plan has changed since",
                request.getClientKey());
    }

    private HashCode computeDigest(byte[] content) {
        return Hashing.sha256()
                .newHasher()
                .putUnencodedChars(options.timeZone())
                .putBytes(content)
                .hash();
    }
}
