package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.query.PanelGenerator;
import com.sonmar.benchmark.query.PanelGenerator.PanelInstance;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import java.util.List;
import java.util.stream.Stream;

/** The dashboards of the standard workload, whose panels come from a list of templates. */
public final class TemplateDashboards implements DashboardSource {
    private static final long REFRESH_MICROS = 5 * Micros.SECOND;

    private final QueryClient client;
    private final PanelGenerator generator;
    private final int dashboardCount;
    private final long hourShiftSeconds;

    public TemplateDashboards(
            QueryClient client, Dataset dataset, long seed, int dashboardCount, long hourShiftSeconds) {
        this.client = client;
        generator = new PanelGenerator(dataset, seed);
        this.dashboardCount = dashboardCount;
        this.hourShiftSeconds = hourShiftSeconds;
    }

    /** Returns the number of dashboards that send {@code queryRate} queries a second. */
    public static int countDashboards(double queryRate) {
        return (int) Math.ceil(queryRate * Micros.toSeconds(REFRESH_MICROS) / PanelGenerator.PANELS_PER_DASHBOARD);
    }

    @Override
    public List<Dashboard> createDashboards() {
        return Stream.generate(generator::createDashboard)
                .limit(dashboardCount)
                .map(panels -> new Dashboard(
                        panels.stream().<DashboardPanel>map(TemplatePanel::new).toList(), REFRESH_MICROS, false))
                .toList();
    }

    @Override
    public DashboardPanel inventShape() {
        return new TemplatePanel(generator.inventShape());
    }

    private final class TemplatePanel implements DashboardPanel {
        private final PanelInstance instance;

        TemplatePanel(PanelInstance instance) {
            this.instance = instance;
        }

        @Override
        public QueryClass getQueryClass() {
            return instance.panel().queryClass();
        }

        @Override
        public String getShapeKey() {
            return instance.panel().getShape().toString();
        }

        @Override
        public DashboardPanel changeLiterals() {
            return new TemplatePanel(generator.changeLiterals(instance));
        }

        @Override
        public String writeSql(long timeMicros) {
            return createQuery(timeMicros).toSql();
        }

        @Override
        public long runQuery(long timeMicros, long deadlineMicros) {
            return client.runQuery(createQuery(timeMicros), deadlineMicros).arrivalMicros();
        }

        private Query createQuery(long timeMicros) {
            return new Query(instance.panel(), timeMicros, hourShiftSeconds);
        }
    }
}
