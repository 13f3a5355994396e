package com.sonmar.functions.regex;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.sonmar.common.concurrent.Futures;
import java.nio.CharBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A part of a regular expression, which can match a range of a text by itself. */
final class RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Which of several possible matches PostgreSQL gives a part. One without a preference has a fixed length. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    /** How a match is divided among the capturing groups. */
    sealed interface Structure {}

    record NoGroups() implements Structure {}

    record Group(int number, RegexNode body) implements Structure {}

    record Sequence(RegexNode first, RegexNode rest) implements Structure {}

    record Alternatives(List<RegexNode> branches) implements Structure {}
    /** Up to {@code maxCount} matches of {@code body}, of which the last one sets the groups. */
    record Repetition(RegexNode body, int maxCount) implements Structure {}

    private final String source;
    private final Preference preference;
    private final Structure structure;
    private final Map<Variant, Pattern> patterns = new ConcurrentHashMap<>();

    /** A range is matched together with its adjacent characters, on which anchors and word boundaries depend. */
    private record Variant(boolean hasPrevious, boolean hasNext, int flags) {}

    /** {@code source} is in RE2's syntax. */
    RegexNode(String source, Preference preference, Structure structure) {
        this.source = source;
        this.preference = preference;
        this.structure = structure;
    }

    String getSource() {
        return source;
    }

    Preference getPreference() {
        return preference;
    }

    Structure getStructure() {
        return structure;
    }

    boolean hasGroups() {
        return !(structure instanceof NoGroups);
    }

    boolean matchesRange(String text, int start, int end) {
        return findEnd(text, start, end, Pattern.LONGEST_MATCH) == end;
    }

    /** Returns the end of the longest match from {@code start} that ends at {@code limit} or before, or -1. */
    int findLongestEnd(String text, int start, int limit) {
        return findEnd(text, start, limit, Pattern.LONGEST_MATCH);
    }

    /** Returns the end of the shortest match from {@code start}, which must exist. */
    int findShortestEnd(String text, int start) {
        int shortest = -1;
        for (int end = findEnd(text, start, text.length(), 0); end >= 0; end = findEnd(text, start, end - 1, 0)) {
            shortest = end;
        }
        return shortest;
    }

    private int findEnd(String text, int start, int limit, int flags) {
        if (Thread.currentThread().isInterrupted()) {
            throw Futures.toCancellation(new InterruptedException());
        }
        if (limit < start) {
            return -1;
        }
        Variant variant = new Variant(start > 0, limit < text.length(), flags);
        int inputStart = variant.hasPrevious() ? text.offsetByCodePoints(start, -1) : start;
        int inputEnd = variant.hasNext() ? text.offsetByCodePoints(limit, 1) : limit;
        Matcher matcher = patterns.computeIfAbsent(
                        variant,
                        _ -> Pattern.compile(
                                "\\A" + (variant.hasPrevious() ? "(?s:.)" : "") + "(?:" + source + ")"
                                        + (variant.hasNext() ? "(?s:.)" : ""),
                                flags))
                .matcher(CharBuffer.wrap(text, inputStart, inputEnd));
        return matcher.lookingAt()
                ? text.offsetByCodePoints(inputStart + matcher.end(), variant.hasNext() ? -1 : 0)
                : -1;
    }
}
