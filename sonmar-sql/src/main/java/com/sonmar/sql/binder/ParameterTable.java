package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.Parameter;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import java.util.ArrayList;
import java.util.List;

/** The parameters of one statement. An untyped one takes the type to which it is first converted, as in PostgreSQL. */
final class ParameterTable {
    private final List<DataType> types;
    private final List<SessionValue> sessionValues = new ArrayList<>();

    ParameterTable(List<DataType> declaredTypes, int parameterCount) {
        types = new ArrayList<>(declaredTypes);
        while (types.size() < parameterCount) {
            types.add(DataType.UNKNOWN);
        }
    }

    Expression getParameter(int index) {
        return new Parameter(index, types.get(index));
    }

    Expression addSessionValue(SessionValue value, DataType type) {
        if (!sessionValues.contains(value)) {
            sessionValues.add(value);
        }
        return new Parameter(types.size() + sessionValues.indexOf(value), type);
    }

    /** Gives {@code target} to an untyped parameter or NULL; returns any other expression unchanged. */
    Expression inferType(Expression expression, DataType target) {
        if (expression.type().kind() != TypeKind.UNKNOWN) {
            return expression;
        }
        if (expression instanceof Constant constant && constant.value().object() == null) {
            return new Constant(Value.ofNull(target));
        }
        if (!(expression instanceof Parameter parameter) || parameter.index() >= types.size()) {
            return expression;
        }
        int index = parameter.index();
        DataType inferred = TypeCoercion.removeModifiers(target);
        if (inferred.kind() == TypeKind.UNKNOWN) {
            throw createIndeterminateError(index);
        }
        if (types.get(index).kind() != TypeKind.UNKNOWN && !types.get(index).equals(inferred)) {
            throw SqlState.AMBIGUOUS_PARAMETER.toException(
                    "inconsistent types deduced for parameter $%d: %s versus %s",
                    index + 1, types.get(index), inferred);
        }
        types.set(index, inferred);
        return getParameter(index);
    }

    Parameters build() {
        int untyped = types.indexOf(DataType.UNKNOWN);
        if (untyped >= 0) {
            throw createIndeterminateError(untyped);
        }
        return new Parameters(List.copyOf(types), List.copyOf(sessionValues));
    }

    private static SonmarException createIndeterminateError(int index) {
        return SqlState.INDETERMINATE_DATATYPE.toException("could not determine data type of parameter $%d", index + 1);
    }
}
