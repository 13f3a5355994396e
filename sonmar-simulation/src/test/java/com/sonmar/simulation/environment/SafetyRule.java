package com.sonmar.simulation.environment;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.sonmar.simulation.agent.MethodReplacement;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A rule of the production code, without which a simulation must fail.
 *
 * @param method the class, relative to {@code com.sonmar}, and the method that implements the rule
 * @param replacement the method's body without the rule, as in {@link MethodReplacement#install}
 * @param expectedViolation a pattern in the message of the checker
 */
public record SafetyRule(
        String name,
        Simulation simulation,
        String method,
        Function<Object[], Object> replacement,
        String expectedViolation) {

    /** One of the first {@code maxSeedCount} seeds must show the violation. */
    public record Simulation(LongFunction<?> seedRunner, int maxSeedCount) {
        public static Simulation ofScenario(Runnable scenario) {
            return new Simulation(
                    _ -> {
                        scenario.run();
                        return true;
                    },
                    1);
        }
    }

    /** Returns the rules whose names contain the pattern {@code -Dsimulation.rule}, by default all. */
    public static Stream<SafetyRule> selectRules(SafetyRule... rules) {
        Pattern pattern = Pattern.compile(System.getProperty("simulation.rule", ""));
        return Stream.of(rules).filter(rule -> pattern.matcher(rule.name()).find());
    }

    public void assertViolationWithoutRule() throws ClassNotFoundException {
        List<String> names = Splitter.on('#').splitToList(method);
        try (var _ = MethodReplacement.install(
                Class.forName("com.sonmar." + names.getFirst()), names.getLast(), replacement)) {
            assertThatThrownBy(() -> Seeds.runSeeds(0, simulation.maxSeedCount(), this::runSeed))
                    .hasMessageFindingMatch(expectedViolation);
        }
    }

    /** Throws only the expected violation. Without the rule, a seed may also end at one of the product's own assertions. */
    private boolean runSeed(long seed) {
        Throwable failure = catchThrowable(() -> simulation.seedRunner().apply(seed));
        if (failure != null
                && Pattern.compile(expectedViolation)
                        .matcher(failure.toString())
                        .find()) {
            throw new AssertionError(failure.getMessage(), failure);
        }
        return true;
    }

    @Override
    public String toString() {
        return name;
    }
}
