package com.sonmar.execution.exchange;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/** An operator that needs all rows with equal keys together, and so runs on each hash partition by itself. */
public sealed interface PartitionOperator {
    List<Shuffle> getInputs();

    /** Merges partial states, and outputs the keys and the results. */
    record Aggregation(Shuffle states, List<DataType> keyTypes, List<AggregateCall> aggregates)
            implements PartitionOperator {
        @Override
        public List<Shuffle> getInputs() {
            return List.of(states);
        }
    }

    /** {@code condition} reads the columns of {@code left} and then those of {@code right}. */
    record Join(JoinType joinType, JoinSide left, JoinSide right, Expression condition) implements PartitionOperator {
        @Override
        public List<Shuffle> getInputs() {
            return List.of(left.rows, right.rows);
        }
    }

    /** Sorts the rows by {@code sortKeys}, and appends the results of the calls of {@code window}, whose input is not run. */
    record Window(Shuffle rows, List<SortKey> sortKeys, PlanNode.Window window, RankLimit rankLimit)
            implements PartitionOperator {
        @Override
        public List<Shuffle> getInputs() {
            return List.of(rows);
        }
    }

    /** The values of {@code columns} over {@code rows}. */
    record JoinSide(Shuffle rows, List<Expression> columns) {}
}
