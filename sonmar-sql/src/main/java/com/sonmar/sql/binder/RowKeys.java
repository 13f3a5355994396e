package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.JsonbSortKey;
import java.util.List;

/** Represents a row as one value, for counting distinct rows. */
final class RowKeys {
    private RowKeys() {}

    /** Returns a text that is never NULL, and is equal for two rows exactly if their fields are not distinct. */
    static Expression createKey(Coercions coercions, List<Expression> fields) {
        List<Expression> texts =
                Plans.rewriteAll(fields, field -> coercions.convert(normalizeField(coercions, field), DataType.TEXT));
        return Expressions.cast(coercions.createCall("array", texts), DataType.TEXT);
    }

    private static Expression normalizeField(Coercions coercions, Expression field) {
        return switch (field.type().kind()) {
            case NUMERIC -> coercions.createCall("trim_scale", List.of(field));
            // Adding 0 turns -0 into 0.
            case REAL, DOUBLE -> coercions.createCall("+", List.of(field, new Expression.Constant(Value.ofBigint(0))));
            case INTERVAL, ARRAY ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "counting distinct rows with a field of type %s is not supported", field.type());
            default -> JsonbSortKey.toKey(field);
        };
    }
}
