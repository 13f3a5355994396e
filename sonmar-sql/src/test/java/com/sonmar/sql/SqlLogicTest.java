package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.testsupport.PostgresOracle;
import com.sonmar.testsupport.QueryResult;
import com.sonmar.testsupport.VerdictCounter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the records of the sqllogictest corpus that apply to PostgreSQL. The corpus has SQLite's results, so the expected
 * labels, types and values come from PostgreSQL instead. {@code -Dslt.interval=1} runs all of it.
 */
class SqlLogicTest {
    /** One in this many generated files is run, and one in this many of the queries in each file. */
    private static final int SAMPLE_INTERVAL = Integer.getInteger("slt.interval", 23);

    private static final Pattern CONDITION = Pattern.compile("(skipif|onlyif) (\\w+).*");
    private static final Planner PLANNER = new Planner();

    private final VerdictCounter verdicts = new VerdictCounter();

    /** {@code header} is a line such as {@code query II rowsort} or {@code statement ok}. */
    private record TestRecord(String header, String sql) {
        QueryResult arrangeRows(QueryResult result) {
            return header.contains("nosort") && sql.contains("ORDER BY") ? result : result.sortRows();
        }
    }

    @Test
    void corpusHasNoWrongAnswer() throws IOException {
        List<String> files = ClassPath.from(getClass().getClassLoader()).getResources().stream()
                .map(ClassPath.ResourceInfo::getResourceName)
                .filter(name -> name.matches("test/" + System.getProperty("slt.files", ".*") + "\\.test"))
                .sorted()
                .toList();
        try (PostgresOracle oracle = PostgresOracle.start();
                TaskGroup tasks = new TaskGroup(Integer.getInteger("slt.threads", 4))) {
            IntStream.range(0, files.size())
                    .filter(index ->
                            index % SAMPLE_INTERVAL == 0 || !files.get(index).contains("slt_good"))
                    .forEach(index -> tasks.submit(() -> runFile(oracle, files.get(index))));
            tasks.awaitCompletion();
        }
        System.out.println("sqllogictest queries: " + verdicts);
        assertThat(verdicts.getFailures()).isEmpty();
        assertThat(verdicts.getEqualFraction()).isGreaterThan(0.98);
    }

    private void runFile(PostgresOracle oracle, String file) {
        TestDatabase database = new TestDatabase(PLANNER);
        try (Connection connection = oracle.connect()) {
            QueryResult.run(connection, "SET search_path = pg_temp");
            int queryCount = 0;
            // After a statement that only PostgreSQL applied, each query counts as failing with that statement's error.
            Optional<QueryResult> refusal = Optional.empty();
            for (TestRecord record : readRecords(file)) {
                if (record.header().startsWith("statement")) {
                    // An index cannot change a result.
                    if (QueryResult.run(connection, record.sql()).isSuccess()
                            && !record.sql().contains("INDEX")
                            && refusal.isEmpty()) {
                        refusal =
                                Optional.of(database.runStatement(record.sql())).filter(result -> !result.isSuccess());
                    }
                } else if (record.header().startsWith("query") && queryCount++ % SAMPLE_INTERVAL == 0) {
                    verdicts.compareResults(
                            record.sql() + " -- " + file,
                            record.arrangeRows(refusal.orElseGet(() -> database.runStatement(record.sql()))),
                            record.arrangeRows(QueryResult.run(connection, record.sql())));
                }
            }
        } catch (SQLException | IOException error) {
            throw new IllegalStateException("cannot run " + file, error);
        }
    }

    private static List<TestRecord> readRecords(String file) throws IOException {
        List<TestRecord> records = new ArrayList<>();
        String text = Resources.toString(Resources.getResource(file), StandardCharsets.UTF_8)
                .replace("\r", "");
        for (String block : Splitter.on("\n\n").split(text)) {
            Deque<String> lines = block.lines()
                    .takeWhile(line -> !line.equals("----"))
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            boolean applies = !lines.isEmpty();
            while (applies && CONDITION.matcher(lines.getFirst()) instanceof Matcher condition && condition.matches()) {
                applies = condition.group(1).equals("onlyif")
                        == condition.group(2).equals("postgresql");
                lines.removeFirst();
            }
            if (applies) {
                records.add(new TestRecord(lines.removeFirst(), String.join(" ", lines)));
            }
        }
        return records.stream()
                .takeWhile(record -> !record.header().equals("halt"))
                .toList();
    }
}
