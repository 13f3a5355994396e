package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.testsupport.QueryResult;
import com.sonmar.testsupport.Verdict;
import com.sonmar.testsupport.VerdictCounter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates the tokens of valid statements. {@code -Dfuzz.seed} and {@code -Dfuzz.count} select another run. */
class SqlFuzzTest {
    private static final int STATEMENT_COUNT = Integer.getInteger("fuzz.count", 40_000);
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.]+|[-+*/<>=~!@#%^&|?:]+|\\S");
    private static final List<String> EDGE_TOKENS = List.of(
            "'",
            "\"",
            "$$",
            "$1",
            "/*",
            "*/",
            "--",
            "E'\\",
            "U&'",
            "''",
            "\\",
            ".",
            "1e",
            "1e400",
            "0",
            "-1",
            "NULL",
            "2147483647",
            "-2147483648",
            "9223372036854775807",
            "-9223372036854775808",
            "'NaN'",
            "'infinity'",
            "\u00e9",
            "\ud83d\ude00",
            "EXPLAIN");

    private final Random random = new Random(Long.getLong("fuzz.seed", 1));
    private final TestDatabase database = new TestDatabase(new Planner());

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void planningRaisesOnlySqlErrors() {
        Supplier<String> mutator = createMutator(Stream.concat(
                PostgresComparisonTest.readQueries(),
                Stream.of("schema.sql", "writes.sql", "unsupported.sql")
                        .map(TestDatabase::readStatements)
                        .flatMap(List::stream)));
        List<String> failures = new ArrayList<>();
        for (int index = 0; index < 5 * STATEMENT_COUNT; index++) {
            String sql = mutator.get();
            if (catchThrowable(() -> SqlParser.parse(sql).stream().limit(1).forEach(_ -> database.plan(sql)))
                            instanceof Throwable error
                    && !(error instanceof SonmarException coded && coded.getState() != SqlState.INTERNAL_ERROR)) {
                failures.add(sql + ": " + error);
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void mutatedQueriesMatchPostgres() throws SQLException {
        Supplier<String> mutator = createMutator(PostgresComparisonTest.readQueries());
        VerdictCounter verdicts = new VerdictCounter();
        try (QueryComparison comparison = new QueryComparison()) {
            Stream.generate(mutator)
                    .limit(STATEMENT_COUNT)
                    .filter(comparison::isBounded)
                    .forEach(sql -> assertThatNoException().as(sql).isThrownBy(() -> {
                        QueryResult expected = comparison.runOnPostgres(sql);
                        QueryResult actual = QueryComparison.normalizeResult(sql, database.runStatement(sql));
                        verdicts.recordVerdict(comparison.compareResults(sql, actual, expected), sql, actual, expected);
                    }));
        }
        System.out.println("mutated queries: " + verdicts);
        assertThat(verdicts.getFailures()).isEmpty();
        assertThat(verdicts.getCount(Verdict.EQUAL_ROWS)).isGreaterThan(STATEMENT_COUNT / 10);
        assertThat(verdicts.getCount(Verdict.EQUAL_ROWS) / (double) verdicts.getAcceptedCount())
                .isGreaterThan(0.97);
    }

    /** Most replacements have followed the same token in some statement, so that many mutations pass the parser. */
    private Supplier<String> createMutator(Stream<String> statements) {
        List<List<String>> corpus = statements
                .map(sql -> TOKEN.matcher(sql).results().map(MatchResult::group).toList())
                .filter(tokens -> tokens.size() > 3)
                .toList();
        ListMultimap<String, List<String>> suffixes = ArrayListMultimap.create();
        corpus.forEach(tokens -> IntStream.range(1, tokens.size())
                .forEach(index -> suffixes.put(tokens.get(index - 1), tokens.subList(index, tokens.size()))));
        return () -> {
            List<String> tokens = new ArrayList<>(chooseElement(corpus));
            for (int count = 1 + random.nextInt(2); count > 0 && tokens.size() > 1; count--) {
                int index = random.nextInt(1, tokens.size());
                List<String> suffix = chooseElement(
                        suffixes.containsKey(tokens.get(index - 1)) ? suffixes.get(tokens.get(index - 1)) : corpus);
                switch (random.nextInt(10)) {
                    case 0 -> tokens.remove(index);
                    case 1 -> tokens.set(index, chooseElement(EDGE_TOKENS));
                    case 2 -> tokens.set(index, chooseElement(tokens));
                    case 3 -> tokens.addAll(index, suffix.subList(0, Math.min(suffix.size(), random.nextInt(1, 8))));
                    case 4 -> {
                        tokens.subList(index, tokens.size()).clear();
                        tokens.addAll(random.nextInt(4) == 0 ? List.of() : suffix);
                    }
                    default -> tokens.set(index, suffix.getFirst());
                }
            }
            return String.join(" ", tokens);
        };
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
