package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.RandomCalls;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the validated rows of each kind of command. */
public final class StatementRows {

    private StatementRows() {}

    public static PlanNode getSource(WriteCommand command) {
        return switch (command) {
            case WriteCommand.Insert insert -> insert.source();
            case WriteCommand.Update update -> update.source();
            case WriteCommand.Delete delete -> delete.source();
            case WriteCommand.Merge merge -> merge.source();
            case WriteCommand.Load _, WriteCommand.Rows _ ->
                throw new IllegalArgumentException("the command has no plan");
        };
    }

    /** Passes a nonce to each call of {@code random()}, which keeps apart the statements that share a cut. */
    public static WriteCommand bindNonce(WriteCommand command) {
        if (command instanceof WriteCommand.Insert insert
                && insert.onConflict() == null
                && CutEvaluator.isConstant(insert.source())) {
            return command;
        }
        UnaryOperator<Expression> binder = createNonceBinder();
        PlanNode source = Plans.rewriteExpressions(getSource(command), binder);
        return switch (command) {
            case WriteCommand.Insert insert ->
                new WriteCommand.Insert(
                        insert.table(),
                        source,
                        insert.onConflict() instanceof ConflictAction.DoUpdate update
                                ? update.rewriteExpressions(binder)
                                : insert.onConflict());
            default -> withSource(command, source);
        };
    }

    static UnaryOperator<Expression> createNonceBinder() {
        Supplier<List<Expression>> nonce = Suppliers.memoize(() -> {
            UUID bits = UUID.randomUUID();
            return List.of(
                    new Expression.Constant(Value.ofBigint(bits.getMostSignificantBits())),
                    new Expression.Constant(Value.ofBigint(bits.getLeastSignificantBits())));
        });
        return expression -> RandomCalls.bindArguments(expression, nonce);
    }

    /** Replaces each scan of {@code command}, except for that of an UPDATE's or DELETE's target. */
    public static WriteCommand replaceSourceScans(WriteCommand command, Function<PlanNode.Scan, PlanNode> replacer) {
        return withSource(command, replaceScans(getSource(command), command.startsWithTargetScan(), replacer));
    }

    /** Replaces the scan of an UPDATE's or DELETE's target. */
    public static WriteCommand replaceTargetScan(WriteCommand command, Function<PlanNode.Scan, PlanNode> replacer) {
        PlanNode source = getSource(command);
        return withSource(
                command,
                TargetScan.replaceFirstLeaf(
                        source, replacer.apply(TargetScan.findScan(source).scan())));
    }

    public static PlanNode replaceScans(PlanNode plan, Function<PlanNode.Scan, PlanNode> replacer) {
        return replaceScans(plan, false, replacer);
    }

    private static WriteCommand withSource(WriteCommand command, PlanNode source) {
        return switch (command) {
            case WriteCommand.Insert insert -> new WriteCommand.Insert(insert.table(), source, insert.onConflict());
            case WriteCommand.Update update -> new WriteCommand.Update(update.table(), source);
            case WriteCommand.Merge merge ->
                new WriteCommand.Merge(merge.table(), source, merge.actions(), merge.matchesByKey());
            default -> new WriteCommand.Delete(command.table(), source);
        };
    }

    private static PlanNode replaceScans(
            PlanNode node, boolean keepsFirstLeaf, Function<PlanNode.Scan, PlanNode> replacer) {
        if (node instanceof PlanNode.Scan scan) {
            return keepsFirstLeaf ? scan : replacer.apply(scan);
        }
        Iterator<Boolean> keepsLeaf = Stream.iterate(keepsFirstLeaf, _ -> false).iterator();
        return Plans.rewriteInputs(node, input -> replaceScans(input, keepsLeaf.next(), replacer));
    }

    /**
     * Returns null for an INSERT whose effect does not depend on the existing rows of its keys.
     *
     * @param checksUpserts whether an ON CONFLICT that replaces whole rows counts as depending on them
     */
    public static @Nullable KeyedStatement createKeyedStatement(
            WriteCommand command, boolean checksUpserts, WriteMemoryPool.Reservation memory) {
        if (command instanceof WriteCommand.Merge merge) {
            return new KeyedMerge(merge, memory);
        }
        if (!(command instanceof WriteCommand.Insert(TableDefinition table, PlanNode source, ConflictAction action))) {
            return new UpdateOrDelete(command, getSource(command), memory);
        }
        if (action instanceof ConflictAction.DoUpdate && !table.isKeyed()) {
            throw SqlState.INVALID_COLUMN_REFERENCE.toException(
                    "table \"%s\" has no primary key matching the ON CONFLICT specification", table.name());
        }
        if (table.isVersioned() && action == null) {
            return new RowLoad(table, source, memory);
        }
        return command.readsTargetRows() || table.isVersioned() || (checksUpserts && action != null && table.isKeyed())
                ? new InsertOnConflict(table, source, requireNonNull(action), memory)
                : null;
    }

    /** Evaluates an INSERT for which {@link #createKeyedStatement} returns null. */
    public static long evaluateInsert(
            WriteCommand.Insert insert,
            CutEvaluator cut,
            WriteMemoryPool.Reservation memory,
            Consumer<InputRows> output) {
        TableDefinition table = insert.table();
        RowValidator validator = new RowValidator(table);
        Set<RowKey> updatedKeys = new HashSet<>();
        WriteMemoryPool.Reservation keyMemory = memory.createChild();
        cut.runPlan(insert.source(), batch -> {
            InputRows rows = validator.validate(new InputRows(batch, null));
            if (insert.onConflict() instanceof ConflictAction.DoUpdate) {
                keyMemory.reserve(RowKey.estimateBytes(table, batch));
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (!updatedKeys.add(RowKey.of(table, batch, row))) {
                        throw InsertOnConflict.toRepeatedKeyError(table, new RowReference(batch, row));
                    }
                }
            }
            cut.addReturnedRows(rows.rows());
            output.accept(rows);
        });
        keyMemory.releaseAll();
        return validator.getRowCount();
    }
}
