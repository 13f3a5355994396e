package com.sonmar.functions.regex;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.regex.RegexNode.NoGroups;
import com.sonmar.functions.regex.RegexNode.Preference;
import com.sonmar.functions.regex.Term.Neighbor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions. */
final class RegexParser {
    private static final int MAX_GROUP_COUNT = 200;
    private static final int MAX_REPETITION_COUNT = 255;
    private static final Pattern QUANTIFIER =
            Pattern.compile("(?:(?<symbol>[*+?])|\\{(?<min>\\d{1,9})(?<comma>,(?<max>\\d{1,9})?)?})(?<lazy>\\?)?");
    private static final Pattern CHARACTER = Pattern.compile(CharacterSets.CHARACTER);
    private static final Pattern BRACKETS =
            Pattern.compile("\\[(\\^?+)(]?+(?:\\[:\\w++:]|\\\\.|[^]])*+)]", Pattern.DOTALL);
    private static final Pattern ASSERTION = Pattern.compile("[$^]|\\\\[AZmMyY]");
    private static final Pattern UNSUPPORTED =
            Pattern.compile("\\(\\?(?:<?[=!]|#)|\\*\\*\\*|\\[\\[:[<>]:]]|\\[\\[[.=]");

    private final String regex;
    private final boolean ignoresCase;
    private final boolean isMultiline;
    private int index;
    private int groupCount;
    private int parenthesisCount;
    private int lazyQuantifierCount;

    RegexParser(String regex, boolean ignoresCase, boolean isMultiline) {
        this.regex = regex;
        this.ignoresCase = ignoresCase;
        this.isMultiline = isMultiline;
    }

    RegexNode parseRegex() {
        try {
            RegexNode root = parseAlternatives();
            checkArgument(index == regex.length(), "parentheses are not balanced");
            return root;
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_REGULAR_EXPRESSION.toException(
                    "invalid regular expression \"%s\": %s", regex, e.getMessage());
        } catch (UnsupportedOperationException e) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "\"%s\" in regular expression \"%s\" is not supported", e.getMessage(), regex);
        }
    }

    int getGroupCount() {
        return groupCount;
    }

    private RegexNode parseAlternatives() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            branches.add(parseBranch());
        } while (acceptText("|"));
        return branches.size() == 1
                ? branches.getFirst()
                : new RegexNode(
                        new Term.Choice(
                                branches.stream().map(RegexNode::getTerm).toList()),
                        Preference.LONGEST,
                        branches.stream().anyMatch(RegexNode::hasGroups)
                                ? new RegexNode.Alternatives(branches)
                                : new NoGroups());
    }

    /** As in PostgreSQL, adjacent atoms without groups and with one preference form one part. */
    private RegexNode parseBranch() {
        List<RegexNode> parts = new ArrayList<>();
        boolean canExtendPart = false;
        while (index < regex.length() && "|)".indexOf(regex.charAt(index)) < 0) {
            int previousLazyCount = lazyQuantifierCount;
            RegexNode atom = acceptPattern(ASSERTION) instanceof Matcher assertion
                    ? createLeaf(new Term.Assertion(getCondition(assertion.group())))
                    : parseQuantifier(parseAtom());
            boolean isPlain = !atom.hasGroups()
                    && (lazyQuantifierCount == previousLazyCount || atom.getPreference() == Preference.SHORTEST);
            boolean conflicts = canExtendPart
                    && EnumSet.of(atom.getPreference(), parts.getLast().getPreference())
                            .equals(EnumSet.of(Preference.LONGEST, Preference.SHORTEST));
            parts.add(canExtendPart && isPlain && !conflicts ? concatenateNodes(parts.removeLast(), atom) : atom);
            canExtendPart = isPlain && !conflicts;
        }
        return parts.reversed().stream()
                .reduce((rest, first) -> concatenateNodes(first, rest))
                .orElseGet(() -> createLeaf(Term.EMPTY));
    }

    private RegexNode parseQuantifier(RegexNode atom) {
        Matcher quantifier = acceptPattern(QUANTIFIER);
        if (quantifier == null) {
            return atom;
        }
        String symbol = quantifier.group("symbol");
        boolean isExact = symbol == null && quantifier.group("comma") == null;
        int min = symbol == null ? Integer.parseInt(quantifier.group("min")) : symbol.equals("+") ? 1 : 0;
        int max = isExact
                ? min
                : "?".equals(symbol)
                        ? 1
                        : quantifier.group("max") == null ? Term.UNBOUNDED : Integer.parseInt(quantifier.group("max"));
        checkArgument(min <= Math.min(max, MAX_REPETITION_COUNT), "invalid repetition count");
        boolean isLazy = quantifier.group("lazy") != null;
        lazyQuantifierCount += isLazy ? 1 : 0;
        return repeatNode(
                atom,
                min,
                max,
                max == 0
                        ? Preference.NONE
                        : isExact ? atom.getPreference() : isLazy ? Preference.SHORTEST : Preference.LONGEST);
    }

    static RegexNode repeatNode(RegexNode atom, int min, int max, Preference preference) {
        RegexNode.Structure structure = !atom.hasGroups() || max == 0
                ? new NoGroups()
                : min == 0
                        ? new RegexNode.Repetition(atom, max)
                        : new RegexNode.Sequence(
                                repeatNode(
                                        createLeaf(atom.getTerm()),
                                        min - 1,
                                        max == Term.UNBOUNDED ? max : max - 1,
                                        preference),
                                atom);
        return new RegexNode(new Term.Repeat(atom.getTerm(), min, max), preference, structure);
    }

    private RegexNode parseAtom() {
        if (acceptPattern(UNSUPPORTED) instanceof Matcher syntax) {
            throw new UnsupportedOperationException(syntax.group());
        }
        checkArgument(acceptPattern(QUANTIFIER) == null, "a quantifier has no operand");
        if (acceptText("(")) {
            return parseGroup();
        }
        if (acceptText(".")) {
            return createCharacters("", true);
        }
        if (acceptPattern(BRACKETS) instanceof Matcher brackets) {
            return createCharacters(brackets.group(2), !brackets.group(1).isEmpty());
        }
        checkArgument(!acceptText("["), "brackets are not balanced");
        return createCharacters(Objects.requireNonNull(acceptPattern(CHARACTER)).group(), false);
    }

    private RegexNode createCharacters(String members, boolean isNegated) {
        IntPredicate written = CharacterSets.parseMembers(members);
        IntPredicate set = ignoresCase ? CharacterSets.addOtherCase(written) : written;
        return createLeaf(new Term.Characters(
                isNegated ? character -> !set.test(character) && !(isMultiline && character == '\n') : set));
    }

    private BiPredicate<Neighbor, Neighbor> getCondition(String assertion) {
        Set<Neighbor> lineEdges = isMultiline && assertion.length() == 1
                ? Set.of(Neighbor.NONE, Neighbor.NEWLINE)
                : Set.of(Neighbor.NONE);
        return (previous, next) -> switch (assertion) {
            case "^", "\\A" -> lineEdges.contains(previous);
            case "$", "\\Z" -> lineEdges.contains(next);
            case "\\m" -> previous != Neighbor.WORD && next == Neighbor.WORD;
            case "\\M" -> previous == Neighbor.WORD && next != Neighbor.WORD;
            case "\\y" -> (previous == Neighbor.WORD) != (next == Neighbor.WORD);
            default -> (previous == Neighbor.WORD) == (next == Neighbor.WORD);
        };
    }

    private RegexNode parseGroup() {
        if (++parenthesisCount > MAX_GROUP_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression can have at most %d groups", MAX_GROUP_COUNT);
        }
        int number = acceptText("?:") ? 0 : ++groupCount;

        RegexNode body = parseAlternatives();
        checkArgument(acceptText(")"), "parentheses are not balanced");
        return new RegexNode(
                body.getTerm(),
                body.getPreference(),
                number == 0 ? body.getStructure() : new RegexNode.Group(number, body));
    }

    private static RegexNode createLeaf(Term term) {
        return new RegexNode(term, Preference.NONE, new NoGroups());
    }

    private static RegexNode concatenateNodes(RegexNode first, RegexNode rest) {
        return new RegexNode(
                new Term.Concatenation(first.getTerm(), rest.getTerm()),
                first.getPreference() == Preference.NONE ? rest.getPreference() : first.getPreference(),
                first.hasGroups() || rest.hasGroups() ? new RegexNode.Sequence(first, rest) : new NoGroups());
    }

    private boolean acceptText(String text) {
        boolean isPresent = regex.startsWith(text, index);
        index += isPresent ? text.length() : 0;
        return isPresent;
    }

    private @Nullable Matcher acceptPattern(Pattern pattern) {
        Matcher matcher = pattern.matcher(regex).region(index, regex.length()).useTransparentBounds(true);
        if (!matcher.lookingAt()) {
            return null;
        }
        index = matcher.end();
        return matcher;
    }
}
