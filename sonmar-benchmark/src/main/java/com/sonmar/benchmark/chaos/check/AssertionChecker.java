package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.History;
import java.util.function.Consumer;

/** Each assertion on {@code subject} got its expected reply. */
record AssertionChecker(Assertion.Subject subject) implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        history.assertions().stream()
                .filter(assertion ->
                        assertion.subject() == subject && !assertion.actual().equals(assertion.expected()))
                .map(Assertion::toString)
                .forEach(violations);
    }
}
