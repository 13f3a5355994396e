package com.sonmar.gateway.session;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a retry with the catalog of its idempotency key's first attempt. The target has its current columns, under their former names, if the
 * statement means the same with them, because only then can it be evaluated at a fresh cut, and beside the table's other writes.
 */
record RetryPlanner(GatewaySession session) {
    /** Returns nothing unless the session's key is registered for the target of {@code statement}, and {@code planner} succeeds. */
    Optional<BoundStatement> planRetry(
            DataStatement statement, Catalog current, Function<Catalog, BoundStatement> planner) {
        String key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        TableReference target = findTarget(statement);
        if (key == null || target == null) {
            return Optional.empty();
        }
        return current.findTable(target.name())
                .flatMap(table -> FirstAttempt.findAttempt(session.getServices(), current, table.definition(), key))
                .filter(first ->
                        first.target().name().equals(first.currentTarget().name()))
                .flatMap(first -> planWithFirstCatalog(statement, first, planner));
    }

    static @Nullable TableReference findTarget(DataStatement statement) {
        return switch (statement.syntax()) {
            case StatementNode.InsertNode insert -> insert.table();
            case StatementNode.UpdateNode update -> update.table();
            case StatementNode.DeleteNode delete -> delete.table();
            case StatementNode.CopyFromNode copy -> copy.table();
            default -> null;
        };
    }

    /** Returns whether {@code current} lacks the table of {@code planned}, or has it in another layout. */
    static boolean isAltered(TableDefinition planned, Catalog current) {
        return current.findTable(planned.id())
                .filter(entry -> entry.definition().hasSameLayout(planned))
                .isEmpty();
    }

    private static Optional<BoundStatement> planWithFirstCatalog(
            DataStatement statement, FirstAttempt first, Function<Catalog, BoundStatement> planner) {
        Optional<BoundStatement> original = tryPlan(planner, first.createCatalog(first.target()));
        if (original.isEmpty()
                || first.target().equals(first.currentTarget())
                || needsFirstColumns(statement, original.get(), first)
                || (first.hasOtherColumnIds() && readsWholeRows(first, planner))) {
            return original;
        }
        return tryPlan(planner, first.createCatalog(first.restoreColumnNames())).or(() -> original);
    }

    /** Returns whether the statement depends on the positions of changed columns, or reads the target at its first cut. */
    private static boolean needsFirstColumns(DataStatement statement, BoundStatement original, FirstAttempt first) {
        List<Column> columns = first.target().columns();
        List<Column> currentColumns = first.currentTarget().columns();
        return switch (statement.syntax()) {
            case StatementNode.CopyFromNode copy -> copy.columns().isEmpty() && !columns.equals(currentColumns);
            case StatementNode.InsertNode insert ->
                (insert.columns().isEmpty() && !retainsColumns(columns, currentColumns))
                        || Plans.listScannedTables(((BoundStatement.Insert) original).source())
                                .contains(first.target());
            default -> false;
        };
    }

    /** Returns whether the statement would read a column of its target that it cannot name, through {@code *} or a whole-row reference. */
    private static boolean readsWholeRows(FirstAttempt first, Function<Catalog, BoundStatement> planner) {
        TableDefinition extended = first.addUnnamedColumn();
        int column = extended.columns().size() - 1;
        return switch (tryPlan(planner, first.createCatalog(extended)).orElse(null)) {
            case null -> true;
            case BoundStatement.Update update -> usesColumn(new WriteCommand.Update(extended, update.source()), column);
            case BoundStatement.Delete delete -> usesColumn(new WriteCommand.Delete(extended, delete.source()), column);
            // The proposed row's columns follow those of the existing row.
            case BoundStatement.Insert insert
            when insert.onConflict() instanceof BoundStatement.OnConflict.DoUpdate update ->
                Stream.concat(
                                Stream.ofNullable(update.condition()),
                                update.newRow().stream().limit(column))
                        .map(Expressions::getReferencedColumns)
                        .anyMatch(columns -> columns.get(column) || columns.get(2 * column + 1));
            default -> false;
        };
    }

    private static boolean usesColumn(WriteCommand command, int column) {
        return command.listUsedColumns().stream()
                .anyMatch(scan -> scan.table().id() == command.table().id()
                        && scan.columns().contains(column));
    }

    private static boolean retainsColumns(List<Column> columns, List<Column> currentColumns) {
        return currentColumns.stream()
                .limit(columns.size())
                .map(Column::id)
                .toList()
                .equals(columns.stream().map(Column::id).toList());
    }

    static Optional<BoundStatement> tryPlan(Function<Catalog, BoundStatement> planner, Catalog catalog) {
        try {
            return Optional.of(planner.apply(catalog));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }
}
