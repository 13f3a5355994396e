package com.sonmar.functions.regex;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** A part of a regular expression, which can match a range of a text by itself. */
final class RegexNode {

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

    private final Term term;
    private final Preference preference;
    private final Structure structure;
    private final Supplier<Automaton> automaton;

    RegexNode(Term term, Preference preference, Structure structure) {
        this.term = term;
        this.preference = preference;
        this.structure = structure;
        automaton = new SoftSupplier<>(() -> new Automaton(term));
    }

    Term getTerm() {
        return term;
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
        return automaton.get().visitEnds(text, start, end, _ -> false) == end;
    }

    /** Returns the end of the preferred match from {@code start}, or -1. */
    int findPreferredEnd(String text, int start) {
        return automaton.get().visitEnds(text, start, text.length(), _ -> preference == Preference.SHORTEST);
    }

    /** Returns the length of each match from {@code start} that ends at {@code limit} or before. */
    BitSet findLengths(String text, int start, int limit) {
        BitSet lengths = new BitSet();
        automaton.get().visitEnds(text, start, limit, end -> {
            lengths.set(end - start);
            return false;
        });
        return lengths;
    }
}
