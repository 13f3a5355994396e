package com.sonmar.sql.statement;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.CopyOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement with resolved names and types. Its expressions are not folded, and depend on no session or cut. */
public sealed interface BoundStatement
        permits Command,
                BoundStatement.Query,
                BoundStatement.Insert,
                BoundStatement.Update,
                BoundStatement.Delete,
                BoundStatement.Merge,
                BoundStatement.CreateTable,
                BoundStatement.CopyFrom,
                BoundStatement.CopyTo,
                BoundStatement.Call {
    default Parameters parameters() {
        return Parameters.NONE;
    }

    default @Nullable Returning returning() {
        return null;
    }

    record Query(
            PlanNode plan,
            List<OutputColumn> columns,
            Parameters parameters,
            @Nullable String cutHint) implements BoundStatement {}

    /** {@code source} outputs whole rows in the table's types. NOT NULL is left for the writer to check. */
    record Insert(
            TableDefinition table,
            PlanNode source,
            @Nullable OnConflict onConflict,
            @Nullable Returning returning,
            Parameters parameters)
            implements BoundStatement {}

    /** {@code source} outputs the whole new rows. */
    record Update(
            TableDefinition table,
            PlanNode source,
            @Nullable Returning returning,
            Parameters parameters) implements BoundStatement {}

    /** {@code source} outputs the primary key columns, in key order. */
    record Delete(
            TableDefinition table,
            PlanNode source,
            @Nullable Returning returning,
            Parameters parameters) implements BoundStatement {}

    /**
     * {@code source} outputs the whole new rows, or the key of a deleted one, and last the {@link MergeAction}.
     *
     * @param matchesByKey whether each source row can affect only the primary key that it also inserts
     */
    record Merge(
            TableDefinition table,
            PlanNode source,
            Set<MergeAction> actions,
            boolean matchesByKey,
            Parameters parameters)
            implements BoundStatement {}

    /**
     * {@code expressions} read a written row, then the outputs that an UPDATE's or DELETE's source has for them after its own, and last
     * a bigint that numbers the rows.
     */
    record Returning(List<OutputColumn> columns, List<Expression> expressions) {}

    /** The ID of {@code table} is 0; the catalog assigns the real one. CREATE TABLE AS has a {@code query}. {@code defaults} are not bound yet. */
    record CreateTable(
            TableDefinition table,
            boolean ifNotExists,
            @Nullable Query query,
            Map<String, String> defaults) implements BoundStatement {
        public CreateTable(TableDefinition table, boolean ifNotExists, @Nullable Query query) {
            this(table, ifNotExists, query, Map.of());
        }

        @Override
        public Parameters parameters() {
            return query == null ? Parameters.NONE : query.parameters();
        }
    }

    /** {@code columns} are the table's column indexes, in the order of the input's fields. */
    record CopyFrom(TableDefinition table, List<Integer> columns, CopyOptions options) implements BoundStatement {}

    record CopyTo(Query query, CopyOptions options) implements BoundStatement {
        @Override
        public Parameters parameters() {
            return query.parameters();
        }
    }

    /**
     * A procedure call. The caller resolves the name.
     *
     * @param procedure the name as written, such as {@code sonmar.tier}
     * @param arguments expressions without column references; untyped literals and parameters are text
     */
    record Call(String procedure, List<Expression> arguments, Parameters parameters) implements BoundStatement {}

    record OutputColumn(String name, DataType type) {}

    /** The action for an inserted row whose primary key exists. It is present for keyed tables only. */
    sealed interface OnConflict {
        record DoNothing() implements OnConflict {}

        /** The expressions read the existing row's columns and then the excluded row's. */
        record DoUpdate(Expression condition, List<Expression> newRow) implements OnConflict {}
    }
}
