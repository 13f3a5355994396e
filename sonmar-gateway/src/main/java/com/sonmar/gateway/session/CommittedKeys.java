package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.schema.SchemaChange;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Handles a statement whose names are not valid in {@code catalog}. It may be the retry of a committed transaction, whose own DDL or a
 * later one has changed them. Its error alone would suggest that nothing was applied.
 */
record CommittedKeys(GatewaySession session, Catalog catalog) {
    /** The errors with which DDL refuses the state of the catalog. */
    private static final Pattern DEFINITION_ERROR_CODES = Pattern.compile("(0A|22|23|2B|3F|42).*");

    /** Plans a write with the catalog of its transaction's commit, so that it gets the recorded outcome, or else throws. */
    BoundStatement planRetry(
            DataStatement statement, Function<Catalog, BoundStatement> planner, SonmarException planningError) {
        TableDefinition target = findTable(findTargetName(statement));
        OptionalLong version = findVersion(target, findSessionKey());
        if (version.isEmpty()
                && target != null
                && session.getTransaction().findFirstKey().orElse(null) instanceof ChangeList.UsedKey first) {
            version = findVersion(first.table(), first.key());
        }
        return planAtVersion(version, planner).orElseThrow(() -> explainTableError(target, planningError));
    }

    /** Returns the catalog version at which the transaction of {@code statement} has committed. Its first key is looked up only once. */
    OptionalLong findCommittedVersion(DataStatement statement) {
        String key = findSessionKey();
        OptionalLong version =
                key == null ? OptionalLong.empty() : findVersion(findTable(findTargetName(statement)), key);
        return version.isPresent() ? version : session.getTransaction().findFirstKeyVersion();
    }

    /** Returns nothing if {@code version} is absent or has expired, or if the statement is not valid there. */
    Optional<BoundStatement> planAtVersion(OptionalLong version, Function<Catalog, BoundStatement> planner) {
        if (version.isPresent()) {
            try {
                return Optional.of(
                        planner.apply(session.getServices().catalogStore().getDefinitions(version.getAsLong())));
            } catch (SonmarException e) {
                if (!(e instanceof SqlException) && e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
            }
        }
        return Optional.empty();
    }

    /** Returns the error to report for {@code change}, which has failed with {@code error}. It is null if its names were not resolved. */
    SonmarException explainError(@Nullable SchemaChange change, SonmarException error) {
        String tableName = switch (change) {
            case SchemaChange.CreateTable create -> create.table().name();
            case SchemaChange.RunCommand(SchemaCommand.Alter alter) -> alter.name();
            case null, default -> null;
        };
        return DEFINITION_ERROR_CODES.matcher(error.getState().getCode()).matches()
                ? explainTableError(findTable(tableName), error)
                : error;
    }

    /** Returns whether {@code key} has committed a write to the target of {@code statement}. */
    boolean isCommitted(String key, DataStatement statement) {
        return findVersion(findTable(findTargetName(statement)), key).isPresent();
    }

    private SonmarException explainTableError(@Nullable TableDefinition target, SonmarException error) {
        String key = findSessionKey();
        if (findVersion(target, key).isEmpty()) {
            key = session.getTransaction()
                    .findFirstKey()
                    .filter(first -> findVersion(first.table(), first.key()).isPresent())
                    .map(ChangeList.UsedKey::key)
                    .orElse(null);
        }
        return key == null
                ? error
                : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "the first attempt with idempotency key \"%s\" was applied, and this one has written nothing: %s",
                        key, error.getMessage());
    }

    private OptionalLong findVersion(@Nullable TableDefinition table, @Nullable String key) {
        return table == null || key == null
                ? OptionalLong.empty()
                : session.getServices().writeService().findCommittedVersion(table, key);
    }

    private @Nullable String findSessionKey() {
        return session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
    }

    private @Nullable TableDefinition findTable(@Nullable String name) {
        return Optional.ofNullable(name)
                .flatMap(catalog::findTable)
                .map(TableEntry::definition)
                .orElse(null);
    }

    private @Nullable String findTargetName(DataStatement statement) {
        StatementNode syntax = statement.syntax() instanceof StatementNode.ReturningNode returning
                ? returning.write()
                : statement.syntax();
        FromItem.TableReference target = switch (syntax) {
            case StatementNode.MergeNode merge -> merge.table();
            case StatementNode.InsertNode insert -> insert.table();
            case StatementNode.UpdateNode update -> update.table();
            case StatementNode.DeleteNode delete -> delete.table();
            case StatementNode.CopyFromNode copy -> copy.table();
            default -> null;
        };
        return target == null ? null : session.getSearchPath().resolveName(target.toRelationName(), catalog);
    }
}
