package com.sonmar.functions.scalar;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator.
 *
 * @param parameterKinds null for a polymorphic overload, which applies where {@code typeRule} gives a signature
 */
public record ScalarFunction(
        String name,
        @Nullable List<TypeKind> parameterKinds,
        TypeRule typeRule,
        Set<Trait> traits,
        Function<CallSite, Kernel> kernelFactory) {
    /** The types to which the arguments are cast, and the type of the result. */
    public record Signature(List<DataType> argumentTypes, DataType resultType) {}

    /** Derives a signature. Applied to the argument types of its own result, it gives that result again. */
    @FunctionalInterface
    public interface TypeRule {
        @Nullable
        Signature derive(List<DataType> argumentTypes);
    }

    /** A deviation from the default: immutable, null for a null argument, and able to raise an error. */
    public enum Trait {
        NEVER_FAILS,
        ACCEPTS_NULL,
        USES_TIME_ZONE,
        USES_CUT,
        /** Has a side effect, so a call is neither folded nor moved. */
        VOLATILE
    }
}
