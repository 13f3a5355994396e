package com.sonmar.functions.regex;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.regex.RegexNode.Preference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A regular expression with PostgreSQL's syntax and results. RE2 searches in linear time, so back references and lookaround are refused. It is thread-safe. */
public final class Regex {
    private static final int MAX_LENGTH = 32_768;
    private static final Pattern EMBEDDED_FLAGS = Pattern.compile("\\(\\?([a-z]+)\\)");

    private final RegexNode root;
    private final Pattern pattern;
    private final boolean isSimple;

    public Regex(String regex, String flags) {
        if (regex.length() > MAX_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression of %d characters exceeds the limit of %d", regex.length(), MAX_LENGTH);
        }
        Matcher embedded = EMBEDDED_FLAGS.matcher(regex);
        RegexParser parser = embedded.lookingAt()
                ? createParser(regex.substring(embedded.end()), flags + embedded.group(1))
                : createParser(regex, flags);
        try {
            root = parser.parseRegex();
            pattern = Pattern.compile(
                    root.getSource(), root.getPreference() == Preference.SHORTEST ? 0 : Pattern.LONGEST_MATCH);
        } catch (PatternSyntaxException e) {
            throw SqlState.INVALID_REGULAR_EXPRESSION.toException(
                    "invalid regular expression \"%s\": %s", regex, e.getDescription());
        }
        isSimple = parser.isSimple();
    }

    /** A match at {@code [start, end)}. */
    public record Match(int start, int end) {}

    public boolean hasMatch(String text) {
        return pattern.matcher(text).find();
    }

    /** Returns the first {@code maxCount} matches from the index {@code start} on. */
    public List<Match> findMatches(String text, int start, int maxCount) {
        List<Match> matches = new ArrayList<>();
        Matcher matcher = pattern.matcher(text);
        int index = start;
        while (matches.size() < maxCount && index <= text.length() && matcher.find(index)) {
            index = root.getPreference() == Preference.SHORTEST
                    ? root.findShortestEnd(text, matcher.start())
                    : matcher.end();
            matches.add(new Match(matcher.start(), index));
            if (matcher.start() == index) {
                index = index < text.length() ? text.offsetByCodePoints(index, 1) : index + 1;
            }
        }
        return matches;
    }

    /** Returns the whole match and then each group, which is null if it has no part in the match. */
    public List<@Nullable String> findGroups(String text, Match match) {
        List<@Nullable String> groups =
                new ArrayList<@Nullable String>(Collections.nCopies(pattern.groupCount() + 1, null));
        groups.set(0, text.substring(match.start(), match.end()));
        Matcher matcher = pattern.matcher(text);
        if (isSimple && root.hasGroups() && matcher.find(match.start())) {
            IntStream.range(1, groups.size()).forEach(number -> groups.set(number, matcher.group(number)));
        } else {
            new GroupFinder(text, groups).assignGroups(root, match.start(), match.end());
        }
        return groups;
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
