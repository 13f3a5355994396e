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
 * Evaluates one call or cast in a given time zone instead of the session's. The arguments of the wrapping call are the zone, the function
 * or the cast's context, a NULL of the result type, and then the operands.
 */
public final class ZonedCalls {
    private static final String FUNCTION = "zoned call";
    private static final String CUT_FUNCTION = "zoned call at cut";
    private static final String CAST_PREFIX = "cast ";
    private static final int RESULT_INDEX = 2;
    private static final int FIRST_OPERAND_INDEX = 3;

    private ZonedCalls() {}

    static void register(FunctionRegistry registry) {
        defineFunction(registry, FUNCTION, Trait.ACCEPTS_NULL);
        defineFunction(registry, CUT_FUNCTION, Trait.ACCEPTS_NULL, Trait.USES_CUT);
    }

    /** {@code node} is a call or a cast, and {@code timeZone} a value of the setting. */
    public static Expression createCall(Expression node, String timeZone, boolean usesCut) {
        String operation = node instanceof Expression.Cast cast
                ? CAST_PREFIX + cast.context()
                : ((Expression.Call) node).function();
        List<Expression> arguments = new ArrayList<>(List.of(
                new Expression.Constant(Value.ofText(timeZone)),
                new Expression.Constant(Value.ofText(operation)),
                new Expression.Constant(Value.ofNull(node.type()))));
        arguments.addAll(Expressions.getChildren(node));
        return new Expression.Call(usesCut ? CUT_FUNCTION : FUNCTION, List.copyOf(arguments), node.type());
    }

    private static void defineFunction(FunctionRegistry registry, String name, Trait... traits) {
        registry.define(name)
                .withTraits(traits)
                .withTypeRule(types -> new Signature(types, types.get(RESULT_INDEX)))
                .implement(site -> Kernels.specializeOn(
                        site,
                        0,
                        zone -> Kernels.specializeOn(
                                site, 1, operation -> createKernel(site, zone.toString(), operation.toString()))));
    }

    private static Kernel createKernel(CallSite site, String timeZone, String operation) {
        EvaluationContext context = new EvaluationContext(
                site.context().nowMicros(), timeZone, site.context().cutToken());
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
