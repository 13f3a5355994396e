package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws dashboards, edits of their panels and analysts' queries from a seed. Not thread-safe. */
public final class PanelGenerator {
    public static final int PANELS_PER_DASHBOARD = 8;

    private static final int STORE_DASHBOARD_PERCENTAGE = 75;
    private static final int REGION_DASHBOARD_PERCENTAGE = 13;
    private static final int CHANNEL_DASHBOARD_PERCENTAGE = 8;
    private static final int MIX_PERCENTAGE_STEP = 5;
    private static final double LARGE_QUERY_ROW_COUNT = 30e6;
    private static final List<Field> CATEGORIES = List.of(
            Field.KIND,
            Field.CHANNEL,
            Field.REGION,
            Field.PAYMENT_METHOD,
            Field.DEVICE,
            Field.CAMPAIGN,
            Field.CURRENCY);
    private static final List<Measure> EXACT_MEASURES = List.of(
            Measure.ROW_COUNT,
            Measure.REVENUE,
            Measure.AVERAGE_AMOUNT,
            Measure.MAX_AMOUNT,
            Measure.UNITS,
            Measure.WEB_COUNT);

    private final Dataset dataset;
    private final Random random;
    private final List<QueryClass> remainingClasses = new ArrayList<>();
    private final Set<Panel> inventedTemplates = new HashSet<>();

    /** A panel with the template that it was made from. */
    public record PanelInstance(Panel template, Panel panel) {}

    public PanelGenerator(Dataset dataset, long seed) {
        this.dataset = dataset;
        random = new Random(seed);
    }

    /** Returns the panels of a dashboard for one store, region or channel, or for the whole company. */
    public List<PanelInstance> createDashboard() {
        Optional<Filter> scope = drawScope();
        Panel.TimeStyle style = drawTimeStyle();
        return Stream.generate(() -> instantiateTemplate(drawTemplate().withTimeStyle(style), scope))
                .limit(PANELS_PER_DASHBOARD)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns the panel with new literals: another store, region, channel or order. */
    public PanelInstance changeLiterals(PanelInstance instance) {
        List<Filter> filters = instance.panel().filters();
        boolean hasScope = filters.size() > instance.template().filters().size();
        return instantiateTemplate(
                instance.template(),
                Optional.of(drawFilter(hasScope ? filters.getLast().field() : Field.STORE_ID)));
    }

    /** Returns a panel whose shape no earlier panel had; no predefined template has two groups and three measures. */
    public PanelInstance inventShape() {
        while (true) {
            int minutes = 2 + random.nextInt(9);
            boolean isSeries = random.nextBoolean();
            Panel template = Panel.create(
                            isSeries ? QueryClass.TIME_SERIES : QueryClass.SLIDING_WINDOW,
                            Table.EVENTS,
                            isSeries ? new TimeScope.Series(minutes, 60) : new TimeScope.Window(minutes),
                            drawDistinct(EXACT_MEASURES, 3).toArray(Measure[]::new))
                    .withGroups(drawDistinct(CATEGORIES, 2).toArray(Field[]::new));
            if (inventedTemplates.add(template)) {
                return instantiateTemplate(template.withTimeStyle(drawTimeStyle()), drawScope());
            }
        }
    }

    /** Returns a scan of one to three years of history, with literals that do not recur. */
    public Panel createAdHocQuery() {
        long length = random.nextLong(365 * Micros.DAY, 3 * 365 * Micros.DAY);
        long start = random.nextLong(dataset.getHistoryStart(), dataset.getStartMicros() - length);
        Panel panel = createAdHocTotals(start, length)
                .withFilter(Filter.ofMinimum(Field.AMOUNT, random.nextInt(Retail.AMOUNT_BOUND / 10)));
        return switch (random.nextInt(4)) {
            case 0 -> panel.withGroups(Field.PRODUCT_ID).withLimit(100);
            case 1 -> panel.withGroups(Field.STORE_ID, drawElement(CATEGORIES)).withLimit(100);
            case 2 -> panel.withGroups(Field.DISTRICT, drawElement(CATEGORIES));
            default ->
                panel.withFilter(Filter.ofLabel(Field.KIND, "refund"))
                        .withFilter(drawFilter(Field.REGION))
                        .withGroups(Field.CUSTOMER_ID)
                        .withLimit(100);
        };
    }

    /** Returns a window function, an aggregation or a join that holds about {@link #LARGE_QUERY_ROW_COUNT} rows, or most of the history. */
    public Query createLargeQuery() {
        long historyMicros = dataset.getHistoryEnd() - dataset.getHistoryStart();
        long length = (long) (historyMicros * Math.min(0.9, LARGE_QUERY_ROW_COUNT / dataset.getHistoryRowCount()));
        long start = dataset.getHistoryStart() + random.nextLong(historyMicros - length);
        return new Query(
                createAdHocTotals(start, length),
                0,
                0,
                drawElement(List.of(RowSource.WINDOW, RowSource.AGGREGATION, RowSource.SELF_JOIN)));
    }

    private static Panel createAdHocTotals(long startMicros, long lengthMicros) {
        return Panel.create(
                QueryClass.AD_HOC,
                Table.EVENTS,
                new TimeScope.Range(startMicros, startMicros + lengthMicros),
                Measure.REVENUE,
                Measure.ROW_COUNT,
                Measure.UNITS);
    }

    private PanelInstance instantiateTemplate(Panel template, Optional<Filter> scope) {
        if (template.queryClass() == QueryClass.KEY_LOOKUP) {
            return new PanelInstance(
                    template,
                    template.withFilter(
                            Filter.ofValue(Field.ORDER_ID, random.nextLong(dataset.getInitialOrderBound()))));
        }
        // A store's dashboard compares it with the other stores of its region.
        boolean comparesStores =
                template.groups().stream().anyMatch(field -> field == Field.STORE_ID || field.requiresStoreJoin());
        Optional<Filter> filter = scope.map(each -> comparesStores && each.field() == Field.STORE_ID
                ? Filter.ofValue(Field.REGION, Retail.getStoreAttribute(Field.REGION, each.min()))
                : each);
        return new PanelInstance(template, filter.map(template::withFilter).orElse(template));
    }

    /** Draws classes without replacement, so that even a few dashboards have the exact mix. */
    private Panel drawTemplate() {
        if (remainingClasses.isEmpty()) {
            for (QueryClass queryClass : QueryClass.values()) {
                remainingClasses.addAll(
                        Collections.nCopies(queryClass.getPercentage() / MIX_PERCENTAGE_STEP, queryClass));
            }
            Collections.shuffle(remainingClasses, random);
        }
        QueryClass queryClass = remainingClasses.removeLast();
        return drawElement(PanelTemplates.ALL.stream()
                .filter(template -> template.queryClass() == queryClass)
                .toList());
    }

    private Optional<Filter> drawScope() {
        int percentile = random.nextInt(100);
        if (percentile < STORE_DASHBOARD_PERCENTAGE) {
            return Optional.of(drawFilter(Field.STORE_ID));
        }
        if (percentile < STORE_DASHBOARD_PERCENTAGE + REGION_DASHBOARD_PERCENTAGE) {
            return Optional.of(drawFilter(Field.REGION));
        }
        return percentile < STORE_DASHBOARD_PERCENTAGE + REGION_DASHBOARD_PERCENTAGE + CHANNEL_DASHBOARD_PERCENTAGE
                ? Optional.of(drawFilter(Field.CHANNEL))
                : Optional.empty();
    }

    private Filter drawFilter(Field field) {
        return Filter.ofValue(
                field,
                field.getLabels().isEmpty()
                        ? 1 + random.nextInt(Retail.STORE_COUNT)
                        : random.nextInt(field.getLabels().size()));
    }

    private Panel.TimeStyle drawTimeStyle() {
        return drawElement(List.of(Panel.TimeStyle.values()));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private <T> List<T> drawDistinct(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
