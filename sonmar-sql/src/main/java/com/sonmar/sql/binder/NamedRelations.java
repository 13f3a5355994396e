package com.sonmar.sql.binder;

import com.sonmar.common.schema.Column;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.sql.syntax.FromItem.TableReference;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds the relations that a name in FROM can denote, other than stored tables and WITH queries. */
final class NamedRelations {
    private NamedRelations() {}

    /** Returns null if {@code reference} names no system table. As in PostgreSQL, pg_catalog is searched first. */
    static @Nullable BoundQuery findRelation(BindContext context, TableReference reference) {
        String name = Objects.requireNonNullElse(reference.schema(), "pg_catalog") + "." + reference.name();
        List<Column> columns = context.getTables().findSystemTable(name).orElse(null);
        if (columns == null) {
            return null;
        }
        PlanNode plan = new PlanNode.TableFunction(
                name, List.of(), columns.stream().map(Column::type).toList());
        return BoundQuery.of(
                context.getRelations().createLeaf(plan),
                columns.stream().map(Column::name).toList());
    }
}
