package com.sonmar.simulation.agent;

import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A Java agent that lets unmodified blocking code run deterministically on a {@link CarrierThread}. */
public final class SimulationAgent {
    private static @Nullable Instrumentation jvmInstrumentation;

    private SimulationAgent() {}

    public static void premain(String arguments, Instrumentation instrumentation)
            throws UnmodifiableClassException, IllegalAccessException {
        jvmInstrumentation = instrumentation;
        Set<Module> agentModule = Set.of(SimulationAgent.class.getModule());
        instrumentation.redefineModule(
                Object.class.getModule(),
                agentModule,
                Map.of(),
                Map.of(
                        "java.lang",
                        agentModule,
                        "java.util.concurrent",
                        agentModule,
                        "java.util.concurrent.locks",
                        agentModule),
                Set.of(),
                Map.of());
        // The hooks must be linked before the classes that link them call the hooks.
        Hooks.isSimulated();
        instrumentation.addTransformer(new ClassRewriter(), true);
        // The JVM does not pass on the classes that the transformer itself loads, so the second pass covers those.
        for (int pass = 0; pass < 2; pass++) {
            instrumentation.retransformClasses(Arrays.stream(instrumentation.getAllLoadedClasses())
                    .filter(type -> instrumentation.isModifiableClass(type)
                            && ClassRewriter.isRewritten(type.getName().replace('.', '/')))
                    .toArray(Class<?>[]::new));
        }
    }

    static void rewriteAgain(Class<?> type) {
        try {
            Objects.requireNonNull(jvmInstrumentation, "the agent is not loaded")
                    .retransformClasses(type);
        } catch (UnmodifiableClassException e) {
            throw new IllegalArgumentException("cannot rewrite " + type, e);
        }
    }
}
