package com.sonmar.functions.resolve;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules on which conversions exist, and on the type that several inputs share. */
public final class TypeCoercion {
    /** A number converts implicitly to each later kind, and by assignment to each earlier one. */
    private static final List<TypeKind> NUMBER_KINDS = List.of(
            TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE);

    private static final List<TypeKind> DATE_KINDS = List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private TypeCoercion() {}

    public static boolean canCast(DataType source, DataType target, CastContext context) {
        if (source.elementType() != null && target.elementType() != null) {
            return canCast(source.elementType(), target.elementType(), context);
        }
        CastContext required = findRequiredContext(source.kind(), target.kind());
        return required != null && required.compareTo(context) <= 0;
    }

    /** Returns {@code operand} converted to {@code target}, or throws if {@code context} does not allow that. */
    public static Expression coerce(Expression operand, DataType target, CastContext context) {
        if (operand.type().equals(target)) {
            return operand;
        }
        if (!canCast(operand.type(), target, context)) {
            throw context == CastContext.EXPLICIT
                    ? SqlState.CANNOT_COERCE.toException("cannot cast type %s to %s", operand.type(), target)
                    : SqlState.DATATYPE_MISMATCH.toException(
                            "expected type %s but expression is of type %s", target, operand.type());
        }
        return new Expression.Cast(operand, target, context);
    }

    /** Returns the result type of a {@code construct} such as CASE or UNION, which keeps each input's display scale. */
    public static DataType getCommonType(String construct, List<DataType> types) {
        DataType common = findCommonType(types);
        if (common == null) {
            throw SqlState.DATATYPE_MISMATCH.toException(
                    "%s types %s cannot be matched", construct, joinNames(types, " and "));
        }
        return types.stream()
                .filter(type -> type.kind() != TypeKind.UNKNOWN)
                .filter(type -> type.kind() != TypeKind.VARCHAR || type.scale() != 0)
                .findFirst()
                .filter(TypeOids.NAME::equals)
                .orElse(common);
    }

    /** Returns the type in which values of {@code types} are compared. */
    public static DataType getComparisonType(List<DataType> types) {
        DataType common = findComparisonType(types);
        if (common == null) {
            throw SqlState.UNDEFINED_FUNCTION.toException("operator does not exist: %s", joinNames(types, " = "));
        }
        return common;
    }

    /** Like {@link #getCommonType}, but returns null if there is none. */
    public static @Nullable DataType findCommonType(List<DataType> types) {
        DataType common = null;
        for (DataType type : types) {
            if (type.kind() == TypeKind.UNKNOWN) {
                continue;
            }
            if (common != null && TypeCategory.of(common.kind()) != TypeCategory.of(type.kind())) {
                return null;
            }
            if (common == null || !canCast(type, common, CastContext.IMPLICIT)) {
                common = type;
            }
        }
        if (common == null) {
            return DataType.TEXT;
        }
        boolean allEqual = true;
        for (DataType type : types) {
            if (!canCast(type, common, CastContext.IMPLICIT)) {
                return null;
            }
            allEqual &= type.equals(common);
        }
        if (common.kind() == TypeKind.NUMERIC && !allEqual) {
            int scale = common.scale();
            return types.stream().allMatch(type -> type.scale() == scale) ? widenNumeric(types) : DataType.NUMERIC;
        }
        return allEqual ? common : removeModifiers(common);
    }

    /** Like {@link #getComparisonType}, but returns null if there is none. */
    public static @Nullable DataType findComparisonType(List<DataType> types) {
        // An operator converts a time to an interval, although their categories differ.
        DataType common = findCommonType(
                types.contains(DataType.INTERVAL)
                        ? types.stream()
                                .map(type -> type.kind() == TypeKind.TIME ? DataType.INTERVAL : type)
                                .toList()
                        : types);
        if (DataType.JSON.equals(common)) {
            return null;
        }
        if (common == null || types.stream().allMatch(common::equals)) {
            return common;
        }
        if (common.kind() == TypeKind.REAL && types.stream().anyMatch(type -> Numerics.isExact(type.kind()))) {
            return DataType.DOUBLE;
        }
        return common.kind() == TypeKind.NUMERIC ? widenNumeric(types) : common;
    }

    /** Returns the value of a number in SQL text: an integer or bigint if it is one, and otherwise a numeric. */
    public static Value parseNumberLiteral(String text) {
        BigDecimal number = Numerics.parse(text);
        if (text.chars().allMatch(character -> character == '-' || Character.isDigit(character))) {
            int bitLength = number.unscaledValue().bitLength();
            if (bitLength < Long.SIZE) {
                return new Value(bitLength < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT, number.longValue());
            }
        }
        return Numerics.toNarrowestValue(number);
    }

    /** Returns {@code type} without precision, scale or length. */
    public static DataType removeModifiers(DataType type) {
        return type.elementType() == null
                ? DataType.of(type.kind())
                : DataType.ofArray(removeModifiers(type.elementType()));
    }

    static String joinNames(List<DataType> types, String delimiter) {
        return types.stream().map(type -> removeModifiers(type).toString()).collect(Collectors.joining(delimiter));
    }

    static boolean isImplicit(TypeKind source, TypeKind target) {
        return findRequiredContext(source, target) == CastContext.IMPLICIT;
    }

    /** Returns a numeric type that holds every value of {@code types}. */
    private static DataType widenNumeric(List<DataType> types) {
        int integerDigits = 0;
        int scale = 0;
        for (DataType type : types) {
            DataType numeric = Numerics.toNumericType(type);
            if (numeric.precision() == 0) {
                return DataType.NUMERIC;
            }
            integerDigits = Math.max(integerDigits, numeric.precision() - numeric.scale());
            scale = Math.max(scale, numeric.scale());
        }
        return Numerics.deriveType(integerDigits + scale, scale);
    }

    private static @Nullable CastContext findRequiredContext(TypeKind source, TypeKind target) {
        boolean fromString = TypeCategory.of(source) == TypeCategory.STRING;
        if (source == target || source == TypeKind.UNKNOWN) {
            return CastContext.IMPLICIT;
        }
        if (TypeCategory.of(target) == TypeCategory.STRING) {
            return fromString ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
        }
        if (fromString) {
            return CastContext.EXPLICIT;
        }
        for (List<TypeKind> kinds : List.of(NUMBER_KINDS, DATE_KINDS)) {
            if (kinds.contains(source) && kinds.contains(target)) {
                return kinds.indexOf(source) < kinds.indexOf(target) ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
            }
        }
        if (target.isOid()) {
            return source.isOid() || Numerics.isInteger(source) ? CastContext.IMPLICIT : null;
        }
        if (source.isOid()) {
            return target == TypeKind.INTEGER || target == TypeKind.BIGINT ? CastContext.ASSIGNMENT : null;
        }
        return switch (source) {
            case JSON -> target == TypeKind.JSONB ? CastContext.ASSIGNMENT : null;
            case TIME -> target == TypeKind.INTERVAL ? CastContext.IMPLICIT : null;
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> target == TypeKind.TIME ? CastContext.ASSIGNMENT : null;
            case BOOLEAN -> target == TypeKind.INTEGER ? CastContext.EXPLICIT : null;
            case INTEGER -> target == TypeKind.BOOLEAN ? CastContext.EXPLICIT : null;
            case JSONB ->
                target == TypeKind.JSON
                        ? CastContext.ASSIGNMENT
                        : target == TypeKind.BOOLEAN || NUMBER_KINDS.contains(target) ? CastContext.EXPLICIT : null;
            default -> null;
        };
    }
}
