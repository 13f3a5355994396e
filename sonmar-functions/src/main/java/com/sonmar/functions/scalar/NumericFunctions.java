package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.NUMERIC;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.LongDecimals;
import com.sonmar.common.type.Representation;
import com.sonmar.functions.numeric.NumericMath;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Arithmetic on {@code numeric}: on unscaled longs where the operand types prove that the result fits, and otherwise on BigDecimal. */
public final class NumericFunctions {
    /** The function {@code floor(dividend / divisor)}, whose result has a fixed scale although the quotient has none. */
    public static final String FLOOR_OF_QUOTIENT = "floor of quotient";

    private NumericFunctions() {}

    static void register(FunctionRegistry registry) {
        defineSum(registry, "+", 1, LongDecimals::addValues);
        defineSum(registry, "-", -1, (left, right) -> LongDecimals.addValues(left, right.negate()));
        defineBinary(
                registry,
                (left, right) ->
                        Numerics.deriveType(left.precision() + right.precision(), left.scale() + right.scale()),
                _ -> (arguments, _) -> LongKernels.multiplyValues((LongVector) arguments[0], (LongVector) arguments[1]),
                Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.multiplyValues(arguments),
                        combineDecimals(NumericFunctions::multiply)),
                "*");
        registry.define("%", "mod")
                .withParameters(NUMERIC, NUMERIC)
                .withTypeRule(types -> deriveBinary(types, NumericFunctions::deriveSumType))
                .implement(site -> isLong(site)
                        ? combineAligned(site, (dividend, divisor) -> dividend % IntegerFunctions.checkDivisor(divisor))
                        : combineDecimals((dividend, divisor) -> dividend.remainder(checkDivisor(divisor))
                                .setScale(Math.max(dividend.scale(), divisor.scale()))));
        registry.define(FLOOR_OF_QUOTIENT)
                .withParameters(NUMERIC, NUMERIC)
                .withTypeRule(NumericFunctions::deriveQuotientSignature)
                .implement(
                        site -> isLong(site) ? floorQuotients(site) : combineDecimals(NumericFunctions::floorQuotient));
        registry.define("/")
                .withParameters(NUMERIC, NUMERIC)
                .withResult(NUMERIC)
                .implement(_ -> Kernels.withFallback(DecimalDivision::divideValues, combineDecimals(Numerics::divide)));
        defineDecimal(
                registry, (dividend, divisor) -> dividend.divide(checkDivisor(divisor), 0, RoundingMode.DOWN), "div");
        defineDecimal(registry, NumericFunctions::computeGcd, "gcd");
        defineDecimal(registry, NumericFunctions::computeLcm, "lcm");
        defineDecimal(registry, NumericMath::computePower, "power", "pow", "^");
        defineDecimal(registry, NumericMath::computeLogarithm, "log");
        defineSignChange(registry, values -> values, number -> number, "+");
        defineSignChange(registry, LongKernels::negateValues, BigDecimal::negate, "-");
        defineSignChange(registry, LongKernels::computeMagnitudes, BigDecimal::abs, "abs", "@");
        defineUnary(
                registry,
                (_, _) -> 1,
                true,
                site -> mapNumbers(site, Long::signum, number -> BigDecimal.valueOf(number.signum())),
                "sign");
        defineRounding(registry, RoundingMode.FLOOR, Math::floorDiv, "floor");
        defineRounding(registry, RoundingMode.CEILING, Math::ceilDiv, "ceil", "ceiling");
        defineRounding(registry, RoundingMode.HALF_UP, Numerics::divideRounding, "round");
        defineRounding(registry, RoundingMode.DOWN, (value, unit) -> value / unit, "trunc");
        Map.of("round", RoundingMode.HALF_UP, "trunc", RoundingMode.DOWN)
                .forEach((name, mode) -> registry.define(name)
                        .withParameters(NUMERIC, INTEGER)
                        .withResult(NUMERIC)
                        .implement(site -> roundToScale(site, mode)));
        registry.define("sqrt")
                .withParameters(NUMERIC)
                .withResult(NUMERIC)
                .implementBoxed(row -> Numerics.sqrt(row.getDecimal(0)));
        registry.define("exp")
                .withParameters(NUMERIC)
                .withResult(NUMERIC)
                .implementBoxed(row -> NumericMath.computeExponential(row.getDecimal(0)));
        registry.define("ln")
                .withParameters(NUMERIC)
                .withResult(NUMERIC)
                .implementBoxed(row -> NumericMath.computeNaturalLogarithm(row.getDecimal(0)));
        registry.define("log", "log10")
                .withParameters(NUMERIC)
                .withResult(NUMERIC)
                .implementBoxed(row -> NumericMath.computeLogarithm(BigDecimal.TEN, row.getDecimal(0)));
        registry.define("scale")
                .withParameters(NUMERIC)
                .withResult(INTEGER)
                .implementBoxed(row -> row.getDecimal(0).scale());
        registry.define("trim_scale")
                .withParameters(NUMERIC)
                .withResult(NUMERIC)
                .implementBoxed(row -> Numerics.normalize(row.getDecimal(0).stripTrailingZeros()));
        registry.define("width_bucket")
                .withParameters(NUMERIC, NUMERIC, NUMERIC, INTEGER)
                .withResult(INTEGER)
                .implement(NumericFunctions::createWidthBucketKernel);
    }

    private static void defineSum(
            FunctionRegistry registry, String name, int rightSign, BinaryOperator<BigDecimal> operator) {
        defineBinary(
                registry,
                NumericFunctions::deriveSumType,
                site -> addLongs(getAlignmentFactor(site, 0), rightSign * getAlignmentFactor(site, 1)),
                Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.addValues(arguments, rightSign), combineDecimals(operator)),
                name);
    }

    private static void defineBinary(
            FunctionRegistry registry,
            BinaryOperator<DataType> resultRule,
            Function<CallSite, Kernel> longKernel,
            Kernel wideKernel,
            String name) {
        registry.define(name)
                .withParameters(NUMERIC, NUMERIC)
                .withTypeRule(types -> deriveBinary(types, resultRule))
                .implement(site -> isLong(site) ? longKernel.apply(site) : wideKernel);
    }

    private static void defineDecimal(FunctionRegistry registry, BinaryOperator<BigDecimal> operator, String... names) {
        registry.define(names)
                .withParameters(NUMERIC, NUMERIC)
                .withResult(NUMERIC)
                .implement(_ -> combineDecimals(operator));
    }

    /** {@code divide} divides an unscaled value by a power of ten, rounding as {@code mode} does. */
    private static void defineRounding(
            FunctionRegistry registry, RoundingMode mode, LongBinaryOperator divide, String... names) {
        defineUnary(
                registry,
                (precision, scale) -> scale == 0 ? precision : precision - scale + 1,
                true,
                site -> Kernels.withFallback(
                        (arguments, _) ->
                                DecimalKernels.roundValues(arguments[0], site.getType(0), 0, mode, site.resultType()),
                        mapNumbers(
                                site,
                                value -> divide.applyAsLong(
                                        value,
                                        Numerics.getPowerOfTen(site.getType(0).scale())),
                                number -> number.setScale(0, mode))),
                names);
    }

    private static Kernel roundToScale(CallSite site, RoundingMode mode) {
        Kernel general = Kernels.mapRows(
                NUMERIC,
                row -> Numerics.normalize(row.getDecimal(0)
                        .setScale(
                                Math.clamp(row.getLong(1), -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE),
                                mode)));
        return site.findConstant(1) instanceof Long scale
                ? Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.roundValues(arguments[0], NUMERIC, scale, mode, NUMERIC),
                        general)
                : general;
    }

    private static void defineSignChange(
            FunctionRegistry registry,
            UnaryOperator<LongVector> longOperator,
            UnaryOperator<BigDecimal> operator,
            String... names) {
        Kernel longKernel = (arguments, _) -> longOperator.apply((LongVector) arguments[0]);
        Kernel wideKernel = Kernels.withFallback(
                (arguments, _) -> DecimalKernels.changeSigns(arguments[0], longOperator), mapDecimals(operator));
        defineUnary(
                registry, (precision, _) -> precision, false, site -> isLong(site) ? longKernel : wideKernel, names);
    }

    private static Kernel mapNumbers(
            CallSite site, LongUnaryOperator longOperator, UnaryOperator<BigDecimal> operator) {
        return isLong(site) ? Kernels.mapLongs(longOperator) : mapDecimals(operator);
    }

    private static Kernel mapDecimals(UnaryOperator<BigDecimal> operator) {
        return Kernels.mapRows(NUMERIC, row -> operator.apply(row.getDecimal(0)));
    }

    /** {@code precisionRule} maps the operand's precision and scale to the result's precision. */
    private static void defineUnary(
            FunctionRegistry registry,
            IntBinaryOperator precisionRule,
            boolean isIntegerResult,
            Function<CallSite, Kernel> kernelFactory,
            String... names) {
        registry.define(names)
                .withParameters(NUMERIC)
                .withTraits(Trait.NEVER_FAILS)
                .withTypeRule(types -> {
                    DataType type = Numerics.toNumericType(types.getFirst());
                    return type.getRepresentation() == Representation.LONG
                            ? new Signature(
                                    List.of(type),
                                    DataType.ofNumeric(
                                            precisionRule.applyAsInt(type.precision(), type.scale()),
                                            isIntegerResult ? 0 : type.scale()))
                            : new Signature(List.of(NUMERIC), NUMERIC);
                })
                .implement(kernelFactory);
    }

    private static Signature deriveBinary(List<DataType> types, BinaryOperator<DataType> resultRule) {
        List<DataType> operands = types.stream().map(Numerics::toNumericType).toList();
        boolean areLongs = operands.stream().allMatch(type -> type.getRepresentation() == Representation.LONG);
        DataType result = areLongs ? resultRule.apply(operands.get(0), operands.get(1)) : NUMERIC;
        return new Signature(result.equals(NUMERIC) ? List.of(NUMERIC, NUMERIC) : operands, result);
    }

    private static DataType deriveSumType(DataType left, DataType right) {
        int scale = Math.max(left.scale(), right.scale());
        return Numerics.deriveType(getIntegerDigits(left, right) + scale + 1, scale);
    }

    /** The dividend may be too wide for a long, as an epoch is, if it needs no alignment and the quotient fits. */
    private static Signature deriveQuotientSignature(List<DataType> types) {
        DataType dividend = Numerics.toNumericType(types.get(0));
        DataType divisor = Numerics.toNumericType(types.get(1));
        boolean canAlign = dividend.precision() > 0
                && (dividend.scale() >= divisor.scale() || fitsLongAtScale(dividend, divisor.scale()))
                && fitsLongAtScale(divisor, dividend.scale());
        DataType result = canAlign
                ? Numerics.deriveType(dividend.precision() - dividend.scale() + divisor.scale() + 1, 0)
                : NUMERIC;
        return new Signature(result.equals(NUMERIC) ? List.of(NUMERIC, NUMERIC) : List.of(dividend, divisor), result);
    }

    private static boolean fitsLongAtScale(DataType type, int scale) {
        return type.getRepresentation() == Representation.LONG
                && type.precision() + Math.max(scale - type.scale(), 0) <= DataType.MAX_LONG_PRECISION;
    }

    private static int getIntegerDigits(DataType left, DataType right) {
        return Math.max(left.precision() - left.scale(), right.precision() - right.scale());
    }

    private static boolean isLong(CallSite site) {
        return site.resultType().getRepresentation() == Representation.LONG;
    }

    /** Returns the factor that brings the operand at {@code index} to the larger scale of the two operands. */
    private static long getAlignmentFactor(CallSite site, int index) {
        return Numerics.getPowerOfTen(
                Math.max(site.getType(1 - index).scale() - site.getType(index).scale(), 0));
    }

    private static Kernel addLongs(long leftFactor, long rightFactor) {
        return (arguments, _) ->
                LongKernels.addMultiples((LongVector) arguments[0], leftFactor, (LongVector) arguments[1], rightFactor);
    }

    private static Kernel combineAligned(CallSite site, LongBinaryOperator operator) {
        long leftFactor = getAlignmentFactor(site, 0);
        long rightFactor = getAlignmentFactor(site, 1);
        return Kernels.combineLongs((left, right) -> operator.applyAsLong(left * leftFactor, right * rightFactor));
    }

    /**
     * PostgreSQL rounds the quotient to at least 16 significant digits before the floor. That can reach an integer only
     * if the dividend is within about 1 part in 10^15 of a multiple of the divisor, so such rows take the general path.
     */
    private static Kernel floorQuotients(CallSite site) {
        long leftFactor = getAlignmentFactor(site, 0);
        long rightFactor = getAlignmentFactor(site, 1);
        Kernel general = site.getType(0).getRepresentation() != Representation.LONG
                ? floorWideQuotients(site)
                : combineAligned(site, (dividend, divisor) -> {
                    long quotient = Math.floorDiv(dividend, IntegerFunctions.checkDivisor(divisor));
                    long distanceToNextMultiple = Math.abs((quotient + 1) * divisor - dividend);
                    if (distanceToNextMultiple > Math.abs(dividend) >> 46) {
                        return quotient;
                    }
                    return floorQuotient(
                                    BigDecimal.valueOf(
                                            dividend / leftFactor,
                                            site.getType(0).scale()),
                                    BigDecimal.valueOf(
                                            divisor / rightFactor,
                                            site.getType(1).scale()))
                            .longValueExact();
                });
        // The dividends that divideValues accepts are below 10^16, so no quotient is rounded to an integer.
        return leftFactor == 1 && site.findConstant(1) instanceof Long divisor
                ? Kernels.withFallback(
                        (arguments, _) ->
                                DecimalKernels.floorQuotients(arguments[0], site.getType(0), divisor * rightFactor),
                        general)
                : general;
    }

    private static Kernel floorWideQuotients(CallSite site) {
        return Kernels.mapRows(
                site.resultType(),
                row -> floorQuotient(row.getDecimal(0), Numerics.toBigDecimal(site.getType(1), row.getLong(1)))
                        .longValueExact());
    }

    private static Kernel combineDecimals(BinaryOperator<BigDecimal> operator) {
        return Kernels.mapRows(
                NUMERIC, row -> Numerics.normalize(operator.apply(row.getDecimal(0), row.getDecimal(1))));
    }

    private static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        BigDecimal product = left.multiply(right);
        return product.scale() > Numerics.MAX_SCALE
                ? product.setScale(Numerics.MAX_SCALE, RoundingMode.HALF_UP)
                : product;
    }

    private static BigDecimal computeGcd(BigDecimal left, BigDecimal right) {
        int scale = Math.max(left.scale(), right.scale());
        return new BigDecimal(
                left.setScale(scale).unscaledValue().gcd(right.setScale(scale).unscaledValue()), scale);
    }

    private static BigDecimal computeLcm(BigDecimal left, BigDecimal right) {
        BigDecimal gcd = computeGcd(left, right);
        return gcd.signum() == 0 ? gcd : left.multiply(right).abs().divide(gcd, gcd.scale(), RoundingMode.UNNECESSARY);
    }

    private static BigDecimal floorQuotient(BigDecimal dividend, BigDecimal divisor) {
        return Numerics.divide(dividend, divisor).setScale(0, RoundingMode.FLOOR);
    }

    private static BigDecimal checkDivisor(BigDecimal divisor) {
        IntegerFunctions.checkDivisor(divisor.signum());
        return divisor;
    }

    private static Kernel createWidthBucketKernel(CallSite site) {
        Kernel general = Kernels.mapRows(
                INTEGER,
                row -> computeWidthBucket(row.getDecimal(0), row.getDecimal(1), row.getDecimal(2), row.getLong(3)));
        return site.findConstant(1) != null
                        && site.findConstant(2) != null
                        && site.findConstant(3) instanceof Long bucketCount
                        && bucketCount > 0
                        && bucketCount < Integer.MAX_VALUE
                ? Kernels.withFallback(
                        (arguments, _) -> DecimalKernels.findWidthBuckets(arguments, bucketCount), general)
                : general;
    }

    private static long computeWidthBucket(BigDecimal value, BigDecimal first, BigDecimal last, long bucketCount) {
        FloatingPointFunctions.checkWidthBucketArguments(bucketCount, first.compareTo(last) != 0);
        BigDecimal count = BigDecimal.valueOf(bucketCount);
        BigDecimal index = floorQuotient(value.subtract(first).multiply(count), last.subtract(first));
        return Numerics.checkRange(index.min(count).max(BigDecimal.ONE.negate()).longValue() + 1, INTEGER);
    }
}
