package com.sonmar.functions.regex;

import com.sonmar.functions.regex.RegexNode.Preference;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides one match among the groups by PostgreSQL's rule: from left to right, each part takes its longest or shortest range that lets the rest match. */
final class GroupFinder {
    private final String text;
    private final List<Regex.@Nullable Match> groups;

    /** The results replace the null elements of {@code groups}. */
    GroupFinder(String text, List<Regex.@Nullable Match> groups) {
        this.text = text;
        this.groups = groups;
    }

    /** {@code node} must match {@code [start, end)}. */
    void assignGroups(RegexNode node, int start, int end) {
        switch (node.getStructure()) {
            case RegexNode.NoGroups _ -> {}
            case RegexNode.Group(int number, RegexNode body) -> {
                groups.set(number, new Regex.Match(start, end));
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
            RegexNode rest = repetition.maxCount() == Term.UNBOUNDED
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
        BitSet lengths = first.findLengths(text, start, end);
        lengths.clear(0, minSplit - start);
        while (true) {
            int length = first.getPreference() == Preference.SHORTEST ? lengths.nextSetBit(0) : lengths.length() - 1;
            lengths.clear(length);
            if (lengths.isEmpty() || rest.matchesRange(text, start + length, end)) {
                return start + length;
            }
        }
    }
}
