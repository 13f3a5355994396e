package com.sonmar.ingest.format;

import static com.sonmar.ingest.format.ReaderFixture.assertRefused;
import static com.sonmar.ingest.format.ReaderFixture.readRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
    private static final InputFormat CSV = new InputFormat.Csv();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id, name, amount\n1.0, \"a,b\", 2.50\n2.0, 5\" nail, \n",
                "id,name,amount\n1,\"a,b\",2.50\n2,5\" nail,\n",
                "\uFEFFAmount, NAME ,Id\r\n2.5,\"a,b\",1\r\n\r\n,\"5\"\" nail\",2",
                "Sales report, May\n\nid;name;amount\n1;a,b;2.5\n;;\n2;5\" nail;\n  \n",
                "sep=;\r\"id\";\"name\";\"amount\"\r\"1\";\"a,b\";\"2.5\"\r\"2\";\"5\"\" nail\";\"\"\r",
                "id\tname\tamount\t\n1\ta,b\t2.5\t\r\n2\t5\" nail\t\t\n"
            })
    void readsFilesAsSpreadsheetsSaveThem(String text) throws IOException {
        assertThat(readRows(CSV, text)).containsExactly("id=1 name=a,b amount=2.50", "id=2 name=5\" nail");
    }

    @Test
    void skipsAnEmptyRowOfAWriterThatQuotesEveryField() throws IOException {
        assertThat(readRows(CSV, "id,name\n\"\",\"\"\n,\"\"\n\"1\",\"\"\n")).containsExactly("name=", "id=1 name=");
    }

    @Test
    void readsRecordsThatCrossBufferBoundaries() throws IOException {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("name,id\r\n");
        List<String> expected = new ArrayList<>();
        for (int id = 0; id < 200_000; id++) {
            String name = random.ints(id == 500 ? 300_000 : random.nextInt(6), 0, 5)
                    .mapToObj(index -> "a\",\né".substring(index, index + 1))
                    .collect(Collectors.joining());
            text.append('"')
                    .append(name.replace("\"", "\"\""))
                    .append("\",")
                    .append(id)
                    .append("\r\n");
            expected.add("id=" + id + " name=" + name);
        }
        assertThat(readRows(CSV, text.toString())).isEqualTo(expected);
    }

    @Test
    void namesTheCauseOfEachRefusal() {
        assertRefused(CSV, "1,a\n2,b\n", SqlState.BAD_COPY_FILE_FORMAT).hasMessageContaining("no header row");
        assertRefused(CSV, "id,nmae\n1,a\n", SqlState.UNDEFINED_COLUMN).hasMessageContaining("nmae");
        assertRefused(CSV, "id,ID\n1,2\n", SqlState.DUPLICATE_COLUMN);
        assertRefused(CSV, "id,name\n1,a\n\nx,b\n", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContainingAll("row 2", "line 4", "\"id\"", "\"x\"");
        assertRefused(CSV, "id,name\n1,a,b\n", SqlState.BAD_COPY_FILE_FORMAT).hasMessageContaining("3 fields");
        assertRefused(CSV, "id,\n1,a\n", SqlState.BAD_COPY_FILE_FORMAT).hasMessageContaining("no name in the header");
        assertRefused(CSV, "id,name\n1,\"a\n2,b\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContainingAll("unterminated", "line 2");
        assertRefused(CSV, "id,name\n1,\"a\"b\n", SqlState.BAD_COPY_FILE_FORMAT).hasMessageContaining("closing quote");
        assertRefused(CSV, "id;amount\n1;2,50\n", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("decimal comma");
        assertRefused(CSV, "id;amount\n1;1.234\n", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("thousands");
        assertRefused(CSV, "at\n03/04/2024 10:00\n", SqlState.INVALID_DATETIME_FORMAT)
                .hasMessageContaining("day and month");
        assertRefused(CSV, "id\n1\n".getBytes(StandardCharsets.UTF_16), SqlState.CHARACTER_NOT_IN_REPERTOIRE)
                .hasMessageContaining("UTF-16");
        assertRefused(CSV, "name\ncafé\n".getBytes(StandardCharsets.ISO_8859_1), SqlState.CHARACTER_NOT_IN_REPERTOIRE);
        assertRefused(CSV, "name\n" + "x".repeat(InputRows.MAX_ROW_BYTES + 1), SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"+1.234", "1.234 ", " -1.234\t"})
    void refusesGroupedThousandsWithASignOrPadding(String amount) {
        assertRefused(CSV, "amount;id\n" + amount + ";1\n", SqlState.INVALID_TEXT_REPRESENTATION)
                .hasMessageContaining("thousands");
    }

    @Test
    void refusesAHeaderBelowATitleThatNamesAColumn() throws IOException {
        assertRefused(CSV, "Name\nMay 2024\nname;amount\nweb;5\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContainingAll("title", "name;amount");
        assertThat(readRows(CSV, "name\n\"name;amount\"\nname;web\n"))
                .containsExactly("name=name;amount", "name=name;web");
    }

    /** Each value takes 54 kB. */
    @Test
    void boundsAndReservesABatchOfNumbersThatExceedTheirText() throws IOException {
        TableDefinition table = new TableDefinition(
                1, "numbers", List.of(new Column(1, "n", DataType.NUMERIC, true)), List.of(), 1, List.of(), null);
        byte[] input = ("n\n" + "1e131071\n".repeat(200)).getBytes(StandardCharsets.UTF_8);
        AtomicLong reservedBytes = new AtomicLong();
        try (RowReader reader = RowReader.open(
                new InputFormat.Csv(), new ByteArrayInputStream(input), table, "UTC", reservedBytes::addAndGet)) {
            assertThat(requireNonNull(reader.readNext()).rows().rowCount()).isLessThan(100);
            assertThat(reservedBytes).hasValueGreaterThan(1 << 20);
        }
    }

    /** A quoted comma separates no elements. */
    @Test
    void reservesTheElementsOfAnArrayBeforeItIsParsed() {
        DataType type = DataType.ofArray(DataType.INTEGER);
        String row = "\"{" + "1,".repeat(300_000) + "x}\"";
        AtomicLong reservedBytes = new AtomicLong();

        assertThatThrownBy(() -> readFirstBatch(List.of(type), row, reservedBytes))
                .hasMessageContaining("invalid input syntax");
        assertThat(reservedBytes).hasValueGreaterThan(64L * 300_000);
        assertThatThrownBy(() -> readFirstBatch(List.of(type, type), row.replace('x', '1') + "," + row, reservedBytes))
                .hasMessageContaining("600002 elements");
        assertThatNoException()
                .isThrownBy(() -> readFirstBatch(
                        List.of(DataType.ofArray(DataType.TEXT)),
                        "\"{\"\"\\\"\"" + ",".repeat(600_000) + "\"\"}\"",
                        reservedBytes));
    }

    @Test
    void reservesTheDictionariesOfShortStrings() throws IOException {
        String rows = IntStream.range(0, 100)
                .mapToObj(row -> String.join(",", Collections.nCopies(100, "" + row)))
                .collect(Collectors.joining("\n"));
        AtomicLong reservedBytes = new AtomicLong();

        readFirstBatch(Collections.nCopies(100, DataType.TEXT), rows, reservedBytes);

        assertThat(reservedBytes).hasValueGreaterThan(56L * 100 * 100);
        reservedBytes.set(0);
        readFirstBatch(Collections.nCopies(100, DataType.TEXT), rows.replaceAll("\\d+", "1"), reservedBytes);
        assertThat(reservedBytes).as("for equal values").hasValueLessThan(20L * 100 * 100);
    }

    private static void readFirstBatch(List<DataType> types, String rows, AtomicLong reservedBytes) throws IOException {
        List<Column> columns = IntStream.range(0, types.size())
                .mapToObj(index -> new Column(index + 1, "c" + index, types.get(index), true))
                .toList();
        TableDefinition table = new TableDefinition(1, "samples", columns, List.of(), 1, List.of(), null);
        byte[] input = (columns.stream().map(Column::name).collect(Collectors.joining(",")) + "\n" + rows)
                .getBytes(StandardCharsets.UTF_8);
        try (RowReader reader = RowReader.open(
                new InputFormat.Csv(), new ByteArrayInputStream(input), table, "UTC", reservedBytes::addAndGet)) {
            assertThat(reader.readNext()).isNotNull();
        }
    }
}
