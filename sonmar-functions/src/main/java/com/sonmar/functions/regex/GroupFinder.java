package com.sonmar.functions.regex;

import com.sonmar.functions.regex.RegexNode.Preference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides one match among the groups by PostgreSQL's rule: from left to right, each part takes its longest or shortest range that lets the rest match. */
final class GroupFinder {
    private final String text;
    private final List<@Nullable String> groups;

    /** The results replace the null elements of {@code groups}. */
    GroupFinder(String text, List<@Nullable String> groups) {
        this.text = text;
        this.groups = groups;
    }

    /** {@code node} must match {@code [start, end)}. */
    void assignGroups(RegexNode node, int start, int end) {
        switch (node.getStructure()) {
            case RegexNode.NoGroups _ -> {}
            case RegexNode.Group(int number, RegexNode body) -> {
                groups.set(number, text.substring(start, end));
                assignGroups(body, start, end);
            }
            case RegexNode.Sequence(RegexNode first, RegexNode rest) -> {
                int split = findSplit(first, rest, start, start, end);
                assignGroups(first, start, split);
                assignGroups(rest, split, end);
            }
            case RegexNode.Alternatives(List<RegexNode> branches) ->
                assignGroups(
                        branches.stream()
                                .filter(branch -> branch.matchesRange(text, start, end))
                                .findFirst()
                                .orElseThrow(),
                        start,
                        end);
            case RegexNode.Repetition repetition -> assignLastRepetition(node, repetition, start, end);
        }
    }

    private void assignLastRepetition(RegexNode node, RegexNode.Repetition repetition, int start, int end) {
        RegexNode body = repetition.body();
        int lastStart = start;
        for (int count = 1; count < repetition.maxCount() && start < end; count++) {
            RegexNode rest = repetition.maxCount() == RegexNode.UNBOUNDED
                    ? node
                    : RegexParser.repeatNode(body, 0, repetition.maxCount() - count, Preference.LONGEST);
            int split = findSplit(body, rest, lastStart, text.offsetByCodePoints(lastStart, 1), end);
            if (split == end) {
                break;
            }
            lastStart = split;
        }
        if (start < end || (body.getPreference() != Preference.SHORTEST && body.matchesRange(text, end, end))) {
            assignGroups(body, lastStart, end);
        }
    }

    /** Returns the preferred index, from {@code minSplit} on, at which {@code first} ends and {@code rest} starts. One must exist. */
    private int findSplit(RegexNode first, RegexNode rest, int start, int minSplit, int end) {
        if (first.getPreference() == Preference.SHORTEST) {
            int split = Math.max(minSplit, first.findShortestEnd(text, start));
            while (!rest.matchesRange(text, split, end) || !first.matchesRange(text, start, split)) {
                split = text.offsetByCodePoints(split, 1);
            }
            return split;
        }
        int split = first.findLongestEnd(text, start, end);
        while (first.getPreference() != Preference.NONE) {
            int shorter = first.findLongestEnd(text, start, split - 1);
            if (shorter < minSplit || rest.matchesRange(text, split, end)) {
                break;
            }
            split = shorter;
        }
        return split;
    }
}
