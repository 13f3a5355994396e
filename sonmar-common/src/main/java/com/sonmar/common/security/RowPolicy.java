package com.sonmar.common.security;

import com.sonmar.common.schema.CatalogObject;
import java.util.Map;
import java.util.Set;

/**
 * A condition on the rows of a table that the roles {@code roleIds} read.
 *
 * @param selectOnly whether it was declared FOR SELECT
 * @param roleIds {@link #PUBLIC_ID} stands for every role
 */
public record RowPolicy(String name, boolean permissive, boolean selectOnly, Set<Long> roleIds, Condition condition) {
    public static final long PUBLIC_ID = -1;

    /**
     * The expression of USING, which is bound like the text of a view.
     *
     * @param tableName the name by which {@code sql} refers to the policy's table
     * @param columnNames the names by which it refers to that table's columns, by ID
     */
    public record Condition(
            String sql,
            String tableName,
            Map<Integer, String> columnNames,
            Map<String, CatalogObject.Source> sources,
            String timeZone) {}
}
