package com.sonmar.functions.evaluate;

import com.sonmar.common.collect.MemoizedFunction;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.Optional;
import java.util.function.Function;

/** Caches the conversions of short constants, such as {@code interval '10 minutes'}, which queries repeat. Thread-safe. */
final class LiteralCasts {
    private static final int ENTRY_COUNT = 8192;
    private static final int MAX_TEXT_BYTES = 64;
    private static final Function<Key, Optional<Value>> VALUES =
            new MemoizedFunction<>(ENTRY_COUNT, LiteralCasts::evaluateCast);

    private LiteralCasts() {}

    private record Key(Expression.Cast cast, String timeZone) {}

    /** Returns the value of {@code expression} if it is such a conversion, and does not depend on the cut. */
    static Optional<Value> findValue(Expression expression, String timeZone) {
        return expression instanceof Expression.Cast cast && hasBoundedSize(cast)
                ? VALUES.apply(new Key(cast, timeZone))
                : Optional.empty();
    }

    private static boolean hasBoundedSize(Expression.Cast cast) {
        return cast.operand() instanceof Expression.Constant(Value value)
                && (value.object() instanceof Long
                        || (value.object() instanceof ByteString text && text.bytes().length <= MAX_TEXT_BYTES))
                && (cast.type().getRepresentation() == Representation.LONG
                        || cast.type().kind() == TypeKind.INTERVAL
                        || cast.type().kind() == TypeKind.TEXT);
    }

    private static Optional<Value> evaluateCast(Key key) {
        return FunctionResolver.dependsOnStatement(key.cast())
                ? Optional.empty()
                : Optional.of(ConstantFolder.evaluateFolded(key.cast(), EvaluationContext.withoutCut(key.timeZone())));
    }
}
