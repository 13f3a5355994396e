package com.sonmar.execution;

import com.sonmar.execution.memory.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** List operations that the JDK lacks. */
public final class Lists {
    private static final int MAX_THREAD_COUNT = 32;

    private Lists() {}

    public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        List<T> all = new ArrayList<>(first);
        all.addAll(second);
        return all;
    }

    /** Returns the index of {@code element} in {@code list}, to which it is appended if it is absent. */
    public static <T> int addIfAbsent(List<T> list, T element) {
        int index = list.indexOf(element);
        if (index >= 0) {
            return index;
        }
        list.add(element);
        return list.size() - 1;
    }

    /** Applies {@code function} to the elements concurrently. The first failure interrupts the other calls. */
    static <T, R> List<R> mapConcurrently(List<T> elements, Function<T, R> function) {
        return Cancellation.mapConcurrently(elements, MAX_THREAD_COUNT, function);
    }
}
