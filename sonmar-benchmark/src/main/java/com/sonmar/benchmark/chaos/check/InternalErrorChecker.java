package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Operation;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** No operation fails with an error that no injected fault explains: an internal one, corrupt data or a missing file. */
final class InternalErrorChecker implements Checker {
    private static final Pattern UNEXPLAINED_STATE = Pattern.compile("\\b(XX00[0-2]|58P01)\\b");

    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        history.operations().stream()
                .filter(operation -> operation.error() != null
                        && UNEXPLAINED_STATE.matcher(operation.error()).find())
                .map(Operation::toString)
                .forEach(violations);
    }
}
