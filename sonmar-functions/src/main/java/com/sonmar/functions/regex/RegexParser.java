package com.sonmar.functions.regex;

import com.google.common.base.Ascii;
import com.google.re2j.PatternSyntaxException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.regex.RegexNode.NoGroups;
import com.sonmar.functions.regex.RegexNode.Preference;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, and translates them to RE2's syntax. */
final class RegexParser {
    private static final int MAX_GROUP_COUNT = 200;
    private static final int MAX_REPETITION_COUNT = 255;
    private static final Pattern QUANTIFIER =
            Pattern.compile("(?:(?<symbol>[*+?])|\\{(?<min>\\d{1,9})(?<comma>,(?<max>\\d{1,9})?)?})(?<lazy>\\?)?");
    private static final Pattern CHARACTER =
            Pattern.compile("\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}+|.)|.", Pattern.DOTALL);
    private static final Pattern BRACKETS =
            Pattern.compile("\\[(\\^?+)(]?+(?:\\[:\\w++:]|\\\\.|[^]])*+)]", Pattern.DOTALL);
    private static final Pattern WORD_EDGE = Pattern.compile("\\\\m(?=\\w(?![*?{]))|(?<=\\w)(?<!\\\\\\w)\\\\M");

    private final String regex;
    private final boolean ignoresCase;
    private final boolean isMultiline;
    private int index;
    private int groupCount;
    private int parenthesisCount;
    private int lazyQuantifierCount;
    private boolean isSimple = true;

    RegexParser(String regex, boolean ignoresCase, boolean isMultiline) {
        this.regex = regex;
        this.ignoresCase = ignoresCase;
        this.isMultiline = isMultiline;
    }

    RegexNode parseRegex() {
        RegexNode root = parseAlternatives();
        checkSyntax(index == regex.length(), "parentheses are not balanced");
        return root;
    }

    /** Returns whether there were only greedy quantifiers of single characters and no alternatives. RE2's groups are then PostgreSQL's. */
    boolean isSimple() {
        return isSimple;
    }

    private RegexNode parseAlternatives() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            branches.add(parseBranch());
        } while (acceptText("|"));
        isSimple &= branches.size() == 1;
        return branches.size() == 1
                ? branches.getFirst()
                : new RegexNode(
                        branches.stream().map(RegexNode::getSource).collect(Collectors.joining("|")),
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
            RegexNode atom = parseQuantifier(parseAtom());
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
                .orElseGet(() -> createLeaf(""));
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
                        : quantifier.group("max") == null
                                ? RegexNode.UNBOUNDED
                                : Integer.parseInt(quantifier.group("max"));
        checkSyntax(min <= Math.min(max, MAX_REPETITION_COUNT), "invalid repetition count");
        boolean isLazy = quantifier.group("lazy") != null;
        lazyQuantifierCount += isLazy ? 1 : 0;
        isSimple &= !isLazy && !atom.getSource().startsWith("(");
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
                                        createLeaf(atom.getSource()),
                                        min - 1,
                                        max == RegexNode.UNBOUNDED ? max : max - 1,
                                        preference),
                                atom);
        return new RegexNode(
                "%s{%d,%s}%s"
                        .formatted(
                                atom.getSource(),
                                min,
                                max == RegexNode.UNBOUNDED ? "" : max,
                                preference == Preference.SHORTEST ? "?" : ""),
                preference,
                structure);
    }

    private RegexNode parseAtom() {
        checkSupported(!regex.startsWith("***", index), "***");
        checkSyntax(acceptPattern(QUANTIFIER) == null, "a quantifier has no operand");
        if (acceptText("(")) {
            return parseGroup();
        }
        if (acceptPattern(BRACKETS) instanceof Matcher brackets) {
            return createLeaf(translateBrackets(brackets.group(1), brackets.group(2)));
        }
        if (acceptPattern(WORD_EDGE) != null) {
            return createLeaf("\\b");
        }
        String character = Objects.requireNonNull(acceptPattern(CHARACTER)).group();
        checkSyntax(
                !character.equals("[") && !character.equals("\\"), "a bracket expression or an escape is not complete");
        return createLeaf(
                switch (character) {
                    case "." -> isMultiline ? "." : "[\\s\\S]";
                    case "^", "$" -> isMultiline ? "(?m:" + character + ")" : character;
                    default ->
                        ignoresCase && character.matches("[A-Za-z]|\\\\[ux].+")
                                ? translateBrackets("", character)
                                : translateCharacter(character);
                });
    }

    private RegexNode parseGroup() {
        if (++parenthesisCount > MAX_GROUP_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression can have at most %d groups", MAX_GROUP_COUNT);
        }
        int number = acceptText("?:") ? 0 : ++groupCount;
        checkSupported(number == 0 || !acceptText("?"), "(?");
        RegexNode body = parseAlternatives();
        checkSyntax(acceptText(")"), "parentheses are not balanced");
        return new RegexNode(
                (number == 0 ? "(?:" : "(") + body.getSource() + ")",
                body.getPreference(),
                number == 0 ? body.getStructure() : new RegexNode.Group(number, body));
    }

    /** In the C locale only ASCII letters have a case, so RE2's own option would ignore too much. */
    private String translateBrackets(String negation, String members) {
        String translated = CHARACTER
                .matcher(members)
                .results()
                .map(member ->
                        member.end() == members.length() && member.group().equals("-")
                                ? "\\-"
                                : translateCharacter(member.group()))
                .collect(Collectors.joining());
        StringBuilder brackets =
                new StringBuilder("[" + negation + translated + (isMultiline && !negation.isEmpty() ? "\\n" : ""));
        if (ignoresCase) {
            Predicate<String> isOutside = com.google.re2j.Pattern.compile("[^" + translated + "]")::matches;
            for (char letter = 'a'; letter <= 'z'; letter++) {
                String cases = "" + letter + Ascii.toUpperCase(letter);
                if (!cases.chars().mapToObj(Character::toString).allMatch(isOutside)) {
                    brackets.append(cases);
                }
            }
        }
        return brackets + "]";
    }

    private String translateCharacter(String character) {
        if (character.matches("\\\\[ux].+")) {
            return "\\x{" + character.substring(2) + "}";
        }
        return switch (character) {
            case "\\y" -> "\\b";
            case "\\Y" -> "\\B";
            case "\\Z" -> "\\z";
            case "\\b" -> "\\x08";
            case "\\B" -> "\\\\";
            default -> {
                checkSupported(!character.startsWith("\\") || character.matches("\\\\[AdDsSwWnrtfv\\W_]"), character);
                yield character.replaceFirst("^\\\\(?=\\P{ASCII})", "");
            }
        };
    }

    private static RegexNode createLeaf(String source) {
        return new RegexNode(source, Preference.NONE, new NoGroups());
    }

    private static RegexNode concatenateNodes(RegexNode first, RegexNode rest) {
        return new RegexNode(
                first.getSource() + rest.getSource(),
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

    private void checkSyntax(boolean condition, String problem) {
        if (!condition) {
            throw new PatternSyntaxException(problem);
        }
    }

    private void checkSupported(boolean condition, String syntax) {
        if (!condition) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "\"%s\" in regular expression \"%s\" is not supported", syntax, regex);
        }
    }
}
