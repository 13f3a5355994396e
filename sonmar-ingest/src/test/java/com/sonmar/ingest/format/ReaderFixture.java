package com.sonmar.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;

/** Reads input into a table of several types, and shows each row as text. */
final class ReaderFixture {
    static final TableDefinition TABLE = new TableDefinition(
            1,
            "events",
            List.of(
                    new Column(1, "id", DataType.INTEGER, true),
                    new Column(2, "name", DataType.TEXT, true),
                    new Column(3, "amount", DataType.ofNumeric(18, 2), true),
                    new Column(4, "at", DataType.TIMESTAMPTZ, true),
                    new Column(5, "details", DataType.JSONB, true)),
            List.of(),
            1,
            List.of(),
            null);

    private ReaderFixture() {}

    /** Returns each row as its non-null values, such as {@code id=1 name=a}. */
    static List<String> readRows(InputFormat format, byte[] input) throws IOException {
        TextFormat text = new TextFormat("UTC");
        List<String> rows = new ArrayList<>();
        try (RowReader reader = RowReader.open(format, new ByteArrayInputStream(input), TABLE, "UTC", _ -> {})) {
            for (InputRows next = reader.readNext(); next != null; next = reader.readNext()) {
                for (int row = 0; row < next.rows().rowCount(); row++) {
                    List<String> values = new ArrayList<>(next.isDelete(row) ? List.of("delete") : List.of());
                    for (Column column : TABLE.columns()) {
                        Vector vector = next.rows().getColumn(column.id() - 1);
                        if (!vector.isNull(row)) {
                            values.add(column.name() + "=" + text.format(column.type(), vector, row));
                        }
                    }
                    rows.add(String.join(" ", values));
                }
            }
        }
        return rows;
    }

    static List<String> readRows(InputFormat format, String input) throws IOException {
        return readRows(format, input.getBytes(StandardCharsets.UTF_8));
    }

    static AbstractThrowableAssert<?, ?> assertRefused(InputFormat format, byte[] input, SqlState expectedState) {
        return assertThatThrownBy(() -> readRows(format, input))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        e -> assertThat(e.getState()).as(e.getMessage()).isEqualTo(expectedState));
    }

    static AbstractThrowableAssert<?, ?> assertRefused(InputFormat format, String input, SqlState expectedState) {
        return assertRefused(format, input.getBytes(StandardCharsets.UTF_8), expectedState);
    }
}
