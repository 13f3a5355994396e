package com.sonmar.common.schema;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a summary's cells are grouped by, besides their time bucket, and which aggregate states they hold.
 *
 * @param dimensions in ascending order of ID
 * @param measures in ascending order of column ID, function and formula
 */
public record SummaryDefinition(List<Field> dimensions, List<Measure> measures) {
    /** A column of the table. A rename keeps it, and a change of its type does not. */
    public record Field(int id, String type) {
        public static Field of(Column column) {
            return new Field(column.id(), column.type().toString());
        }

        /** Returns the index of this column in {@code table}, or -1. */
        public int findIndex(TableDefinition table) {
            return Iterables.indexOf(table.columns(), column -> equals(of(column)));
        }
    }

    /** An aggregate of the column {@code argument} or of {@code formula}. {@code count(*)} has neither. */
    public record Measure(
            String function,
            @Nullable Field argument,
            @Nullable SummaryFormula formula) {
        public static final Measure ROW_COUNT = new Measure("count", null, null);

        private String format(TableDefinition table) {
            String column = argument == null ? "*" : getName(argument, table);
            return function + "(" + (formula == null ? column : formula.format(field -> getName(field, table), false))
                    + ")";
        }

        private Stream<Field> listFields() {
            return formula == null ? Stream.ofNullable(argument) : formula.listFields();
        }
    }

    public static SummaryDefinition create(Stream<Field> dimensions, Stream<Measure> measures) {
        return new SummaryDefinition(
                dimensions.distinct().sorted(Comparator.comparingInt(Field::id)).toList(),
                measures.distinct()
                        .sorted(Comparator.comparingInt(
                                        (Measure measure) -> measure.argument instanceof Field field ? field.id : 0)
                                .thenComparing(Measure::function)
                                .thenComparing(measure -> measure.formula == null ? "" : measure.formula.toString()))
                        .toList());
    }

    /** Returns whether this definition's cells determine those of {@code other}. */
    public boolean includes(SummaryDefinition other) {
        return dimensions.containsAll(other.dimensions) && measures.containsAll(other.measures);
    }

    public SummaryDefinition unite(SummaryDefinition other) {
        return create(
                Stream.concat(dimensions.stream(), other.dimensions.stream()),
                Stream.concat(measures.stream(), other.measures.stream()));
    }

    /** Returns whether {@code table} still has each field. */
    public boolean matchesTable(TableDefinition table) {
        return listFields().allMatch(field -> field.findIndex(table) >= 0);
    }

    public Stream<Field> listFields() {
        return Stream.concat(dimensions.stream(), measures.stream().flatMap(Measure::listFields))
                .distinct();
    }

    public List<String> formatDimensions(TableDefinition table) {
        return dimensions.stream().map(field -> getName(field, table)).toList();
    }

    public List<String> formatMeasures(TableDefinition table) {
        return measures.stream().map(measure -> measure.format(table)).toList();
    }

    private static String getName(Field field, TableDefinition table) {
        return table.columns().get(field.findIndex(table)).name();
    }
}
