package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The elements of a {@code jsonb} array by the scalars within them. An element contains a value only if it has all of its scalars. */
final class JsonbArrayIndex {
    /** Comparing all pairs is faster if either array is shorter. */
    static final int MIN_ELEMENT_COUNT = 32;

    private final List<?> elements;

    /** Sorted. Each has a scalar's hash in its upper half, and the index of its element in the lower one. */
    private final long[] entries;

    private record Range(int start, int end) {}

    JsonbArrayIndex(List<?> elements) {
        this.elements = elements;
        entries = IntStream.range(0, elements.size())
                .boxed()
                .flatMapToLong(index ->
                        hashScalars(elements.get(index), 0).mapToLong(hash -> (long) hash << Integer.SIZE | index))
                .sorted()
                .toArray();
    }

    /** Returns the elements that may contain {@code part}: those with its rarest scalar. */
    Stream<?> findCandidates(@Nullable Object part) {
        Range range = hashScalars(part, 0)
                .mapToObj(hash -> new Range(findEntry(hash, 0), findEntry(hash, Integer.MAX_VALUE)))
                .min(Comparator.comparingInt(candidates -> candidates.end - candidates.start))
                .orElse(null);
        return range == null
                ? elements.stream()
                : Arrays.stream(entries, range.start, range.end).mapToObj(entry -> elements.get((int) entry));
    }

    private int findEntry(int hash, int elementIndex) {
        int position = Arrays.binarySearch(entries, (long) hash << Integer.SIZE | elementIndex);
        return position < 0 ? -position - 1 : position;
    }

    /** A scalar's hash includes the keys above it. Equal numbers may differ in scale. */
    private static IntStream hashScalars(@Nullable Object value, int pathHash) {
        return switch (requireNonNull(value)) {
            case Map<?, ?> members ->
                members.entrySet().stream()
                        .flatMapToInt(member -> hashScalars(
                                member.getValue(),
                                31 * pathHash + member.getKey().hashCode()));
            case List<?> list -> list.stream().flatMapToInt(element -> hashScalars(element, pathHash));
            case BigDecimal number -> IntStream.of(31 * pathHash + Double.hashCode(number.doubleValue()));
            default -> IntStream.of(31 * pathHash + value.hashCode());
        };
    }
}
