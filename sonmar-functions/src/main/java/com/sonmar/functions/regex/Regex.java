package com.sonmar.functions.regex;

import com.google.common.collect.Lists;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A regular expression with PostgreSQL's syntax and results. A DFA matches it, so back references and lookaround are refused. It is thread-safe. */
public final class Regex {
    private static final int MAX_LENGTH = 32_768;
    private static final Pattern EMBEDDED_FLAGS = Pattern.compile("\\(\\?([a-z]+)\\)");

    /** A short pattern can expand to megabytes, and a statement can have thousands of patterns. */
    private final Supplier<Program> program;

    /** @param search accepts each prefix of a text that ends with a match */
    private record Program(RegexNode root, Automaton search, int groupCount) {}

    public Regex(String regex, String flags) {
        if (regex.length() > MAX_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression of %d characters exceeds the limit of %d", regex.length(), MAX_LENGTH);
        }
        program = new SoftSupplier<>(() -> compileProgram(regex, flags));
        // Raises the errors of the pattern.
        Program _ = program.get();
    }

    private static Program compileProgram(String regex, String flags) {
        Futures.checkInterrupted();
        Matcher embedded = EMBEDDED_FLAGS.matcher(regex);
        RegexParser parser = embedded.lookingAt()
                ? createParser(regex.substring(embedded.end()), flags + embedded.group(1))
                : createParser(regex, flags);
        RegexNode root = parser.parseRegex();
        Automaton search = new Automaton(
                new Term.Concatenation(new Term.Repeat(Term.ANY_CHARACTER, 0, Term.UNBOUNDED), root.getTerm()));
        return new Program(root, search, parser.getGroupCount());
    }

    /** A match at {@code [start, end)}. */
    public record Match(int start, int end) {}

    public boolean hasMatch(String text) {
        return findFirstEnd(text, 0) >= 0;
    }

    /** Returns the first {@code maxCount} matches from the index {@code start} on. They are computed lazily. */
    public Stream<Match> findMatches(String text, int start, int maxCount) {
        return Stream.iterate(findMatch(text, start), Optional::isPresent, previous -> {
                    Match match = previous.orElseThrow();
                    int end = match.end();
                    return findMatch(
                            text,
                            end > match.start()
                                    ? end
                                    : end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1);
                })
                .limit(maxCount)
                .map(Optional::orElseThrow);
    }

    private Optional<Match> findMatch(String text, int start) {
        if (start > text.length() || findFirstEnd(text, start) < 0) {
            return Optional.empty();
        }
        RegexNode root = program.get().root();
        int index = start;
        int end = root.findPreferredEnd(text, index);
        while (end < 0) {
            index = text.offsetByCodePoints(index, 1);
            end = root.findPreferredEnd(text, index);
        }
        return Optional.of(new Match(index, end));
    }

    /** Returns the whole match and then each group, which is null if it has no part in the match. Each access copies the group's text. */
    public List<@Nullable String> findGroups(String text, Match match) {
        Program current = program.get();
        List<@Nullable Match> groups =
                new ArrayList<@Nullable Match>(Collections.nCopies(current.groupCount() + 1, null));
        groups.set(0, match);
        new GroupFinder(text, groups).assignGroups(current.root(), match.start(), match.end());
        return Lists.<@Nullable Match, @Nullable String>transform(
                groups, group -> group == null ? null : text.substring(group.start(), group.end()));
    }

    private int findFirstEnd(String text, int start) {
        return program.get().search().visitEnds(text, start, text.length(), _ -> true);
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
