package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Retail;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ways in which a dashboard selects its rows, each with its percentage of the authors. */
enum Scope {
    STORE(44),
    STORE_NAME_JOIN(4),
    STORE_LIST(11),
    STORE_OR(5),
    STORE_RANGE(5),
    DISTRICT_JOIN(4),
    DISTRICT_SUBQUERY(2),
    REGION(10),
    REGION_LIST(3),
    CHANNEL(6),
    REGION_OR_CHANNEL(2),
    COMPANY(4);

    /** Each scope, as often as its percentage. */
    static final List<Scope> MIX = Arrays.stream(values())
            .flatMap(scope -> Collections.nCopies(scope.percentage, scope).stream())
            .toList();

    private final int percentage;

    Scope(int percentage) {
        this.percentage = percentage;
    }

    static String drawLabel(Field field, Choices literals) {
        return "'" + literals.drawElement(field.getLabels()) + "'";
    }

    /** Returns whether the condition refers to {@code stores} as {@code s}. */
    boolean requiresStoreJoin() {
        return this == STORE_NAME_JOIN || this == DISTRICT_JOIN;
    }

    boolean isOneStore() {
        return this == STORE || this == STORE_NAME_JOIN;
    }

    boolean isFewStores() {
        return compareTo(DISTRICT_SUBQUERY) <= 0;
    }

    /** Returns a condition on the fact table {@code f}. */
    String writeCondition(Choices literals) {
        int store = drawStore(literals);
        long district = Retail.getStoreAttribute(Field.DISTRICT, store);
        String region = drawLabel(Field.REGION, literals);
        return switch (this) {
            case STORE -> "f.store_id = " + store;
            case STORE_NAME_JOIN -> "s.name = 'Store " + store + "'";
            case STORE_LIST ->
                Stream.generate(() -> Integer.toString(drawStore(literals)))
                        .limit(literals.drawInteger(2, 12))
                        .collect(Collectors.joining(", ", "f.store_id IN (", ")"));
            case STORE_OR -> "(f.store_id = " + store + " OR f.store_id = " + drawStore(literals) + ")";
            case STORE_RANGE -> "f.store_id BETWEEN " + store + " AND " + (store + literals.drawInteger(4, 24));
            case DISTRICT_JOIN -> "s.district = " + district;
            case DISTRICT_SUBQUERY -> "f.store_id IN (SELECT store_id FROM stores WHERE district = " + district + ")";
            case REGION -> "f.region = " + region;
            case REGION_LIST -> "f.region IN (" + region + ", " + drawLabel(Field.REGION, literals) + ")";
            case CHANNEL -> "f.channel = " + drawLabel(Field.CHANNEL, literals);
            case REGION_OR_CHANNEL ->
                "(f.region = " + region + " OR f.channel = " + drawLabel(Field.CHANNEL, literals) + ")";
            case COMPANY -> "1 = 1";
        };
    }

    private static int drawStore(Choices literals) {
        return literals.drawInteger(1, Retail.STORE_COUNT);
    }
}
