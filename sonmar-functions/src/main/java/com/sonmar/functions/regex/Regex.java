package com.sonmar.functions.regex;

import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A regular expression with PostgreSQL's syntax and results. A DFA matches it, so back references and lookaround are refused. It is thread-safe. */
public final class Regex {
    private static final int MAX_LENGTH = 32_768;
    private static final Pattern EMBEDDED_FLAGS = Pattern.compile("\\(\\?([a-z]+)\\)");

    private final RegexNode root;
    /** Accepts each prefix of a text that ends with a match. */
    private final Automaton search;

    private final int groupCount;

    public Regex(String regex, String flags) {
        if (regex.length() > MAX_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression of %d characters exceeds the limit of %d", regex.length(), MAX_LENGTH);
        }
        Matcher embedded = EMBEDDED_FLAGS.matcher(regex);
        RegexParser parser = embedded.lookingAt()
                ? createParser(regex.substring(embedded.end()), flags + embedded.group(1))
                : createParser(regex, flags);
        root = parser.parseRegex();
        search = new Automaton(
                new Term.Concatenation(new Term.Repeat(Term.ANY_CHARACTER, 0, Term.UNBOUNDED), root.getTerm()));
        groupCount = parser.getGroupCount();
    }

    /** A match at {@code [start, end)}. */
    public record Match(int start, int end) {}

    public boolean hasMatch(String text) {
        return findFirstEnd(text, 0) >= 0;
    }

    /** Returns the first {@code maxCount} matches from the index {@code start} on. */
    public List<Match> findMatches(String text, int start, int maxCount) {
        List<Match> matches = new ArrayList<>();
        int index = start;
        while (matches.size() < maxCount && index <= text.length() && findFirstEnd(text, index) >= 0) {
            int end = root.findPreferredEnd(text, index);
            while (end < 0) {
                index = text.offsetByCodePoints(index, 1);
                end = root.findPreferredEnd(text, index);
            }
            matches.add(new Match(index, end));
            index = end > index ? end : end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1;
        }
        return matches;
    }

    /** Returns the whole match and then each group, which is null if it has no part in the match. */
    public List<@Nullable String> findGroups(String text, Match match) {
        List<@Nullable String> groups = new ArrayList<@Nullable String>(Collections.nCopies(groupCount + 1, null));
        groups.set(0, text.substring(match.start(), match.end()));
        new GroupFinder(text, groups).assignGroups(root, match.start(), match.end());
        return groups;
    }

    private int findFirstEnd(String text, int start) {
        return search.visitEnds(text, start, text.length(), _ -> true);
    }

    /** Of two flags that contradict each other, the later one counts. */
    private static RegexParser createParser(String regex, String flags) {
        for (int i = 0; i < flags.length(); i++) {
            char flag = flags.charAt(i);
            if ("gticmns".indexOf(flag) < 0) {
                throw ("bepqwx".indexOf(flag) < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.FEATURE_NOT_SUPPORTED)
                        .toException("regular expression option \"%c\" is not supported", flag);
            }
        }
        return new RegexParser(
                regex,
                flags.lastIndexOf('i') > flags.lastIndexOf('c'),
                flags.replace('m', 'n').lastIndexOf('n') > flags.lastIndexOf('s'));
    }
}
