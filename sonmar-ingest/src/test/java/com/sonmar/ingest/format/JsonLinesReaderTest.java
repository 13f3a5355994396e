package com.sonmar.ingest.format;

import static com.sonmar.ingest.format.ReaderFixture.assertRefused;
import static com.sonmar.ingest.format.ReaderFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesReaderTest {
    private static final InputFormat JSON = new InputFormat.JsonLines();

    @Test
    void readsValuesExactly() throws IOException {
        String text = """
                \uFEFF{"id": 7.0, "amount": 9007199254740993.01, "at": "2024-05-01T10:00:00.000001+02:00"}\r

                {"amount": "0.1", "NAME": "é\\n", "id": null, "details": {"b": [1.10, null], "a": "x"}}
                {"_op": "delete", "id": 1, "details": 5}""";
        assertThat(readRows(JSON, text))
                .containsExactly(
                        "id=7 amount=9007199254740993.01 at=2024-05-01 08:00:00.000001+00",
                        "name=é\n amount=0.10 details={\"a\": \"x\", \"b\": [1.10, null]}",
                        "delete id=1 details=5");
    }

    @Test
    void readsTheSpellingsOfPandasAndPolars() throws IOException {
        TableDefinition table = ReaderFixture.TABLE.withColumns(List.of(
                new Column(1, "ids", DataType.ofArray(DataType.INTEGER), true),
                new Column(2, "delay", DataType.INTERVAL, true)));
        byte[] text = "{\"ids\": [1.0, 20.00, 3], \"delay\": \"-PT3600S\"}".getBytes(StandardCharsets.UTF_8);

        try (RowReader reader = RowReader.open(JSON, new ByteArrayInputStream(text), table, "UTC", _ -> {})) {
            assertThat(Objects.requireNonNull(reader.readNext()).rows().columns())
                    .map(column -> column.getObject(0))
                    .containsExactly(List.of(1L, 20L, 3L), new Interval(0, 0, -3_600_000_000L));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"at": "2024-03-04 10:00:00 GMT+01:00"}     | write only the offset
            {"at": "2024-03-04 10:00:00.5 pm utc-1"}    | write only the offset
            {"at": "Mar 4 10:00:00 2024 GMT+01:00"}     | write only the offset
            {"at": "2024-03-04 10:00:00, GMT+01:00"}    | write only the offset
            {"at": "20240304T100000 GMT+01:00"}         | write only the offset
            {"at": "2024-Mar-04 GMT-01:00"}             | write only the offset
            {"times": ["2024-03-04 10:00 UTC+00:30"]}   | write only the offset
            {"at": "Mon Mar 04 10:00:00 IST 2024"}      | row 1, column "at", value "Mon Mar 04 10:00:00 IST 2024": the time zone IST is ambiguous
            {"times": ["2024-03-04 10:00 cst"]}         | CST is ambiguous
            {"local": "2024-03-04T10:00:00+02:00"}      | would lose its offset
            {"local": "2024-03-04 10:00 Europe/Berlin"} | would lose its offset
            {"clock": "10:00-00:30"}                    | would lose its offset
            {"delay": "-1h30m0s"}                       | the leading sign
            {"delay": "-1 02:03:04"}                    | the leading sign
            {"tags": ["a", "\\ud83d"]}                  | unpaired Unicode surrogate
            """)
    void refusesAValueThatWouldBeMisread(String text, String expectedMessage) {
        TableDefinition table = ReaderFixture.TABLE.withColumns(List.of(
                new Column(1, "at", DataType.TIMESTAMPTZ, true),
                new Column(2, "times", DataType.ofArray(DataType.TIMESTAMPTZ), true),
                new Column(4, "local", DataType.TIMESTAMP, true),
                new Column(5, "clock", DataType.TIME, true),
                new Column(6, "delay", DataType.INTERVAL, true),
                new Column(3, "tags", DataType.ofArray(DataType.TEXT), true)));
        InputStream input = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
        assertThatThrownBy(
                        () -> RowReader.open(JSON, input, table, "UTC", _ -> {}).readNext())
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-03-04 10:00:00 GMT+00:00",
                "2024-03-04 09:00:00 Etc/GMT+1",
                "2024-Mar-04 11:00 am +01",
                "Mon Mar 04 05:00:00 EST 2024",
                "2024-03-04 13:00 Europe/Istanbul"
            })
    void readsAZoneWithOneMeaning(String time) throws IOException {
        assertThat(readRows(JSON, "{\"at\": \"" + time + "\"}")).containsExactly("at=2024-03-04 10:00:00+00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Z", "+00:00", " UTC", "+01:00", " Europe/Paris"})
    void readsATimestampInUtcOrInTheZoneOfItsRequest(String zone) throws IOException {
        TableDefinition table =
                ReaderFixture.TABLE.withColumns(List.of(new Column(1, "local", DataType.TIMESTAMP, true)));
        InputStream input = new ByteArrayInputStream(
                ("{\"local\": \"2024-03-04T10:00:00" + zone + "\"}").getBytes(StandardCharsets.UTF_8));
        try (RowReader reader = RowReader.open(JSON, input, table, "Europe/Berlin", _ -> {})) {
            assertThat(reader.readNext().rows().getColumn(0).getObject(0)).isEqualTo(1_709_546_400_000_000L);
        }
    }

    @Test
    void readsAnArrayOfRowsAndQuotedIntegers() throws IOException {
        assertThat(readRows(JSON, "[\n  {\"id\": \"1\"},\n  {\"id\": 2, \"details\": [[]]}\n]\n[]\n{\"id\": \"-3\"}"))
                .containsExactly("id=1", "id=2 details=[[]]", "id=-3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[{\"id\": 1}", "{\"id\": +1}", "{\"id\": nan}", "{\"id\": 1} // note", "[{\"id\": 1}}"})
    void namesNoParserOptionInASyntaxError(String text) {
        assertRefused(JSON, text, SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("invalid JSON")
                .hasMessageNotContainingAny("Feature", "NaN");
    }

    @Test
    void boundsJsonbValuesThatExpand() throws IOException {
        byte[] input = "{\"details\": [1e-16000]}\n".repeat(1000).getBytes(StandardCharsets.UTF_8);
        try (RowReader reader =
                RowReader.open(JSON, new ByteArrayInputStream(input), ReaderFixture.TABLE, "UTC", _ -> {})) {
            assertThat(reader.readNext().rows().rowCount()).isBetween(100, 300);
        }
        assertRefused(JSON, "{\"details\": [" + "1e-16000,".repeat(2000) + "1]}", SqlState.PROGRAM_LIMIT_EXCEEDED)
                .hasMessageContaining("exponents");
    }

    @Test
    void namesTheRowColumnAndValueOfEachRefusal() {
        assertRefused(JSON, "{}\n{\"id\": 3000000000}", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
                .hasMessageContainingAll("row 2", "\"id\"", "3000000000");
        assertRefused(JSON, "{\"id\": 1.5}", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("1.5");
        assertRefused(JSON, "{\"name\": 1}", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("JSON number");
        assertRefused(JSON, "{\"id\": [1]}", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("JSON array");
        assertRefused(JSON, "{\"other\": 1}", SqlState.UNDEFINED_COLUMN).hasMessageContaining("other");
        assertRefused(JSON, "{\"id\": null, \"id\": 1}", SqlState.DUPLICATE_COLUMN);
        assertRefused(JSON, "{\"_op\": \"remove\"}", SqlState.INVALID_PARAMETER_VALUE)
                .hasMessageContaining("remove");
        assertRefused(JSON, "{\"name\": \"\\ud800\"}", SqlState.CHARACTER_NOT_IN_REPERTOIRE);
        assertRefused(JSON, "[{}, [{\"id\": 1}]]", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContainingAll("row 2", "a JSON object for each row");
        assertRefused(JSON, "{\"id\": \"1.5\"}", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("1.5");
        for (String column : List.of("id", "name", "details")) {
            assertRefused(JSON, "{\"" + column + "\": NaN}", SqlState.INVALID_TEXT_REPRESENTATION)
                    .hasMessageContainingAll("row 1", column, "NaN", "write null");
        }
        assertRefused(JSON, "{\"details\": [-Infinity]}", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("write null");
        assertRefused(JSON, "{\"id\": 1}\n{\"id\": 2", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("row 2");
        assertRefused(JSON, "{\"details\": " + "[".repeat(100_000), SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
}
