package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.regex.Regex;
import com.sonmar.functions.regex.Regex.Match;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions whose first two arguments are a text and a regular expression. */
final class RegexFunctions {
    private static final DataType TEXT_ARRAY = DataType.ofArray(TEXT);

    private RegexFunctions() {}

    /** One call. {@code argumentCount} leaves out the flags. */
    private record Search(Regex regex, String text, Row row, int argumentCount, boolean isGlobal) {
        int getInteger(int argument, String name, int defaultValue, int minimum) {
            int value = argument < argumentCount ? row.getInt(argument) : defaultValue;
            if (value < minimum) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "invalid value for parameter \"%s\": %d", name, value);
            }
            return value;
        }

        /** Searches from the character position in the argument {@code startArgument}, if the call has it. */
        Stream<Match> findMatches(int startArgument, int maxCount) {
            int skippedCount = getInteger(startArgument, "start", 1, 1) - 1;
            return skippedCount > text.codePointCount(0, text.length())
                    ? Stream.empty()
                    : regex.findMatches(text, text.offsetByCodePoints(0, skippedCount), maxCount);
        }

        /** Returns the parenthesized groups or, if there are none, the whole match. */
        List<@Nullable Object> findCaptures(Match match) {
            List<@Nullable String> groups = regex.findGroups(text, match);
            return ArrayFunctions.toTextArray(groups.subList(groups.size() > 1 ? 1 : 0, groups.size()).stream(), row);
        }

        Stream<Match> findAllMatches() {
            return findMatches(2, Integer.MAX_VALUE);
        }

        /** Returns the match that the optional arguments {@code start} and {@code n} select. */
        Optional<Match> findSelectedMatch() {
            int number = getInteger(3, "n", 1, 1);
            return findMatches(2, number).skip(number - 1L).findFirst();
        }
    }

    static void register(FunctionRegistry registry) {
        define(
                registry,
                "substring",
                TEXT,
                0,
                List.of(),
                search -> search.findSelectedMatch()
                        .map(match -> search.findCaptures(match).getFirst())
                        .orElse(null));
        define(
                registry,
                "regexp_like",
                BOOLEAN,
                0,
                List.of(TEXT),
                search -> search.regex().hasMatch(search.text()));
        define(
                registry,
                "regexp_count",
                INTEGER,
                0,
                List.of(INTEGER, TEXT),
                search -> search.findAllMatches().count());
        define(
                registry,
                "regexp_match",
                TEXT_ARRAY,
                0,
                List.of(TEXT),
                search -> search.findSelectedMatch().map(search::findCaptures).orElse(null));
        define(
                registry,
                "regexp_matches rows",
                DataType.ofArray(TEXT_ARRAY),
                0,
                List.of(TEXT),
                search -> search.row()
                        .getResultLimit()
                        .collectElements(search.findMatches(2, search.isGlobal() ? Integer.MAX_VALUE : 1)
                                .map(search::findCaptures)));
        define(
                registry,
                "regexp_substr",
                TEXT,
                0,
                List.of(INTEGER, INTEGER, TEXT, INTEGER),
                RegexFunctions::findSubstring);
        define(registry, "regexp_instr", INTEGER, 0, List.of(INTEGER, INTEGER, INTEGER, TEXT), search -> {
            boolean returnsEnd = search.getInteger(4, "endoption", 0, 0) > 0;
            return search.findSelectedMatch()
                    .map(match -> search.text().codePointCount(0, returnsEnd ? match.end() : match.start()) + 1)
                    .orElse(0);
        });
        define(registry, "regexp_split_to_array", TEXT_ARRAY, 0, List.of(TEXT), RegexFunctions::splitText);
        define(registry, "regexp_replace", TEXT, 2, List.of(TEXT, TEXT), RegexFunctions::replaceMatches);
        define(
                registry,
                "regexp_replace",
                TEXT,
                1,
                List.of(TEXT, INTEGER, INTEGER, TEXT),
                RegexFunctions::replaceMatches);
    }

    /** Defines an overload for each prefix of {@code furtherTypes} with at least {@code requiredCount} elements. The last text in them is the flags. */
    private static void define(
            FunctionRegistry registry,
            String name,
            DataType result,
            int requiredCount,
            List<DataType> furtherTypes,
            Function<Search, @Nullable Object> function) {
        int flagsIndex = furtherTypes.isEmpty() ? 2 : 2 + furtherTypes.lastIndexOf(TEXT);
        boolean allowsGlobal = name.equals("regexp_replace") || name.startsWith("regexp_matches");
        for (int count = requiredCount; count <= furtherTypes.size(); count++) {
            DataType[] types = Stream.concat(
                            Stream.of(TEXT, TEXT), furtherTypes.stream().limit(count))
                    .toArray(DataType[]::new);
            int argumentCount = types.length == flagsIndex + 1 ? flagsIndex : types.length;
            registry.define(name)
                    .withParameters(types)
                    .withResult(result)
                    .implement(site -> Kernels.specializeOn(site, 1, pattern -> {
                        Map<String, Regex> regexesByFlags = new ConcurrentHashMap<>();
                        return Kernels.mapRows(result, row -> {
                            String flags = flagsIndex < types.length ? row.getText(flagsIndex) : "";
                            if (flags.contains("g") && !allowsGlobal) {
                                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                                        "%s() does not support the \"global\" option", name);
                            }
                            Regex regex =
                                    regexesByFlags.computeIfAbsent(flags, _ -> new Regex(pattern.toString(), flags));
                            return function.apply(
                                    new Search(regex, row.getText(0), row, argumentCount, flags.contains("g")));
                        });
                    }));
        }
    }

    private static @Nullable Object findSubstring(Search search) {
        int group = search.getInteger(5, "subexpr", 0, 0);
        return search.findSelectedMatch()
                .<Object>map(match -> group == 0
                        ? search.text().substring(match.start(), match.end())
                        : Iterables.get(search.findCaptures(match), group - 1, null))
                .orElse(null);
    }

    private static List<ByteString> splitText(Search search) {
        List<ByteString> fields = new ArrayList<>();
        long sizeInBytes = 0;
        int start = 0;
        for (Iterator<Match> matches = search.findAllMatches().iterator(); matches.hasNext(); ) {
            Match match = matches.next();
            if (match.start() < search.text().length() && match.end() > start) {
                fields.add(ByteString.ofUtf8(search.text().substring(start, match.start())));
                sizeInBytes += ObjectVector.estimateSize(fields.getLast());
                search.row().getResultLimit().checkSize(sizeInBytes);
                start = match.end();
            }
        }
        fields.add(ByteString.ofUtf8(search.text().substring(start)));
        return fields;
    }

    private static String replaceMatches(Search search) {
        int number = search.getInteger(4, "n", search.isGlobal() ? 0 : 1, 0);
        String replacement = search.row().getText(2);
        StringBuilder result = new StringBuilder();
        int start = 0;
        Iterator<Match> matches = search.findMatches(3, number == 0 ? Integer.MAX_VALUE : number)
                .skip(Math.max(number - 1, 0))
                .iterator();
        while (matches.hasNext()) {
            Match match = matches.next();
            appendReplacement(
                    result.append(search.text(), start, match.start()),
                    replacement,
                    replacement.contains("\\") ? search.regex().findGroups(search.text(), match) : List.of(),
                    search.row().getResultLimit());
            StringFunctions.checkAddedLength(result.length() - match.end());
            start = match.end();
        }
        return result + search.text().substring(start);
    }

    private static void appendReplacement(
            StringBuilder result, String replacement, List<? extends @Nullable String> groups, ResultLimit limit) {
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            int group = character == '\\' && index < replacement.length()
                    ? "&123456789".indexOf(replacement.charAt(index))
                    : -1;
            if (group < 0) {
                result.append(character);
            } else {
                limit.appendText(result, Strings.nullToEmpty(Iterables.get(groups, group, null)));
            }
            if (group >= 0 || replacement.startsWith("\\\\", index - 1)) {
                index++;
            }
        }
    }
}
