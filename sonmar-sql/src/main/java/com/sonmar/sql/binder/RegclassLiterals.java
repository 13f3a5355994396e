package com.sonmar.sql.binder;

import static com.sonmar.common.schema.RelationName.KEY_INDEX_SUFFIX;
import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.FromItem.TableReference;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the {@code regclass} literals of the text that {@code relations} is binding.
 *
 * @param uses receives the literals that a rewritten text must qualify
 */
record RegclassLiterals(
        NamedRelations relations,
        TableLookup tables,
        @Nullable NameUses uses) {
    /** Returns the current, qualified name of the relation that a {@code regclass} literal denotes, or else the literal. It is a source like any other. */
    Value qualifyLiteral(Value literal) {
        TableReference reference = literal.object() instanceof Object text
                ? SqlParser.parseRelationName(text.toString()).orElse(null)
                : null;
        if (reference == null) {
            return literal;
        }
        if (relations.isSystemTable(reference)) {
            return relations.isInStoredView()
                    ? createNameLiteral(literal, NamedRelations.toSystemName(reference))
                    : literal;
        }
        RelationName current;
        if (findStoredName(reference) instanceof String storedName) {
            current = tables.splitName(storedName);
        } else if (findKeyIndex(reference) instanceof RelationName index) {
            current = index;
        } else if (relations.isTextStored() && reference.schema() == null) {
            current = tables.splitName(resolveWithoutSearchPath(reference.name()));
        } else if (relations.isNewDefinition()) {
            throw SqlState.UNDEFINED_TABLE.toException("relation \"%s\" does not exist", reference.toRelationName());
        } else {
            return literal;
        }
        Value qualified = createNameLiteral(literal, current);
        if (uses != null && !relations.isInScope(reference.toRelationName(), current.toStoredName())) {
            uses.zonedLiterals().put(literal, String.valueOf(qualified.object()));
        }
        return qualified;
    }

    private static Value createNameLiteral(Value literal, RelationName name) {
        return new Value(
                literal.type(),
                ByteString.ofUtf8(
                        quoteIdentifier(Objects.requireNonNull(name.schema())) + "." + quoteIdentifier(name.name())));
    }

    /** Returns the stored name of the table or view that {@code reference} denotes. An unqualified name of a stored text needs a source. */
    private @Nullable String findStoredName(TableReference reference) {
        if (relations.findSource(reference) instanceof Source source) {
            return tables.findViewById(source.relationId())
                    .map(View::name)
                    .orElseGet(() -> relations
                            .getStoredTable(relations.getTable(reference))
                            .name());
        }
        if (relations.isTextStored() && reference.schema() == null) {
            return null;
        }
        String storedName = relations.resolveName(reference);
        return tables.findTable(storedName).isPresent()
                        || tables.findView(storedName).isPresent()
                ? storedName
                : null;
    }

    /** Returns the current name of the index of a primary key that {@code reference} denotes. Its table is the source. */
    private @Nullable RelationName findKeyIndex(TableReference reference) {
        String name = reference.name();
        if (!name.endsWith(KEY_INDEX_SUFFIX)) {
            return null;
        }
        TableReference tableReference = new TableReference(
                reference.offset(),
                reference.schema(),
                name.substring(0, name.length() - KEY_INDEX_SUFFIX.length()),
                null);
        Optional<TableDefinition> table = relations.findSource(tableReference) instanceof Source source
                ? tables.findTableById(source.relationId())
                : Optional.ofNullable(findStoredName(tableReference)).flatMap(tables::findTable);
        table = table.filter(TableDefinition::isKeyed);
        if (uses != null && table.isPresent()) {
            uses.groupedKeyTableIds().add(table.get().id());
        }
        return table.map(keyed -> tables.splitName(keyed.name()))
                .map(current -> new RelationName(current.schema(), current.name() + KEY_INDEX_SUFFIX))
                .orElse(null);
    }

    /** Resolves a stored literal without a source, as release 0.4.0 wrote it. Its author's search path is unknown, so the name must be unique. */
    private String resolveWithoutSearchPath(String name) {
        List<String> storedNames = tables.listStoredNames(name);
        if (storedNames.size() > 1) {
            throw SqlState.AMBIGUOUS_ALIAS.toException(
                    "the regclass literal \"%s\" of a stored view, policy or default matches relations in several schemas; create that definition again",
                    name);
        }
        return storedNames.isEmpty() ? name : storedNames.getFirst();
    }
}
