package com.sonmar.gateway.schema;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.List;

/** Makes a parsed command independent of its session: it gets the stored names of its relations, and the session's time zone. */
public record CommandResolver(SearchPath searchPath, Catalog catalog, String timeZone) {
    public SchemaCommand resolveCommand(SchemaCommand command) {
        return switch (command) {
            case SchemaCommand.Drop drop ->
                new SchemaCommand.Drop(
                        drop.kind(), resolveNames(drop.names(), drop.ifExists()), drop.ifExists(), drop.cascade());
            case SchemaCommand.DropSchema drop -> drop;
            case SchemaCommand.Alter alter -> {
                String name = resolveName(alter.name(), alter.ifExists());
                yield new SchemaCommand.Alter(
                        alter.kind(),
                        name,
                        alter.ifExists(),
                        alter.actions().stream()
                                .map(action -> resolveAction(action, name))
                                .toList());
            }
            case SchemaCommand.Truncate truncate -> new SchemaCommand.Truncate(resolveNames(truncate.names(), false));
            case SchemaCommand.CreateView view -> resolveView(view);
            case SchemaCommand.CreateViewWithOptions create ->
                new SchemaCommand.CreateViewWithOptions(resolveView(create.view()), create.options());
            case SchemaCommand.CreateMaterializedView create ->
                new SchemaCommand.CreateMaterializedView(resolveView(create.view()), create.ifNotExists());
            case SchemaCommand.RefreshMaterializedView refresh ->
                new SchemaCommand.RefreshMaterializedView(resolveName(refresh.name(), false));
            case SchemaCommand.SetComment comment ->
                new SchemaCommand.SetComment(
                        comment.kind(), resolveName(comment.name(), false), comment.column(), comment.text());
            case SchemaCommand.CreateIndex index ->
                new SchemaCommand.CreateIndex(resolveName(index.table(), false), index.columnNames());
        };
    }

    public AccountStatement resolveStatement(AccountStatement statement) {
        return switch (statement) {
            case AccountStatement.ChangeGrants change
            when change.target() instanceof AccountStatement.Relations(List<String> names) ->
                new AccountStatement.ChangeGrants(
                        change.isGrant(),
                        change.privileges(),
                        change.columnNames(),
                        new AccountStatement.Relations(resolveNames(names, !change.isGrant())),
                        change.roleNames());
            case AccountStatement.ChangeRelation change ->
                new AccountStatement.ChangeRelation(
                        change.tag(),
                        resolveName(change.relationName(), change.ifExists()),
                        change.ifExists(),
                        change.action());
            default -> statement;
        };
    }

    /** Unless {@code allowsMissingSchema}, it throws SQLSTATE 3F000 for a name in an unknown schema. */
    public String resolveName(String encodedName, boolean allowsMissingSchema) {
        RelationName name = RelationName.decode(encodedName);
        if (searchPath.denotesCatalogTable(name, catalog)) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "permission denied: \"%s\" is a system catalog", name.name());
        }
        if (name.schema() != null && !allowsMissingSchema && !name.schema().equals(Schema.TEMPORARY_ALIAS)) {
            catalog.getSchema(name.schema());
        }
        return searchPath.resolveName(name, catalog);
    }

    private List<String> resolveNames(List<String> encodedNames, boolean allowsMissingSchema) {
        return encodedNames.stream()
                .map(name -> resolveName(name, allowsMissingSchema))
                .distinct()
                .toList();
    }

    /** A relation stays in its schema unless its new name has one. */
    private SchemaCommand.Action resolveAction(SchemaCommand.Action action, String storedName) {
        if (action instanceof SchemaCommand.SetDefault(String column, ColumnDefault value) && value != null) {
            return new SchemaCommand.SetDefault(column, new ColumnDefault(value.sql(), timeZone));
        }
        if (!(action instanceof SchemaCommand.RenameRelation rename)) {
            return action;
        }
        SearchPath ownSchema =
                new SearchPath(List.of(catalog.getSchemaOf(storedName).name()), searchPath.temporaryName());
        String newName = ownSchema.resolveNewName(RelationName.decode(rename.newName()), catalog);
        if (searchPath.isTemporaryRelation(newName) != searchPath.isTemporaryRelation(storedName)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot move relation \"%s\" into or out of a temporary schema", storedName);
        }
        return new SchemaCommand.RenameRelation(newName);
    }

    private SchemaCommand.CreateView resolveView(SchemaCommand.CreateView view) {
        return new SchemaCommand.CreateView(
                searchPath.resolveNewName(RelationName.decode(view.name()), catalog),
                view.orReplace(),
                view.columnNames(),
                view.sql(),
                timeZone);
    }
}
