package com.sonmar.benchmark.target;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Rows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Encodes rows without deletes as JSON Lines, CSV or SQL. No generated value needs escaping. */
final class TextEncoder {
    private TextEncoder() {}

    static byte[] encodeJsonLines(Rows rows) {
        List<String> prefixes = new ArrayList<>();
        rows.getTable()
                .getFields()
                .forEach(field -> prefixes.add((prefixes.isEmpty() ? "{\"" : ",\"") + field.getColumnName() + "\":"));
        return encodeRows(rows, prefixes, "\"", "}\n").getBytes(StandardCharsets.UTF_8);
    }

    static byte[] encodeCsv(Rows rows) {
        return encodeRows(rows, createSeparators(rows, ""), "", "\n").getBytes(StandardCharsets.UTF_8);
    }

    static String encodeInsert(Rows rows) {
        String values = encodeRows(rows, createSeparators(rows, "("), "'", "),");
        return "INSERT INTO " + rows.getTable().getSqlName() + " VALUES " + values.substring(0, values.length() - 1);
    }

    private static List<String> createSeparators(Rows rows, String rowStart) {
        List<String> prefixes =
                new ArrayList<>(Collections.nCopies(rows.getTable().getFields().size(), ","));
        prefixes.set(0, rowStart);
        return prefixes;
    }

    private static String encodeRows(Rows rows, List<String> prefixes, String quote, String rowEnd) {
        StringBuilder text = new StringBuilder();
        List<Field> fields = rows.getTable().getFields();
        for (int row = 0; row < rows.getRowCount(); row++) {
            for (int column = 0; column < fields.size(); column++) {
                Field field = fields.get(column);
                long value = rows.getColumn(field)[row];
                text.append(prefixes.get(column));
                switch (field.getType()) {
                    case BIGINT, INTEGER -> text.append(value);
                    case MONEY -> text.append(field.toCell(value));
                    case TIMESTAMP, TEXT ->
                        text.append(quote).append(field.toCell(value)).append(quote);
                }
            }
            text.append(rowEnd);
        }
        return text.toString();
    }
}
