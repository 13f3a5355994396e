package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Field;

/** The predicate {@code min <= field <= max}: an equality, or a lower bound. */
public record Filter(Field field, long min, long max) {
    public static Filter ofValue(Field field, long value) {
        return new Filter(field, value, value);
    }

    public static Filter ofLabel(Field field, String label) {
        return ofValue(field, field.getLabels().indexOf(label));
    }

    public static Filter ofMinimum(Field field, long min) {
        return new Filter(field, min, Long.MAX_VALUE);
    }

    String toSql() {
        return "f." + field.getColumnName() + (min == max ? " = " : " >= ") + field.toLiteral(min);
    }
}
