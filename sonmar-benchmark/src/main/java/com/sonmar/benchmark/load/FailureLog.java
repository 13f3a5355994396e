package com.sonmar.benchmark.load;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Counts failures and keeps the first distinct messages. Thread-safe. */
public final class FailureLog {
    private static final int MAX_MESSAGE_COUNT = 5;

    private final Set<String> messages = new LinkedHashSet<>();
    private long failureCount;

    public synchronized void recordFailure(RuntimeException failure) {
        failureCount++;
        if (messages.size() < MAX_MESSAGE_COUNT) {
            messages.add(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        }
    }

    public synchronized long getCount() {
        return failureCount;
    }

    public synchronized List<String> getMessages() {
        return List.copyOf(messages);
    }
}
