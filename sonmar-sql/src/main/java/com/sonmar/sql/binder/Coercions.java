package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.ResolvedFunction;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.stream.IntStream;

/** Applies the function module's typing rules, and infers the types of parameters on the way. */
final class Coercions {
    static final Expression UNTYPED_NULL = new Constant(Value.ofNull(DataType.UNKNOWN));

    private final ParameterTable parameters;

    Coercions(ParameterTable parameters) {
        this.parameters = parameters;
    }

    static List<DataType> getTypes(List<Expression> expressions) {
        return expressions.stream().map(Expression::type).toList();
    }

    Expression coerce(Expression operand, DataType target, CastContext context) {
        return TypeCoercion.coerce(parameters.inferType(operand, target), target, context);
    }

    /** Converts an argument to the type that a resolver chose for it. */
    Expression convert(Expression argument, DataType target) {
        return Expressions.cast(parameters.inferType(argument, target), target);
    }

    List<Expression> convertAll(List<Expression> arguments, List<DataType> targets) {
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> convert(arguments.get(index), targets.get(index)))
                .toList();
    }

    Expression createCall(String name, List<Expression> arguments) {
        return createCall(FunctionResolver.resolve(name, getTypes(arguments)), arguments);
    }

    Expression createCall(ResolvedFunction function, List<Expression> arguments) {
        return function.createCall(convertAll(arguments, function.argumentTypes()));
    }

    /** Makes an untyped literal or parameter text. */
    Expression resolveUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN ? convert(expression, DataType.TEXT) : expression;
    }

    /** Converts an argument of {@code construct}, such as WHERE or LIMIT, to the type that it requires. */
    Expression coerceArgument(String construct, Expression argument, DataType target, int offset) {
        if (!TypeCoercion.canCast(argument.type(), target, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    offset,
                    "argument of %s must be type %s, not type %s",
                    construct,
                    target,
                    argument.type());
        }
        return coerce(argument, target, CastContext.ASSIGNMENT);
    }

    Expression coerceToColumn(Expression value, Column column, int offset) {
        if (!TypeCoercion.canCast(value.type(), column.type(), CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    offset,
                    "column \"%s\" is of type %s but expression is of type %s",
                    column.name(),
                    column.type(),
                    value.type());
        }
        return coerce(value, column.type(), CastContext.ASSIGNMENT);
    }

    /** Converts the inputs of {@code construct} to their common type. A NULL does not widen a numeric type. */
    List<Expression> unify(String construct, List<Expression> inputs) {
        List<DataType> types = inputs.stream()
                .filter(input -> !input.equals(UNTYPED_NULL))
                .map(Expression::type)
                .distinct()
                .toList();
        DataType common = TypeCoercion.getCommonType(construct, types);
        return inputs.stream().map(input -> convert(input, common)).toList();
    }

    /** Converts each column of {@code rows}, which have equal lengths, to its common type. */
    List<List<Expression>> unifyColumns(String construct, List<List<Expression>> rows) {
        List<List<Expression>> columns = IntStream.range(0, rows.getFirst().size())
                .mapToObj(column -> unify(
                        construct, rows.stream().map(row -> row.get(column)).toList()))
                .toList();
        return IntStream.range(0, rows.size())
                .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
                .toList();
    }
}
