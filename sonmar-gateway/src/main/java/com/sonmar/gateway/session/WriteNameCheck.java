package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.union.Cut;
import java.util.Optional;

/** A write is planned at one cut, and reads rows at a later one. This checks that its names denote the same relations and columns at both. */
record WriteNameCheck(GatewaySession session, PlannedStatement statement) {
    /** Throws 40001 if the transaction's last write, which is {@code bound} and was planned with {@code planned}, has read replaced rows. */
    void checkSources(BoundStatement bound, Catalog planned) {
        Cut readCut = session.getTransaction().findLastWriteCut();
        if (readCut == null
                || readCut.catalogVersion() == planned.getVersion()
                || !session.getCuts().isOutdated(planned)) {
            return;
        }
        try (PinnedCut cut = session.getServices().cutResolver().resolveRetainedCut(readCut)) {
            if (hasReusedName(planned, cut.getCatalog())
                    && planSource(cut)
                            .filter(source -> !source.equals(getSource(bound)))
                            .isPresent()) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "another session has replaced a table, view or column that this write reads; retry the transaction");
            }
        }
    }

    /** Returns nothing if a name is free at {@code cut}. The write then follows the renamed table or column. */
    private Optional<PlanNode> planSource(PinnedCut cut) {
        try {
            return Optional.of(getSource(statement.planWithCatalog(
                    StatementContext.createInTransaction(session, cut).catalog())));
        } catch (SonmarException e) {
            return Optional.empty();
        }
    }

    private static boolean hasReusedName(Catalog planned, Catalog later) {
        return !later.getViews().containsAll(planned.getViews())
                || planned.getTables().stream()
                        .map(TableEntry::definition)
                        .anyMatch(table -> later.hasRelation(table.name())
                                && later.findTable(table.name())
                                        .map(TableEntry::definition)
                                        .filter(other -> other.id() == table.id()
                                                && table.listReplacedColumns(other)
                                                        .isEmpty())
                                        .isEmpty());
    }

    private static PlanNode getSource(BoundStatement bound) {
        return switch (bound) {
            case BoundStatement.Insert insert -> insert.source();
            case BoundStatement.Update update -> update.source();
            case BoundStatement.Merge merge -> merge.source();
            case BoundStatement.CreateTable create ->
                requireNonNull(create.query()).plan();
            default -> ((BoundStatement.Delete) bound).source();
        };
    }
}
