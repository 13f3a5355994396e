package com.sonmar.functions.regex;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** The texts that a regular expression matches, without its groups and preferences. */
sealed interface Term {
    Term EMPTY = new Assertion((_, _) -> true);
    Term ANY_CHARACTER = new Characters(_ -> true);
    int UNBOUNDED = Integer.MAX_VALUE;

    /** What an assertion can know about the character on one side of a position. */
    enum Neighbor {
        NONE,
        NEWLINE,
        WORD,
        OTHER;

        static Neighbor of(int character) {
            boolean isWord = character == '_' || (character <= Ascii.MAX && Character.isLetterOrDigit(character));
            return isWord ? WORD : character == '\n' ? NEWLINE : OTHER;
        }
    }

    record Characters(IntPredicate members) implements Term {}
    /** A test of the previous and the next character. */
    record Assertion(BiPredicate<Neighbor, Neighbor> condition) implements Term {}

    record Concatenation(Term first, Term rest) implements Term {}

    record Choice(List<Term> branches) implements Term {}

    record Repeat(Term body, int minCount, int maxCount) implements Term {}
}
