package com.sonmar.benchmark.varied;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.DashboardPanel;
import com.sonmar.benchmark.load.DashboardSource.Dashboard;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class VariedDashboardsTest {
    private static final long NOW = Micros.fromInstant(Instant.parse("2027-01-06T17:00:00.250Z"));

    private final List<Dashboard> dashboards = createDashboards(1);

    @Test
    void dashboardsOfferTheRateAtSeveralIntervals() {
        assertThat(dashboards.stream()
                        .mapToDouble(
                                dashboard -> dashboard.panels().size() / Micros.toSeconds(dashboard.refreshMicros()))
                        .sum())
                .isBetween(2400.0, 2402.0);
        assertThat(dashboards).extracting(Dashboard::refreshMicros).contains(5 * Micros.SECOND, 5 * Micros.MINUTE);
        assertThat(dashboards).filteredOn(Dashboard::isWallboard).hasSizeBetween(50, 150);
    }

    @Test
    void seedDeterminesManyShapesAndPanels() {
        List<String> statements = listStatements(dashboards);

        assertThat(statements)
                .isEqualTo(listStatements(createDashboards(1)))
                .isNotEqualTo(listStatements(createDashboards(2)));
        assertThat(statements.stream().distinct().count()).isGreaterThan(12_000);
        assertThat(statements.stream()
                        .map(VariedDashboardsTest::removeLiterals)
                        .distinct()
                        .count())
                .isGreaterThan(1500);
    }

    @Test
    void onlyLiteralsChangeBetweenRefreshes() {
        for (Dashboard dashboard : dashboards.subList(0, 200)) {
            for (DashboardPanel panel : dashboard.panels()) {
                assertThat(removeLiterals(panel.changeLiterals().writeSql(NOW + Micros.DAY)))
                        .isEqualTo(removeLiterals(panel.writeSql(NOW)));
            }
        }
    }

    private static List<Dashboard> createDashboards(long seed) {
        return new VariedDashboards(
                        seed,
                        VariedDashboards.VARIED_MIX,
                        2400,
                        new VariedPanel.RunParameters(600, Duration.ofHours(4), 1000),
                        (_, _, _) -> 0)
                .createDashboards();
    }

    private static List<String> listStatements(List<Dashboard> dashboards) {
        return dashboards.stream()
                .flatMap(dashboard -> dashboard.panels().stream())
                .map(panel -> panel.writeSql(NOW))
                .toList();
    }

    private static String removeLiterals(String sql) {
        return sql.replaceAll("'[^']*'|\\b\\d[\\d.]*(, \\d+)*", "?");
    }
}
