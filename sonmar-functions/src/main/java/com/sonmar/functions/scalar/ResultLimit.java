package com.sonmar.functions.scalar;

import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.WideValues;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the {@link GrowthLimit} of a call to one result while that is built from parts. */
final class ResultLimit {
    private final List<Vector> arguments;
    private final GrowthLimit limit;
    private long reportedBytes;

    ResultLimit(List<Vector> arguments) {
        this.arguments = arguments;
        limit = new GrowthLimit(arguments.isEmpty() ? 1 : arguments.getFirst().size(), arguments);
    }

    /** Throws SQLSTATE 53200 if a result of {@code sizeInBytes} is too large. */
    void checkSize(long sizeInBytes) {
        limit.checkSize(sizeInBytes);
        if (sizeInBytes > 2 * reportedBytes) {
            reportedBytes = sizeInBytes;
            WideValues.reportGrowth(sizeInBytes, 1, arguments);
        }
    }

    /** Returns the array of the boxed values {@code elements}, which must be computed lazily. */
    List<@Nullable Object> collectElements(Stream<?> elements) {
        List<@Nullable Object> array = new ArrayList<>();
        long[] sizeInBytes = {0};
        elements.forEachOrdered(element -> {
            sizeInBytes[0] += ObjectVector.estimateSize(element);
            checkSize(sizeInBytes[0]);
            array.add(element);
        });
        return array;
    }

    /** Joins those of {@code texts} that are not null. They must be computed lazily. */
    String joinTexts(Stream<? extends @Nullable String> texts, String separator) {
        StringBuilder result = new StringBuilder();
        boolean[] isFirst = {true};
        texts.forEachOrdered(text -> {
            if (text != null) {
                appendText(result.append(isFirst[0] ? "" : separator), text);
                isFirst[0] = false;
            }
        });
        return result.toString();
    }

    void appendText(StringBuilder result, String text) {
        checkSize((long) result.length() + text.length());
        result.append(text);
    }
}
