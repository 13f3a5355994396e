package com.sonmar.functions.evaluate;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.Casts;
import com.sonmar.functions.scalar.NumericFunctions;
import java.util.List;
import java.util.Set;

/**
 * Moves numeric arithmetic onto longs once its constants are known. The constant 60 has 2 digits although its type has
 * 10, so a call whose declared type is too wide for a long may still fit; it becomes a cast of the narrower call.
 */
final class NumericNarrowing {
    private static final Set<String> FUNCTIONS =
            Set.of("+", "-", "*", "%", "mod", "abs", "floor", "ceil", "ceiling", "round", "trunc");

    private NumericNarrowing() {}

    static Expression narrow(Call call) {
        if (call.type().kind() != TypeKind.NUMERIC || !FUNCTIONS.contains(call.function())) {
            return call;
        }
        String function = call.function();
        List<Expression> arguments = call.arguments();
        if (function.equals("floor")
                && arguments.getFirst() instanceof Call quotient
                && quotient.function().equals("/")) {
            function = NumericFunctions.FLOOR_OF_QUOTIENT;
            arguments = quotient.arguments();
        } else if (arguments.stream().anyMatch(argument -> argument.type().kind() != TypeKind.NUMERIC)) {
            return call;
        }
        Expression narrowed = FunctionResolver.createCall(
                function,
                arguments.stream().map(NumericNarrowing::narrowOperand).toList());
        return narrowed.type().getRepresentation() == Representation.LONG
                ? Expressions.cast(narrowed, call.type())
                : call;
    }

    /** Skips a cast to the unconstrained numeric type below a cast to another number type. */
    static Expression mergeCasts(Cast cast) {
        boolean isToNumber = Numerics.isExact(cast.type().kind()) || cast.type().kind() == TypeKind.DOUBLE;
        if (isToNumber
                && cast.operand() instanceof Cast inner
                && inner.type().equals(DataType.NUMERIC)
                && inner.operand().type().kind() == TypeKind.NUMERIC) {
            return Expressions.cast(inner.operand(), cast.type());
        }
        return cast;
    }

    /** Returns an operand with the same value and display scale, in the narrowest type known to hold it. */
    private static Expression narrowOperand(Expression operand) {
        if (operand instanceof Constant(Value(DataType type, Object value)) && value != null) {
            return new Constant(Numerics.toNarrowestValue(Numerics.toBigDecimal(type, value)));
        }
        if (operand instanceof Cast(Expression source, DataType type, CastContext _)
                && Numerics.isExact(source.type().kind())
                && !Casts.canFail(source.type(), type)
                && (type.precision() == 0 || type.scale() == source.type().scale())) {
            return Expressions.cast(source, Numerics.toNumericType(source.type()));
        }
        return operand;
    }
}
