package com.sonmar.functions.regex;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses the atoms that match one character. Classes and letter case follow the C locale. */
final class CharacterSets {
    /** The syntax of a character, which may be an escape. */
    static final String CHARACTER = "(?s:\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{1,6}|.)|.)";

    private static final Pattern MEMBER =
            Pattern.compile("\\[(?<class>[:.=][^]]*)]|(?<first>" + CHARACTER + ")(?:-(?<last>" + CHARACTER + "))?");
    private static final Set<String> CLASS_NAMES = Set.of(
            "Alnum", "Alpha", "ASCII", "Blank", "Cntrl", "Digit", "Graph", "Lower", "Print", "Punct", "Space", "Upper",
            "XDigit");

    private CharacterSets() {}

    /** Parses the content of a bracket expression, after any {@code ^}. */
    static IntPredicate parseMembers(String members) {
        List<IntPredicate> sets = MEMBER.matcher(members)
                .results()
                .map(CharacterSets::parseMember)
                .toList();
        return character -> sets.stream().anyMatch(set -> set.test(character));
    }

    static IntPredicate addOtherCase(IntPredicate set) {
        return character -> character > Ascii.MAX
                ? set.test(character)
                : set.test(Character.toLowerCase(character)) || set.test(Character.toUpperCase(character));
    }

    private static IntPredicate parseMember(MatchResult member) {
        String className = member.group("class");
        if (className != null) {
            return toAsciiClass(CLASS_NAMES.stream()
                    .filter(name -> className.equals(":" + Ascii.toLowerCase(name) + ":"))
                    .map(name -> "\\p{" + name + "}")
                    .findFirst()
                    .orElseThrow(() -> new UnsupportedOperationException(member.group())));
        }
        if (member.group().matches("\\\\[dDsSwW]")) {
            return toAsciiClass(member.group());
        }
        int first = parseCharacter(member.group("first"));
        int last = member.group("last") == null ? first : parseCharacter(member.group("last"));
        checkArgument(first <= last, "invalid character range");
        return character -> character >= first && character <= last;
    }

    private static IntPredicate toAsciiClass(String javaSyntax) {
        Pattern pattern = Pattern.compile(javaSyntax);
        return character -> pattern.matcher(Character.toString(character)).matches();
    }

    private static int parseCharacter(String text) {
        if (!text.startsWith("\\")) {
            return text.codePointAt(0);
        }
        checkArgument(!text.matches("\\\\[dDsSwW]?"), "invalid escape");
        if (text.matches("\\\\[ux].+")) {
            return Integer.parseInt(text.substring(2), 16);
        }
        int escaped = text.codePointAt(1);
        int index = "abBefnrtv".indexOf(escaped);
        if (index < 0 && text.matches("\\\\\\p{Alnum}")) {
            throw new UnsupportedOperationException(text);
        }
        return index < 0 ? escaped : "\7\b\\\33\f\n\r\t\13".charAt(index);
    }
}
