package com.sonmar.functions.scalar;

import com.google.common.collect.Sets;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.format.Utf8;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The kernels of the conversions that {@link TypeCoercion} allows. */
public final class Casts {
    private static final Set<TypeKind> STRING_KINDS =
            Sets.immutableEnumSet(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.UNKNOWN);
    private static final Set<TypeKind> DATETIME_KINDS =
            Sets.immutableEnumSet(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private Casts() {}

    public static Kernel createKernel(
            DataType source, DataType target, CastContext castContext, EvaluationContext context) {
        if (source.equals(target)) {
            return Kernels.IDENTITY;
        }
        if (!TypeCoercion.canCast(source, target, CastContext.EXPLICIT)) {
            throw SqlState.CANNOT_COERCE.toException("cannot cast type %s to %s", source, target);
        }
        if (source.elementType() != null && target.elementType() != null) {
            return convertElements(
                    source.elementType(),
                    createKernel(source.elementType(), target.elementType(), castContext, context));
        }
        if (STRING_KINDS.contains(target.kind())) {
            Kernel toText = STRING_KINDS.contains(source.kind())
                    ? Kernels.IDENTITY
                    : formatValues(source, target, new TextFormat(context));
            return target.precision() == 0 ? toText : Kernels.chain(toText, limitLength(target, castContext));
        }
        if (STRING_KINDS.contains(source.kind()) || source.kind() == TypeKind.JSON) {
            return parseValues(target, new TextFormat(context));
        }
        if (target.kind() == TypeKind.JSON) {
            return Kernels.IDENTITY;
        }
        if (target.kind().isOid()) {
            return Kernels.mapLongs(value -> TextFormat.checkOid(
                    source.kind() == TypeKind.BIGINT ? value : Integer.toUnsignedLong((int) value)));
        }
        if (source.kind().isOid()) {
            return target.kind() == TypeKind.INTEGER ? Kernels.mapLongs(value -> (int) value) : Kernels.IDENTITY;
        }
        return switch (source.kind()) {
            case BOOLEAN -> Kernels.IDENTITY;
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> convertExactNumber(source, target);
            case REAL, DOUBLE -> convertFloatingPoint(source, target);
            case JSONB -> Kernels.mapRows(target, row -> convertJsonb(JsonbFunctions.readTree(row, 0), target));
            default -> convertDateTime(source.kind(), target.kind(), SqlTimeZone.of(context.timeZone()));
        };
    }

    /** Returns whether the conversion parses text as a date or time, or as an array of them. */
    public static boolean parsesDateTime(DataType source, DataType target) {
        return STRING_KINDS.contains(getScalarKind(source)) && DATETIME_KINDS.contains(getScalarKind(target));
    }

    private static TypeKind getScalarKind(DataType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind();
    }

    /** Returns whether some value of {@code source} cannot be converted. */
    public static boolean canFail(DataType source, DataType target) {
        if (source.equals(target) || (STRING_KINDS.contains(target.kind()) && target.precision() == 0)) {
            return false;
        }
        if (Numerics.isInteger(source.kind()) && Numerics.isInteger(target.kind())) {
            return Numerics.getMaximum(source) > Numerics.getMaximum(target);
        }
        boolean isExactSource = Numerics.isExact(source.kind());
        return switch (target.kind()) {
            case NUMERIC -> {
                DataType numeric = Numerics.toNumericType(source);
                boolean fits = numeric.precision() > 0
                        && numeric.scale() <= target.scale()
                        && numeric.precision() - numeric.scale() <= target.precision() - target.scale();
                yield !isExactSource || (target.precision() > 0 && !fits);
            }
            case DOUBLE -> source.kind() != TypeKind.REAL && (!isExactSource || source.equals(DataType.NUMERIC));
            case DATE, TIME -> !DATETIME_KINDS.contains(source.kind());
            default -> true;
        };
    }

    private static Kernel convertElements(DataType elementType, Kernel conversion) {
        return Kernels.mapRows(DataType.ofArray(elementType), row -> {
            Vector elements = ArrayFunctions.toVector(elementType, row.getList(0));
            return ArrayFunctions.toList(conversion.apply(new Vector[] {elements}, elements.size()));
        });
    }

    private static Kernel formatValues(DataType source, DataType target, TextFormat format) {
        if (source.kind() == TypeKind.BOOLEAN && !target.equals(TypeOids.NAME)) {
            return Kernels.mapRows(DataType.TEXT, row -> row.getLong(0) != 0 ? "true" : "false");
        }
        return (arguments, count) -> {
            VectorBuilder results = VectorBuilder.createBounded(DataType.TEXT, count, List.of(arguments));
            ByteOutput text = new ByteOutput();
            for (int i = 0; i < count; i++) {
                if (arguments[0].isNull(i)) {
                    results.appendNull();
                } else {
                    text.reset();
                    format.write(source, arguments[0], i, text);
                    results.appendBytes(text.getBytes(), 0, text.size());
                }
            }
            return results.build();
        };
    }

    private static Kernel parseValues(DataType target, TextFormat format) {
        return Kernels.mapBytes(
                target, (data, start, end, _, output) -> format.parse(target, data, start, end, output));
    }

    private static Kernel limitLength(DataType target, CastContext castContext) {
        boolean truncates = castContext == CastContext.EXPLICIT || target.equals(TypeOids.NAME);
        return Kernels.mapBytes(
                target,
                (data, start, end, _, output) -> output.appendBytes(
                        data,
                        start,
                        truncates
                                ? Utf8.skipCharacters(data, start, end, target.precision())
                                : Utf8.fitLength(target, data, start, end)));
    }

    private static Kernel convertExactNumber(DataType source, DataType target) {
        boolean isLongSource = source.getRepresentation() == Representation.LONG;
        if (target.kind() == TypeKind.BOOLEAN) {
            return Kernels.mapLongs(value -> value == 0 ? 0 : 1);
        }

        if (isLongSource && target.equals(DataType.NUMERIC)) {
            return (arguments, _) -> ((LongVector) arguments[0]).toWideNumeric(source.scale());
        }
        if (target.equals(DataType.NUMERIC)) {
            return Kernels.IDENTITY;
        }
        if (isLongSource
                && target.getRepresentation() == Representation.LONG
                && source.scale() == target.scale()
                && !canFail(source, target)) {
            return Kernels.IDENTITY;
        }
        Kernel general = convertEachNumber(source, target);
        if (target.refusesRounding()) {
            return general;
        }
        return switch (target.kind()) {
            case REAL -> general;
            case DOUBLE ->
                Kernels.withFallback((arguments, _) -> DecimalKernels.convertToDoubles(arguments[0], source), general);
            default ->
                Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.roundValues(
                                arguments[0], source, target.scale(), RoundingMode.HALF_UP, target),
                        general);
        };
    }

    private static Kernel convertEachNumber(DataType source, DataType target) {
        if (source.getRepresentation() != Representation.LONG || target.getRepresentation() != Representation.LONG) {
            return Kernels.mapRows(
                    target, row -> convertDecimal(Numerics.toBigDecimal(source, row.getObject(0)), target));
        }
        long factor = Numerics.getPowerOfTen(Math.abs(target.scale() - source.scale()));
        if (target.scale() < source.scale()) {
            return Kernels.mapLongs(value -> Numerics.checkRange(Numerics.divideRounding(value, factor), target));
        }

        long minimum = Numerics.getMinimum(target) / factor;
        long maximum = Numerics.getMaximum(target) / factor;
        return Kernels.mapLongs(value -> {
            if (value < minimum || value > maximum) {
                throw Numerics.createOverflowError(target);
            }
            return value * factor;
        });
    }

    private static Object convertDecimal(BigDecimal number, DataType target) {
        if (Numerics.isExact(target.kind())) {
            return Numerics.fit(number, target);
        }
        double value = target.kind() == TypeKind.REAL ? number.floatValue() : number.doubleValue();
        return FloatingPointFunctions.checkRange(value, false, number.signum() == 0);
    }

    private static Kernel convertFloatingPoint(DataType source, DataType target) {
        return switch (target.kind()) {
            case DOUBLE -> Kernels.IDENTITY;
            case REAL ->
                Kernels.mapDoubles(value ->
                        FloatingPointFunctions.checkRange((float) value, Double.isInfinite(value), value == 0));
            case NUMERIC -> {
                MathContext digits = new MathContext(source.kind() == TypeKind.REAL ? 6 : 15, RoundingMode.HALF_EVEN);
                yield Kernels.mapRows(target, row -> {
                    double value = row.getDouble(0);
                    if (!Double.isFinite(value)) {
                        throw Numerics.createNonFiniteError(Double.toString(value));
                    }
                    return Numerics.fit(new BigDecimal(value).round(digits).stripTrailingZeros(), target);
                });
            }
            default ->
                Kernels.mapDoublesToLongs(value -> {
                    double rounded = Math.rint(value);
                    double minimum = Numerics.getMinimum(target);
                    if (!(rounded >= minimum && rounded < -minimum)) {
                        throw Numerics.createOverflowError(target);
                    }
                    return (long) rounded;
                });
        };
    }

    private static Object convertJsonb(Object tree, DataType target) {
        return switch (tree) {
            case Boolean flag when target.kind() == TypeKind.BOOLEAN -> flag;
            case BigDecimal number when target.kind() != TypeKind.BOOLEAN -> convertDecimal(number, target);
            default ->
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot cast jsonb %s to type %s", Jsonb.getTypeName(tree), target);
        };
    }

    private static Kernel convertDateTime(TypeKind source, TypeKind target, SqlTimeZone sessionZone) {
        SqlTimeZone zone =
                source == TypeKind.TIMESTAMPTZ || target == TypeKind.TIMESTAMPTZ ? sessionZone : SqlTimeZone.UTC;
        if (source == TypeKind.DATE) {
            return Kernels.mapLongs(day -> zone.toUtc(Dates.toTimestamp(day, 0)));
        }
        if (source == TypeKind.INTERVAL) {
            return Kernels.mapRows(DataType.TIME, row -> row.getInterval(0).getMicrosOfDay());
        }
        return switch (target) {
            case INTERVAL -> Kernels.mapRows(DataType.INTERVAL, row -> new Interval(0, 0, row.getLong(0)));
            case DATE -> Kernels.mapLongs(micros -> Dates.getDay(zone.toLocal(micros)));
            case TIME -> Kernels.mapLongs(micros -> Dates.getMicrosOfDay(zone.toLocal(micros)));
            case TIMESTAMP -> Kernels.mapLongs(zone::toLocal);
            default -> Kernels.mapLongs(zone::toUtc);
        };
    }
}
