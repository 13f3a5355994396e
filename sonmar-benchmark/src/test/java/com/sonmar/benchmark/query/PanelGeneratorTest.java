package com.sonmar.benchmark.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PanelGeneratorTest {
    private final PanelGenerator generator = new PanelGenerator(
            new Dataset(1, Dataset.Size.FULL, Micros.fromInstant(Instant.parse("2027-01-06T17:00:00Z")), 12), 1);
    private final List<Panel> panels = Stream.generate(generator::createDashboard)
            .limit(1500)
            .flatMap(List::stream)
            .map(PanelGenerator.PanelInstance::panel)
            .toList();

    @Test
    void dashboardsHaveTheStatedMix() {
        for (QueryClass queryClass : QueryClass.values()) {
            assertThat(panels.stream()
                            .filter(panel -> panel.queryClass() == queryClass)
                            .count())
                    .isEqualTo(120L * queryClass.getPercentage());
        }
        assertThat(panels.stream()
                        .filter(panel -> panel.timeStyle() == Panel.TimeStyle.LITERAL)
                        .count())
                .isBetween(5500L, 6500L);
    }

    @Test
    void dashboardsHaveEnoughDistinctPanels() {
        assertThat(Set.copyOf(PanelTemplates.ALL)).hasSizeGreaterThanOrEqualTo(40);
        assertThat(panels.stream()
                        .map(panel -> new Query(panel, 0, 0).toSql())
                        .distinct()
                        .count())
                .isGreaterThan(6000);
    }

    @Test
    void inventedShapesAreNew() {
        Set<Panel.Shape> shapes = panels.stream().map(Panel::getShape).collect(Collectors.toCollection(HashSet::new));

        assertThat(Stream.generate(generator::inventShape).limit(500))
                .allMatch(instance -> shapes.add(instance.panel().getShape()));
    }
}
