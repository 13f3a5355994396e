package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.syntax.StatementNode;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Lets the retry of a committed write reach its recorded outcome, although ALTER TABLE has removed a name that it uses. */
record CommittedCatalogs(GatewaySession session) {
    /** Returns the catalog with which the session's idempotency key has committed a write to the target of {@code statement}. */
    Optional<Catalog> findCatalog(DataStatement statement, Catalog current) {
        String key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        String targetName = findTargetName(statement);
        if (key == null || targetName == null) {
            return Optional.empty();
        }
        SessionServices services = session.getServices();
        OptionalLong version = current.findTable(targetName)
                .map(table -> services.writeService().findCommittedVersion(table.definition(), key))
                .orElse(OptionalLong.empty());
        try {
            return version.stream()
                    .mapToObj(services.catalogStore()::getVersion)
                    .findFirst();
        } catch (SonmarException e) {
            throw e.getState() != SqlState.SNAPSHOT_TOO_OLD
                    ? e
                    : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "a transaction with idempotency key \"%s\" was applied, but this statement is not valid for the current columns",
                            key);
        }
    }

    private static @Nullable String findTargetName(DataStatement statement) {
        return switch (statement.syntax()) {
            case StatementNode.InsertNode insert -> insert.table().name();
            case StatementNode.UpdateNode update -> update.table().name();
            case StatementNode.DeleteNode delete -> delete.table().name();
            case StatementNode.CopyFromNode copy -> copy.table().name();
            default -> null;
        };
    }
}
