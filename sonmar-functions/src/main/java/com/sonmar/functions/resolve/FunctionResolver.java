package com.sonmar.functions.resolve;

import com.google.common.base.CharMatcher;
import com.sonmar.common.collect.MemoizedFunction;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.Casts;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.scalar.FunctionRegistry;
import com.sonmar.functions.scalar.ScalarFunction;
import com.sonmar.functions.scalar.ScalarFunction.Signature;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.time.DateField;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Resolves calls of scalar functions and operators, and reports the properties of expressions. */
public final class FunctionResolver {
    /** A backslash can escape a letter of these words in the text of an array or of JSON. */
    private static final Pattern RELATIVE_TIME =
            Pattern.compile("now|today|tomorrow|yesterday|\\\\", Pattern.CASE_INSENSITIVE);

    /** Each match of {@link #RELATIVE_TIME} has one of these, and an ISO timestamp has none. */
    private static final CharMatcher RELATIVE_TIME_CHARACTERS =
            CharMatcher.anyOf("oOyY\\").precomputed();

    private static final int CACHED_OVERLOAD_COUNT = 4096;
    private static final Function<OverloadKey, ScalarFunction> OVERLOADS =
            new MemoizedFunction<>(CACHED_OVERLOAD_COUNT, key -> selectOverload(key.name(), key.argumentTypes()));

    private FunctionResolver() {}

    private record OverloadKey(String name, List<DataType> argumentTypes) {}

    /** Resolves {@code name}, a lower-case function name or an operator symbol. */
    public static ResolvedFunction resolve(String name, List<DataType> argumentTypes) {
        Signature signature = OVERLOADS
                .apply(new OverloadKey(name, List.copyOf(argumentTypes)))
                .typeRule()
                .derive(argumentTypes);
        if (signature == null) {
            throw createUndefinedError(name, argumentTypes);
        }
        return new ResolvedFunction(name, signature.argumentTypes(), signature.resultType());
    }

    /** Resolves {@code EXTRACT(field FROM source)} to a function of one argument, whose type depends on {@code field}. */
    public static ResolvedFunction resolveExtract(String field, DataType sourceType) {
        return resolve(DateField.parse(field).getExtractFunction(), List.of(sourceType));
    }

    /** Resolves {@code name} and returns its call, with the casts that {@code arguments} need. */
    public static Expression createCall(String name, List<Expression> arguments) {
        return resolve(name, getTypes(arguments)).createCall(arguments);
    }

    /** Returns the overload that {@code call} invokes. */
    public static ScalarFunction getFunction(Expression.Call call) {
        return OVERLOADS.apply(new OverloadKey(call.function(), getTypes(call.arguments())));
    }

    /** Returns whether {@code expression} calls a function with a side effect, such as {@code pg_sleep}. */
    public static boolean isVolatile(Expression expression) {
        return Expressions.anyMatch(expression, FunctionResolver::isVolatileCall);
    }

    /** Like {@link #isVolatile}, for one node without its subexpressions. */
    public static boolean isVolatileCall(Expression node) {
        return node instanceof Expression.Call call
                && FunctionRegistry.hasVolatileOverload(call.function())
                && getFunction(call).traits().contains(Trait.VOLATILE);
    }

    /**
     * Returns whether the value of {@code expression} can differ between two statements for the same input row and time
     * zone: it is volatile, calls a function of the cut such as {@code now()}, or converts text that can be a relative
     * time such as 'today'. Otherwise its result may be cached, and {@link EvaluationContext#withoutCut} evaluates it.
     * The session's other values, such as its user and settings, are parameters until the gateway makes them constants.
     */
    public static boolean dependsOnStatement(Expression expression) {
        return Expressions.anyMatch(expression, node -> switch (node) {
            case Expression.Parameter _, Expression.Volatile _ -> true;
            case Expression.Call call -> {
                Set<Trait> traits = getFunction(call).traits();
                yield traits.contains(Trait.USES_CUT) || traits.contains(Trait.VOLATILE);
            }
            case Expression.Cast cast ->
                Casts.parsesDateTime(cast.operand().type(), cast.type()) && canBeRelativeTime(cast.operand());
            default -> false;
        });
    }

    /** Returns whether {@code expression} calls a function of the cut, or converts a constant such as {@code 'now'}. */
    public static boolean readsCurrentTime(Expression expression) {
        return Expressions.anyMatch(expression, node -> switch (node) {
            case Expression.Call call -> getFunction(call).traits().contains(Trait.USES_CUT);
            case Expression.Cast cast -> cast.operand() instanceof Expression.Constant && dependsOnStatement(cast);
            default -> false;
        });
    }

    private static boolean canBeRelativeTime(Expression text) {
        return switch (text) {
            case Expression.Constant(Value value) -> {
                String literal = String.valueOf(value.object());
                yield RELATIVE_TIME_CHARACTERS.matchesAnyOf(literal)
                        && RELATIVE_TIME.matcher(literal).find();
            }
            // No conversion produces such a word unless its operand contains it.
            case Expression.Cast cast -> canBeRelativeTime(cast.operand());
            default -> true;
        };
    }

    /** Returns whether some input row could make {@code expression}, once its constants are folded, raise an error. */
    public static boolean canFail(Expression expression) {
        return Expressions.anyMatch(expression, node -> switch (node) {
            case Expression.Call call -> !getFunction(call).traits().contains(Trait.NEVER_FAILS);
            case Expression.Cast cast -> Casts.canFail(cast.operand().type(), cast.type());
            default -> false;
        });
    }

    /**
     * Returns whether {@code expression} only reads and compares values, so that it may be evaluated on those that the user must not
     * see. Any other function can reveal one at least by running out of memory.
     */
    public static boolean isLeakproof(Expression expression) {
        return !Expressions.anyMatch(
                        expression,
                        node -> node instanceof Expression.Case
                                || (node instanceof Expression.Call && ComparisonOperator.find(node) == null))
                && !canFail(expression);
    }

    private static ScalarFunction selectOverload(String name, List<DataType> types) {
        if (name.equals("@@") && !types.contains(DataType.JSONB)) {
            // Between untyped literals, PostgreSQL chooses its text search.
            throw createUndefinedError(name, types);
        }
        if (name.equals("substring")
                && types.size() == 3
                && types.subList(1, 3).stream().allMatch(DataType.UNKNOWN::equals)) {
            // PostgreSQL reads two untyped arguments as a SIMILAR pattern and its escape character.
            throw createUndefinedError(name, types);
        }
        List<ScalarFunction> overloads = FunctionRegistry.getOverloads(name);
        List<ScalarFunction> candidates =
                OverloadSelector.select(overloads, Transforms.mapList(types, DataType::kind), isOperator(name));
        if (candidates.size() == 1) {
            return candidates.getFirst();
        }
        if (candidates.size() > 1) {
            throw SqlState.AMBIGUOUS_FUNCTION.toException(
                    isOperator(name) ? "operator is not unique: %s" : "function %s is not unique",
                    describeCall(name, types));
        }
        for (ScalarFunction overload : overloads) {
            if (overload.parameterKinds() == null && overload.typeRule().derive(types) != null) {
                return overload;
            }
        }
        throw createUndefinedError(name, types);
    }

    public static SonmarException createUndefinedError(String name, List<DataType> types) {
        String call = describeCall(name, types);
        boolean isUnsupportedQuantifier = name.matches(".+ (any|all)")
                && FunctionRegistry.getOverloads(name).isEmpty();
        if (isUnsupportedQuantifier || UnsupportedFunctions.contains(name, types)) {
            return SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "%s %s is not supported", isOperator(name) ? "operator" : "function", call);
        }
        return SqlState.UNDEFINED_FUNCTION.toException(
                isOperator(name) ? "operator does not exist: %s" : "function %s does not exist", call);
    }

    private static String describeCall(String name, List<DataType> types) {
        if (!isOperator(name)) {
            return name + "(" + TypeCoercion.joinNames(types, ", ") + ")";
        }
        return (types.size() == 1 ? name + " " : "") + TypeCoercion.joinNames(types, " " + name + " ");
    }

    private static boolean isOperator(String name) {
        return !name.isEmpty() && "+-*/<>=~!@#%^&|`?".indexOf(name.charAt(0)) >= 0;
    }

    private static List<DataType> getTypes(List<Expression> expressions) {
        return Transforms.mapList(expressions, Expression::type);
    }
}
