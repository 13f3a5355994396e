package com.sonmar.execution.plan;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/** What a MERGE does with one row. The last output of its plan is the ordinal of one of these, as an integer. */
public enum MergeAction {
    INSERT,
    UPDATE,
    DELETE;

    private static final List<MergeAction> VALUES = List.of(values());

    /** Returns the action of a row that the plan of a MERGE has output. */
    public static MergeAction getAction(Batch rows, int row) {
        return VALUES.get((int) ((LongVector) rows.columns().getLast()).values()[row]);
    }

    @SuppressWarnings("EnumOrdinal")
    public Expression toConstant() {
        return new Expression.Constant(new Value(DataType.INTEGER, (long) ordinal()));
    }
}
