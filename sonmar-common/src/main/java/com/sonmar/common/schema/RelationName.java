package com.sonmar.common.schema;

import org.jspecify.annotations.Nullable;

/**
 * The name of a table or view as a statement writes it.
 *
 * @param schema null if the name is not qualified
 */
public record RelationName(@Nullable String schema, String name) {
    /** Follows the name of a table in that of its primary key's index. */
    public static final String KEY_INDEX_SUFFIX = "_pkey";

    /** No identifier has it. */
    private static final char SEPARATOR = '\0';

    /** Reverses {@link #encode}. */
    public static RelationName decode(String text) {
        int end = text.indexOf(SEPARATOR);
        return new RelationName(end < 0 ? null : text.substring(0, end), text.substring(end + 1));
    }

    /** Returns the form that commands and the sources of a view have, which for an unqualified name is that name. */
    public String encode() {
        return schema == null ? name : schema + SEPARATOR + name;
    }

    /** Returns the name in the catalog, in which only the relations of {@code public} are not qualified. */
    public String toStoredName() {
        return isPublicOrUnqualified() ? name : schema + "." + name;
    }

    public boolean isPublicOrUnqualified() {
        return schema == null || schema.equals(CatalogObject.Schema.PUBLIC.name());
    }

    /** Returns the name for a message. */
    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
