package com.sonmar.gateway.schema;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.pgcatalog.PostgresCatalog;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.metadata.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The schemas in which a session looks for an unqualified name, in order. Some may not exist.
 *
 * @param temporaryName that of the session's temporary schema, which is searched first unless {@code schemaNames} has its alias
 */
public record SearchPath(List<String> schemaNames, String temporaryName) {
    public static final SearchPath DEFAULT = new SearchPath(List.of(Schema.PUBLIC.name()), Schema.TEMPORARY_ALIAS);

    private static final String ITEM = "\"((?:[^\"]|\"\")*+)\"|([^\",\\s]++)";
    private static final Pattern ITEM_PATTERN = Pattern.compile(ITEM);
    private static final Pattern LIST_PATTERN =
            Pattern.compile("\\s*+(?:(?:%s)\\s*+(?:,\\s*+(?=\\S)|$))*+".formatted(ITEM));

    /** Returns {@code value}, or throws IllegalArgumentException unless it is a list of identifiers. */
    public static String checkValue(String value) {
        Preconditions.checkArgument(LIST_PATTERN.matcher(value).matches(), "expected names separated by commas");
        return value;
    }

    /** Returns the path that the setting's {@code value} means to a role. It omits the schemas on which that lacks USAGE. */
    public static SearchPath parseValue(String value, String temporaryName, Permissions permissions) {
        if (value.equals(Schema.PUBLIC.name())) {
            return new SearchPath(DEFAULT.schemaNames, temporaryName);
        }
        return new SearchPath(
                ITEM_PATTERN
                        .matcher(value)
                        .results()
                        .map(item -> item.group(1) != null
                                ? item.group(1).replace("\"\"", "\"")
                                : Ascii.toLowerCase(item.group(2)))
                        .map(name -> name.equals("$user") ? permissions.user().getCurrentName() : name)
                        .filter(name -> !name.equals("sonmar") && !name.startsWith(Schema.TEMPORARY_PREFIX))
                        .filter(name -> permissions
                                .catalog()
                                .findSchema(name)
                                .map(schema -> permissions.hasSchemaPrivilege(schema, Privilege.USAGE))
                                .orElse(true))
                        .distinct()
                        .toList(),
                temporaryName);
    }

    /** Returns the stored name of the relation that {@code name} denotes, or else a name that no relation has. */
    public String resolveName(RelationName name, Catalog catalog) {
        if (denotesCatalogTable(name, catalog)) {
            return toUnusedName(new RelationName("pg_catalog", name.name()), catalog);
        }
        if (name.schema() == null
                && catalog.findSchema(temporaryName).isPresent()
                && !schemaNames.contains(Schema.TEMPORARY_ALIAS)
                && catalog.hasRelation(temporaryName + "." + name.name())) {
            return temporaryName + "." + name.name();
        }
        String missingName = null;
        for (String written : name.schema() == null ? schemaNames : List.of(name.schema())) {
            String schema = resolveSchemaName(written);
            if (catalog.findSchema(schema).isPresent()) {
                String storedName = new RelationName(schema, name.name()).toStoredName();
                if (!catalog.getSchemaOf(storedName).name().equals(schema)) {
                    // The name has a period, and would be that of a relation in another schema.
                    storedName = toUnusedName(new RelationName(schema, name.name()), catalog);
                } else if (catalog.hasRelation(storedName)) {
                    return storedName;
                }
                missingName = missingName == null ? storedName : missingName;
            }
        }
        return missingName != null
                ? missingName
                : toUnusedName(
                        new RelationName(Objects.requireNonNullElse(name.schema(), "pg_catalog"), name.name()),
                        catalog);
    }

    /** Returns whether {@code name} denotes a table of {@code pg_catalog}, which has no stored name. */
    public boolean denotesCatalogTable(RelationName name, Catalog catalog) {
        return PostgresCatalog.hasCatalogTable(name.name())
                && (name.schema() == null
                        ? !hidesCatalogTable(name.name(), catalog)
                        : name.schema().equals("pg_catalog"));
    }

    /** Returns whether a relation called {@code name} precedes {@code pg_catalog}, which follows only the temporary schema unless the path has it. */
    public boolean hidesCatalogTable(String name, Catalog catalog) {
        return Stream.concat(
                        Stream.of(Schema.TEMPORARY_ALIAS).filter(alias -> !schemaNames.contains(alias)),
                        schemaNames.stream().limit(Math.max(0, schemaNames.indexOf("pg_catalog"))))
                .anyMatch(schema -> catalog.hasRelation(resolveName(new RelationName(schema, name), catalog)));
    }

    /** Returns {@code name} for a message, unless a relation of public is called so. */
    private static String toUnusedName(RelationName name, Catalog catalog) {
        return catalog.hasRelation(name.toString()) ? name.encode() : name.toString();
    }

    /** Returns the stored name that a new relation {@code name} gets. */
    public String resolveNewName(RelationName name, Catalog catalog) {
        String schemaName = resolveSchemaName(
                name.schema() != null
                        ? name.schema()
                        : schemaNames.stream()
                                .filter(candidate -> candidate.equals(Schema.TEMPORARY_ALIAS)
                                        || catalog.findSchema(candidate).isPresent())
                                .findFirst()
                                .orElseThrow(() -> SqlState.INVALID_SCHEMA_NAME.toException(
                                        "no schema has been selected to create in")));
        String storedName = new RelationName(schemaName, name.name()).toStoredName();
        if (!schemaName.equals(temporaryName)
                && (!catalog.getSchemaOf(storedName).equals(catalog.getSchema(schemaName))
                        || Schema.isTemporaryRelation(storedName))) {
            throw SqlState.INVALID_NAME.toException(
                    "the name \"%s\" in schema public cannot start with a schema's name and a period", storedName);
        }
        if (StagingNames.isHiddenName(storedName)) {
            throw SqlState.RESERVED_NAME.toException("relation name \"%s\" is reserved", storedName);
        }
        return storedName;
    }

    public boolean isTemporaryRelation(String storedName) {
        return storedName.startsWith(temporaryName + ".");
    }

    private String resolveSchemaName(String name) {
        if (name.startsWith(Schema.TEMPORARY_PREFIX) && !name.equals(temporaryName)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot access the temporary schema %s of another session", name);
        }
        return name.equals(Schema.TEMPORARY_ALIAS) ? temporaryName : name;
    }
}
