package com.sonmar.common.collect;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Operations on the short lists that every query handles, where setting up a stream costs more than the elements do. */
public final class Transforms {
    private Transforms() {}

    /** Applies {@code function} to the elements of a random-access list, in order. */
    public static <T, R> List<R> mapList(List<T> elements, Function<? super T, ? extends R> function) {
        int size = elements.size();
        List<R> results = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            results.add(function.apply(elements.get(index)));
        }
        return results;
    }
}
