package com.sonmar.execution.plan;

import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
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
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** A set-returning function of constant arguments: {@code generate_series} or {@code sonmar.cut_offsets}. */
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

    /** The inputs, which have equal types, one after another. */
    record UnionAll(List<PlanNode> inputs) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return inputs.getFirst().getOutputTypes();
        }
    }
}
