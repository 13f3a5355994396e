package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;

/** Expressions that tell apart equal values with different texts, such as 0 and -0, or 1.0 and 1.00. */
public final class Discriminators {
    private Discriminators() {}

    /** Returns {@code values} and then their discriminators. Rows that are equal in all of those are identical. */
    public static List<Expression> appendTo(List<Expression> values) {
        List<Expression> all = new ArrayList<>(values);
        for (Expression value : values) {
            if (RetractableAggregation.isAmbiguous(value)) {
                Lists.addIfAbsent(all, createDiscriminator(value));
            }
        }
        return all;
    }

    private static Expression createDiscriminator(Expression value) {
        DataType type = value.type();
        if (type.kind() == TypeKind.NUMERIC) {
            return FunctionResolver.createCall("scale", List.of(value));
        }
        Expression text = new Expression.Cast(value, DataType.TEXT, Expression.CastContext.EXPLICIT);
        return type.getRepresentation() == Representation.DOUBLE
                ? new Expression.Case(
                        List.of(Expressions.compare("=", value, new Expression.Constant(new Value(type, 0.0)))),
                        List.of(text),
                        new Expression.Constant(Value.ofNull(DataType.TEXT)))
                : text;
    }
}
