package com.sonmar.functions.scalar;

import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates one call or cast in a given time zone, or at a given time, instead of the statement's. The arguments of the wrapping call are that zone or time, the function
 * or the cast's context, a NULL of the result type, and then the operands.
 */
public final class ZonedCalls {
    private static final String FUNCTION = "zoned call";
    private static final String CUT_FUNCTION = "zoned call at cut";
    private static final String TIME_FUNCTION = "call at time";
    private static final String CAST_PREFIX = "cast ";
    private static final int RESULT_INDEX = 2;
    private static final int FIRST_OPERAND_INDEX = 3;

    private ZonedCalls() {}

    static void register(FunctionRegistry registry) {
        defineFunction(registry, FUNCTION, Trait.ACCEPTS_NULL);
        defineFunction(registry, CUT_FUNCTION, Trait.ACCEPTS_NULL, Trait.USES_CUT);
        defineFunction(registry, TIME_FUNCTION, Trait.ACCEPTS_NULL, Trait.USES_TIME_ZONE);
    }

    /** {@code node} is a call or a cast, and {@code timeZone} a value of the setting. */
    public static Expression createCall(Expression node, String timeZone, boolean usesCut) {
        return wrapNode(usesCut ? CUT_FUNCTION : FUNCTION, new Expression.Constant(Value.ofText(timeZone)), node);
    }

    /** {@code node} is a call or a cast, for which the {@code timestamptz} {@code time} replaces the timestamp of the cut. */
    public static Expression createCallAtTime(Expression node, Expression time) {
        return wrapNode(TIME_FUNCTION, time, node);
    }

    private static Expression wrapNode(String function, Expression zoneOrTime, Expression node) {
        String operation = node instanceof Expression.Cast cast
                ? CAST_PREFIX + cast.context()
                : ((Expression.Call) node).function();
        List<Expression> arguments = new ArrayList<>(List.of(
                zoneOrTime,
                new Expression.Constant(Value.ofText(operation)),
                new Expression.Constant(Value.ofNull(node.type()))));
        arguments.addAll(Expressions.getChildren(node));
        return new Expression.Call(function, List.copyOf(arguments), node.type());
    }

    private static void defineFunction(FunctionRegistry registry, String name, Trait... traits) {
        registry.define(name)
                .withTraits(traits)
                .withTypeRule(types -> new Signature(types, types.get(RESULT_INDEX)))
                .implement(site -> Kernels.specializeNullableOn(
                        site,
                        0,
                        zoneOrTime -> Kernels.specializeOn(
                                site, 1, operation -> createKernel(site, zoneOrTime, operation.toString()))));
    }

    private static Kernel createKernel(CallSite site, Object zoneOrTime, String operation) {
        EvaluationContext outer = site.context();
        EvaluationContext context = zoneOrTime instanceof Long nowMicros
                ? new EvaluationContext(nowMicros, outer.timeZone(), outer.cutToken())
                : outer.withTimeZone(zoneOrTime.toString());
        List<Expression> operands =
                site.arguments().subList(FIRST_OPERAND_INDEX, site.arguments().size());
        Kernel kernel = operation.startsWith(CAST_PREFIX)
                ? Casts.createKernel(
                        operands.getFirst().type(),
                        site.resultType(),
                        Expression.CastContext.valueOf(operation.substring(CAST_PREFIX.length())),
                        context)
                : FunctionResolver.getFunction(new Expression.Call(operation, operands, site.resultType()))
                        .kernelFactory()
                        .apply(new CallSite(operands, site.resultType(), context));
        return (arguments, count) ->
                kernel.apply(Arrays.copyOfRange(arguments, FIRST_OPERAND_INDEX, arguments.length), count);
    }
}
