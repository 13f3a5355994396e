package com.sonmar.simulation.agent;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces the methods of one name in one class, in the whole JVM, until it is closed. One may be open at a time. */
public final class MethodReplacement implements AutoCloseable {
    private static volatile @Nullable MethodReplacement active;

    private final Class<?> type;
    private final String methodName;
    private final Function<Object[], @Nullable Object> body;

    private MethodReplacement(Class<?> type, String methodName, Function<Object[], @Nullable Object> body) {
        this.type = type;
        this.methodName = methodName;
        this.body = body;
    }

    /** {@code body} gets the receiver, if any, and the arguments that are not primitive, and returns the boxed result. */
    public static MethodReplacement install(
            Class<?> type, String methodName, Function<Object[], @Nullable Object> body) {
        if (Arrays.stream(type.getDeclaredMethods())
                .noneMatch(method -> method.getName().equals(methodName))) {
            throw new IllegalArgumentException(type + " has no method " + methodName);
        }
        MethodReplacement replacement = new MethodReplacement(type, methodName, body);
        active = replacement;
        SimulationAgent.rewriteAgain(type);
        return replacement;
    }

    static boolean isReplaced(String className, String methodName) {
        MethodReplacement replacement = active;
        return replacement != null
                && replacement.methodName.equals(methodName)
                && replacement.type.getName().replace('.', '/').equals(className);
    }

    static @Nullable Object callBody(Object[] arguments) {
        return Objects.requireNonNull(active).body.apply(arguments);
    }

    @Override
    public void close() {
        active = null;
        SimulationAgent.rewriteAgain(type);
    }
}
