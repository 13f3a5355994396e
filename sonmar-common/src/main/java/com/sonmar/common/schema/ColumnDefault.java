package com.sonmar.common.schema;

import com.sonmar.common.schema.CatalogObject.Source;
import java.util.Map;
import java.util.Objects;

/**
 * The expression of a column's DEFAULT.
 *
 * @param timeZone the zone of its {@code timestamptz} literals
 * @param sources the relations of its {@code regclass} literals, as in a view
 */
public record ColumnDefault(String sql, String timeZone, Map<String, Source> sources) {
    /** Releases up to 0.4.0 stored no {@code sources}. */
    public ColumnDefault {
        sources = Objects.requireNonNullElse(sources, Map.of());
    }

    /** Creates a default whose names are not resolved yet. */
    public ColumnDefault(String sql, String timeZone) {
        this(sql, timeZone, Map.of());
    }

    public boolean dependsOn(long relationId) {
        return sources.values().stream().anyMatch(source -> source.relationId() == relationId);
    }

    /** The stored digests of statements cover this text, so it has only what a statement gives. */
    @Override
    public String toString() {
        return "ColumnDefault[sql=" + sql + ", timeZone=" + timeZone + "]";
    }
}
