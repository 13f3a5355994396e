package com.sonmar.sql.syntax;

import com.sonmar.common.schema.RelationName;
import com.sonmar.execution.plan.JoinType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface FromItem {
    record TableReference(
            int offset,
            @Nullable String schema,
            String name,
            @Nullable Alias alias) implements FromItem {
        public RelationName toRelationName() {
            return new RelationName(schema, name);
        }
    }

    /** {@code percentage} is between 0 and 100. */
    record SampledTable(TableReference table, double percentage) implements FromItem {}

    record AliasedJoin(FromItem join, Alias alias) implements FromItem {}

    record DerivedTable(QueryNode query, Alias alias, boolean lateral) implements FromItem {}

    record FunctionTable(
            ExpressionNode.FunctionCall call,
            boolean withOrdinality,
            @Nullable Alias alias) implements FromItem {}

    /** A cross join is an inner join that is not natural and has neither {@code condition} nor {@code usingColumns}. */
    record JoinedTable(
            int offset,
            JoinType joinType,
            FromItem left,
            FromItem right,
            @Nullable ExpressionNode condition,
            List<Identifier> usingColumns,
            boolean natural)
            implements FromItem {}
}
