package com.sonmar.execution.plan;

import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A relational operator. A plan is a value; it does not say where its parts run or how output order is made repeatable. */
public sealed interface PlanNode {
    List<DataType> getOutputTypes();

    /** Reads {@code columns} (indexes into the table's columns, or {@link HiddenColumn} indexes) at the query's cut. */
    record Scan(TableDefinition table, List<Integer> columns) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return columns.stream().map(table::getColumnType).toList();
        }
    }

    /** Rows of expressions without column references. */
    record Values(List<DataType> types, List<List<Expression>> rows) implements PlanNode {
        public static final Values SINGLE_ROW = new Values(List.of(), List.of(List.of()));

        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** A set-returning function. Its arguments are constants, unless it is a part of an {@link Expansion}. */
    record TableFunction(String function, List<Expression> arguments, List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    record Filter(PlanNode input, Expression predicate) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    record Project(PlanNode input, List<Expression> expressions) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return expressions.stream().map(Expression::type).toList();
        }
    }

    /** Outputs the group keys and then the aggregates. Without keys it outputs exactly one row. */
    record Aggregate(PlanNode input, List<Expression> groupKeys, List<AggregateCall> aggregates) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return Stream.concat(
                            groupKeys.stream().map(Expression::type),
                            aggregates.stream().map(AggregateCall::type))
                    .toList();
        }
    }

    /** {@code condition} reads the left columns and then the right ones, which are also the output, except for SEMI and ANTI. */
    record Join(JoinType joinType, PlanNode left, PlanNode right, Expression condition) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            if (joinType == JoinType.SEMI || joinType == JoinType.ANTI) {
                return left.getOutputTypes();
            }
            return Stream.concat(left.getOutputTypes().stream(), right.getOutputTypes().stream())
                    .toList();
        }
    }

    record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** {@code count} and {@code offset} are bigint expressions without column references; NULL means absent. */
    record Limit(PlanNode input, Expression count, Expression offset) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /**
     * The rows of {@code input}, which hides others: by a row policy, or as a {@code security_barrier} view. No rewrite moves an
     * expression across it, and a query that has one reports no row counts. See journal/security-barriers.md.
     *
     * @param identity constants that are equal only for barriers that admit the same rows at the same moment
     */
    record Barrier(PlanNode input, List<Expression> identity) implements PlanNode {
        /** Returns whether {@code plan} only filters and computes the rows of a scan. A barrier above any other plan buffers its rows. */
        public static boolean isFilteredScan(PlanNode plan) {
            return plan instanceof Scan
                    || ((plan instanceof Filter || plan instanceof Project || plan instanceof Barrier)
                            && isFilteredScan(Plans.getInputs(plan).getFirst()));
        }

        @Override
        public List<DataType> getOutputTypes() {
            return input.getOutputTypes();
        }
    }

    /** The inputs, which have equal types, one after another. */
    record UnionAll(List<PlanNode> inputs) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return inputs.getFirst().getOutputTypes();
        }
    }

    /** The value, over the input of an {@link Apply}, of one of the subquery's {@link OuterReferences}. */
    record Binding(Expression parameter, Expression value) {}

    /**
     * A join whose right side depends on the left row. {@code joinType} is not RIGHT or FULL.
     *
     * @param guard the subquery raises no error for a row for which this is not true, and that row's result is unspecified
     */
    record Apply(
            JoinType joinType,
            PlanNode input,
            PlanNode subquery,
            List<Binding> bindings,
            Expression guard,
            Expression condition)
            implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return new Join(joinType, input, subquery, condition).getOutputTypes();
        }
    }

    /** Appends the result of each call to the input rows, which it sorts by partition and {@code order}. */
    record Window(PlanNode input, List<Integer> partitionColumns, List<SortKey> order, List<WindowCall> calls)
            implements PlanNode {
        public List<SortKey> getSortKeys() {
            return Stream.concat(
                            partitionColumns.stream().map(column -> new SortKey(column, false, false)), order.stream())
                    .toList();
        }

        @Override
        public List<DataType> getOutputTypes() {
            return Stream.concat(
                            input.getOutputTypes().stream(),
                            calls.stream().map(call -> call.function().type()))
                    .toList();
        }
    }

    /**
     * Repeats each input row for the rows that {@code functions} return for it, and appends their columns and a bigint
     * that counts from 1. The functions advance together, and one that has ended gives NULL.
     */
    record Expansion(PlanNode input, List<TableFunction> functions) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            List<DataType> types = new ArrayList<>(input.getOutputTypes());
            functions.forEach(function -> types.addAll(function.types()));
            types.add(DataType.BIGINT);
            return types;
        }
    }

    /**
     * The rows of {@code seed}, and then those of {@code step} over the previous iteration's rows, until there are none.
     *
     * @param distinctKeys a row is dropped if these equal those of an earlier row; empty for UNION ALL
     */
    record Recursion(int id, PlanNode seed, PlanNode step, List<Expression> distinctKeys) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return seed.getOutputTypes();
        }

        public boolean isWorkingTable(PlanNode node) {
            return node instanceof WorkingTable table && table.id() == id;
        }

        /** Returns the parameter by which {@code step} reads the number of its iteration. No outer reference has the number {@code id}. */
        public Expression getIterationParameter() {
            return OuterReferences.create(id, DataType.BIGINT);
        }
    }

    /** The previous iteration's rows of the enclosing {@link Recursion} with this {@code id}. */
    record WorkingTable(int id, List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** Appends the row's index to the rows of a {@link TableFunction}, a {@link Recursion} or a {@link WorkingTable}. */
    record Numbering(PlanNode input) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return Stream.concat(input.getOutputTypes().stream(), Stream.of(DataType.BIGINT))
                    .toList();
        }
    }

    /** An intermediate result, in a plan that the executor derives while it runs. */
    record Evaluated(Rows rows) implements PlanNode {
        /** The executor's form of the result. */
        public interface Rows {
            List<DataType> getTypes();
        }

        @Override
        public List<DataType> getOutputTypes() {
            return rows.getTypes();
        }
    }

    /** The lines that describe {@code input}; if {@code analyzes}, it is run, and they include what each stage did. */
    record Explain(PlanNode input, boolean analyzes) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return List.of(DataType.TEXT);
        }
    }
}
