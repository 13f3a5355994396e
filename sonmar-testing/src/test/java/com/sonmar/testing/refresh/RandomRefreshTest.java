package com.sonmar.testing.refresh;

import static com.sonmar.testing.refresh.FactRow.drawElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.refresh.RefreshChecker.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Refreshes random panels between random changes, and compares each answer with a scan at its cut. {@code -Drefresh.first-seed}
 * and {@code -Drefresh.seeds} select the seeds. A seed determines every statement, except for times relative to the clock.
 */
class RandomRefreshTest {
    private static final long FIRST_SEED = Long.getLong("refresh.first-seed", 0);
    private static final int SEED_COUNT = Integer.getInteger("refresh.seeds", 18);

    /** Of every 18 seeds, those from this one on have composite panels. */
    private static final int FIRST_COMPOSITE_SEED = 12;

    private static final int CONCURRENT_SEED_COUNT = 6;
    private static final int PANEL_COUNT = 10;
    private static final int STEP_COUNT = 40;
    private static final int CONCURRENT_READER_COUNT = 3;

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final LongAdder refreshCount = new LongAdder();
    private final LongAdder changedAnswerCount = new LongAdder();
    private final LongAdder incrementalPanelCount = new LongAdder();

    @TempDir
    Path importDirectory;

    @Test
    void refreshesEqualScansAtTheirCuts() {
        try (TestCluster cluster = RefreshChecker.startCluster();
                TaskGroup tasks = new TaskGroup(CONCURRENT_SEED_COUNT)) {
            LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .forEach(seed -> tasks.submit(() -> runSeed(cluster, seed)));
            tasks.awaitCompletion();
        }
        System.out.printf(
                "%d refreshes, %d with a changed answer; %d of %d panels read fewer rows than a scan%n",
                refreshCount.sum(), changedAnswerCount.sum(), incrementalPanelCount.sum(), SEED_COUNT * PANEL_COUNT);
        assertThat(failures).isEmpty();
        assertThat(changedAnswerCount.sum()).isGreaterThan(refreshCount.sum() / 5);
        assertThat(incrementalPanelCount.sum()).isPositive();
    }

    private void runSeed(TestCluster cluster, long seed) {
        Random random = new Random(new Random(seed).nextLong());
        ClockChange clockChange = ClockChange.values()[Math.floorMod(seed, ClockChange.values().length)];
        String timeZone = drawElement(
                random, List.of(clockChange.getTimeZone(), clockChange.getTimeZone(), "UTC", "Asia/Kathmandu"));
        List<String> trace = new ArrayList<>();
        try (RandomTables tables =
                        new RandomTables(cluster, seed, clockChange.getInstant(), importDirectory, trace::add);
                RefreshChecker checker = new RefreshChecker(cluster, timeZone)) {
            new SeedRun(cluster, random, timeZone, tables, checker, trace)
                    .runSteps(clockChange, Math.floorMod(seed, 18) >= FIRST_COMPOSITE_SEED);
        } catch (SQLException
                | IOException
                | ExecutionException
                | InterruptedException
                | RuntimeException
                | AssertionError e) {
            System.out.printf(
                    "The statements of seed %d:%n%s%n%s",
                    seed, String.join("\n", trace), Throwables.getStackTraceAsString(e));
            failures.add(
                    "%n-Drefresh.first-seed=%d -Drefresh.seeds=1, in time zone %s: %s".formatted(seed, timeZone, e));
        }
    }

    /** A panel with the current values of its literals. */
    private static final class Panel {
        private final String template;
        private Instant time;
        private int scope;
        private List<List<String>> lastRows = List.of();

        Panel(String template, Instant time) {
            this.template = template;
            this.time = time;
        }

        /** Usually advances the time a little, and sometimes keeps it, moves it back or moves it beyond a window. */
        void moveLiterals(Random random) {
            time = switch (random.nextInt(12)) {
                case 0, 1 -> time;
                case 2 -> time.minusSeconds(random.nextInt(600));
                case 3 -> time.plus(Duration.ofMinutes(random.nextInt(-70, 70)));
                case 4, 5, 6 -> time.plusMillis(random.nextInt(20_000));
                default -> time.truncatedTo(ChronoUnit.MINUTES).plus(Duration.ofMinutes(random.nextInt(1, 15)));
            };
            if (random.nextInt(10) == 0) {
                scope = random.nextInt(4);
            }
        }

        String writeSql(Map<String, String> names) {
            return RandomTables.resolveNames(
                    template.replace("$now", "timestamptz '" + time + "'")
                            .replace("$scope", Integer.toString(scope + 1)),
                    names);
        }
    }

    private record EarlierCut(String token, Map<String, String> names) {}

    private final class SeedRun {
        private final TestCluster cluster;
        private final Random random;
        private final String timeZone;
        private final RandomTables tables;
        private final RefreshChecker checker;
        private final List<String> trace;
        private final List<EarlierCut> cuts = new ArrayList<>();

        SeedRun(
                TestCluster cluster,
                Random random,
                String timeZone,
                RandomTables tables,
                RefreshChecker checker,
                List<String> trace) {
            this.cluster = cluster;
            this.random = random;
            this.timeZone = timeZone;
            this.tables = tables;
            this.checker = checker;
            this.trace = trace;
        }

        void runSteps(ClockChange clockChange, boolean isComposite)
                throws SQLException, IOException, ExecutionException, InterruptedException {
            RandomPanels generator = new RandomPanels(random, clockChange.getTimeZone());
            List<Panel> panels = Stream.generate(() -> new Panel(
                            isComposite ? generator.drawCompositePanel() : generator.drawPanel(),
                            clockChange.getInstant().minus(Duration.ofMinutes(random.nextInt(40)))))
                    .limit(PANEL_COUNT)
                    .toList();
            refreshPanel(panels.getFirst());
            for (int step = 0; step < STEP_COUNT; step++) {
                tables.applyChange();
                // Panels open one after another, so later ones need columns and time ranges that are not yet loaded.
                List<Panel> openPanels = panels.subList(0, Math.min(PANEL_COUNT, 2 + step / 2));
                for (Panel panel : openPanels) {
                    if (random.nextInt(3) > 0) {
                        refreshPanel(panel);
                    }
                }
                rerunPanel(drawElement(random, openPanels));
                if (random.nextInt(15) == 0) {
                    refreshConcurrently(drawElement(random, openPanels));
                }
            }
            for (Panel panel : panels) {
                refreshPanel(panel);
                incrementalPanelCount.add(checker.isIncremental(panel.writeSql(tables.getNames())) ? 1 : 0);
            }
        }

        private void refreshPanel(Panel panel) throws SQLException {
            Answer answer = checker.checkRefresh(writeNextSql(panel));
            cuts.add(new EarlierCut(answer.cutToken(), tables.getNames()));
            refreshCount.increment();
            changedAnswerCount.add(answer.rows().equals(panel.lastRows) ? 0 : 1);
            panel.lastRows = answer.rows();
        }

        private void rerunPanel(Panel panel) throws SQLException {
            int age = random.nextInt(random.nextBoolean() ? cuts.size() : Math.min(cuts.size(), 20));
            EarlierCut cut = cuts.reversed().get(age);
            String sql = panel.writeSql(cut.names);
            trace.add("/* at the cut of %d refreshes before the last */ %s".formatted(age, sql));
            checker.checkRerun(sql, cut.token);
        }

        /** Several sessions refresh the panel during writes, so their cuts and literals arrive out of order. */
        private void refreshConcurrently(Panel panel) throws SQLException, ExecutionException, InterruptedException {
            trace.add("-- concurrently, in " + CONCURRENT_READER_COUNT + " sessions, the next 4 queries and 4 writes");
            List<String> queries =
                    Stream.generate(() -> writeNextSql(panel)).limit(4).toList();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                List<Future<List<Answer>>> readers = Stream.generate(() -> threads.submit(() -> runRefreshes(queries)))
                        .limit(CONCURRENT_READER_COUNT)
                        .toList();
                for (int index = 0; index < queries.size(); index++) {
                    tables.changeRows();
                }
                for (Future<List<Answer>> reader : readers) {
                    for (Answer answer : reader.get()) {
                        checker.checkAnswer(answer);
                    }
                }
            }
        }

        private List<Answer> runRefreshes(List<String> queries) throws SQLException {
            try (RefreshChecker reader = new RefreshChecker(cluster, timeZone)) {
                List<Answer> answers = new ArrayList<>();
                for (String sql : queries) {
                    answers.add(reader.runRefresh(sql));
                }
                return answers;
            }
        }

        private String writeNextSql(Panel panel) {
            panel.moveLiterals(random);
            String sql = panel.writeSql(tables.getNames());
            trace.add(sql);
            return sql;
        }
    }
}
