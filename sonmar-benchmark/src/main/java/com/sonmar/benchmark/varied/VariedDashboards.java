package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.DashboardPanel;
import com.sonmar.benchmark.load.DashboardSource;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.varied.VariedPanel.RunParameters;
import com.sonmar.benchmark.varied.VariedPanel.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The dashboards of the varied workload. Each author defines one, which is opened with many different literals. */
final class VariedDashboards implements DashboardSource {
    private static final int AUTHOR_COUNT = 200;
    private static final int WALLBOARD_PERCENTAGE = 4;
    private static final List<Integer> REFRESH_SECONDS =
            List.of(5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 10, 10, 10, 30, 30, 60, 60, 300, 300);
    static final List<QueryClass> VARIED_MIX = Arrays.stream(QueryClass.values())
            .flatMap(queryClass -> Collections.nCopies(queryClass.getVariedPercentage(), queryClass).stream())
            .toList();

    private final SplittableRandom random;
    private final double queryRate;
    private final RunParameters run;
    private final QueryRunner runner;
    private final Iterator<QueryClass> classes;
    private final Iterator<Scope> scopes;

    interface QueryRunner {
        /** Returns the time at which the answer's last row arrived. */
        long runQuery(QueryClass queryClass, String sql, long deadlineMicros);
    }

    /** {@code classMix} has each class as often as its weight. */
    VariedDashboards(long seed, List<QueryClass> classMix, double queryRate, RunParameters run, QueryRunner runner) {
        random = new SplittableRandom(seed);
        this.queryRate = queryRate;
        this.run = run;
        this.runner = runner;
        classes = repeatShuffled(classMix, random);
        scopes = repeatShuffled(Scope.MIX, random);
    }

    @Override
    public List<Dashboard> createDashboards() {
        List<List<Shape>> definitions = Stream.generate(this::drawAuthor)
                .limit(AUTHOR_COUNT)
                .map(author -> Stream.generate(() -> drawShape(author))
                        .limit(PanelGenerator.PANELS_PER_DASHBOARD)
                        .toList())
                .toList();
        Iterator<Integer> refreshSeconds = repeatShuffled(REFRESH_SECONDS, random);
        List<Dashboard> dashboards = new ArrayList<>();
        double totalRate = 0;
        while (totalRate < queryRate) {
            long literalSeed = random.nextLong();
            int seconds = refreshSeconds.next();
            List<DashboardPanel> panels = definitions.get(dashboards.size() % AUTHOR_COUNT).stream()
                    .<DashboardPanel>map(shape -> new GrammarPanel(new VariedPanel(shape, literalSeed)))
                    .toList();
            dashboards.add(new Dashboard(panels, seconds * Micros.SECOND, random.nextInt(100) < WALLBOARD_PERCENTAGE));
            totalRate += (double) panels.size() / seconds;
        }
        return dashboards;
    }

    @Override
    public DashboardPanel inventShape() {
        return new GrammarPanel(new VariedPanel(drawShape(drawAuthor()), random.nextLong()));
    }

    private Author drawAuthor() {
        return Author.drawAuthor(random.nextLong(), scopes.next());
    }

    private Shape drawShape(Author author) {
        return new Shape(author, classes.next(), random.nextLong());
    }

    /** Draws without replacement, so that every seed has the same mix. */
    private static <T> Iterator<T> repeatShuffled(List<T> elements, SplittableRandom random) {
        return Stream.generate(() -> {
                    List<T> shuffled = new ArrayList<>(elements);
                    Collections.shuffle(shuffled, random);
                    return shuffled;
                })
                .flatMap(List::stream)
                .iterator();
    }

    private final class GrammarPanel implements DashboardPanel {
        private final VariedPanel panel;

        GrammarPanel(VariedPanel panel) {
            this.panel = panel;
        }

        @Override
        public QueryClass getQueryClass() {
            return panel.shape().queryClass();
        }

        @Override
        public String getShapeKey() {
            return Long.toString(panel.shape().seed());
        }

        @Override
        public DashboardPanel changeLiterals() {
            return new GrammarPanel(new VariedPanel(panel.shape(), random.nextLong()));
        }

        @Override
        public String writeSql(long timeMicros) {
            return panel.writeSql(timeMicros, run);
        }

        @Override
        public long runQuery(long timeMicros, long deadlineMicros) {
            return runner.runQuery(getQueryClass(), writeSql(timeMicros), deadlineMicros);
        }
    }
}
