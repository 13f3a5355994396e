package com.sonmar.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.testsupport.PostgresOracle;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class CopyReaderTest {
    private static final List<Map<String, String>> OPTION_SETS = List.of(
            Map.of(),
            Map.of("delimiter", ",", "null", "a"),
            Map.of("format", "csv"),
            Map.of("format", "csv", "header", "true", "null", "a"),
            Map.of("format", "csv", "delimiter", "\t", "escape", "\\"),
            Map.of("format", "csv", "quote", "a"));
    private static final List<String> TOKENS = List.of(
            "a", "é", " ", "\"", "\"", "\"\"", "\\", "\\N", "\\n", "\\t", "\\x41", "\\x", "\\101", "\\\"", ",", "\t",
            "\n", "\r");

    @Test
    void readsRandomInputAsPostgresDoes() throws Exception {
        Random random = new Random(1);
        int acceptedCount = 0;
        try (PostgresOracle oracle = PostgresOracle.start();
                Connection connection = oracle.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMPORARY TABLE copied (name text, id integer)");
            for (int iteration = 0; iteration < 3000; iteration++) {
                Map<String, String> options = OPTION_SETS.get(iteration % OPTION_SETS.size());
                CopyOptions parsed = CopyOptions.parse(options);
                String lineEnding = List.of("\n", "\r\n", "\r").get(random.nextInt(3));
                StringBuilder text = new StringBuilder();
                for (int id = 0; id < 2; id++) {
                    random.ints(random.nextInt(4), 0, TOKENS.size()).forEach(index -> text.append(TOKENS.get(index)));
                    text.append((char) parsed.delimiter())
                            .append(id)
                            .append(id == 1 && random.nextBoolean() ? "" : lineEnding);
                }
                Optional<List<String>> expected = copyIntoPostgres(connection, options, text.toString());
                if (options.containsKey("header")
                        && text.chars().filter(c -> c == '"').count() % 2 == 1) {
                    // PostgreSQL takes the whole input for the header if its quote is unterminated, and loads nothing.
                    expected = Optional.empty();
                }
                assertThat(tryReadRows(parsed, text.toString()))
                        .as("%s %s", options, text.chars().boxed().toList())
                        .isEqualTo(expected);
                acceptedCount += expected.isPresent() ? 1 : 0;
            }
        }
        assertThat(acceptedCount).isGreaterThan(500);
    }

    @Test
    void stopsAtTheEndMarkerAndChecksTheHeader() throws IOException {
        InputFormat format = new InputFormat.Copy(List.of(0, 1), CopyOptions.parse(Map.of("header", "match")));
        assertThat(ReaderFixture.readRows(format, "id\tname\n1\t\\N\n\\.\n")).containsExactly("id=1");
        ReaderFixture.assertRefused(format, "id\tname\n\\.\n1\ta\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContaining("follows");
        ReaderFixture.assertRefused(format, "name\tid\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContaining("mismatch");
        ReaderFixture.assertRefused(format, "id\tname\n1;a\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContainingAll("row 1", "\"name\"", "no delimiter", "line 2");
    }

    @Test
    void csvEndMarkerNeedsALineEnding() throws IOException {
        InputFormat format = new InputFormat.Copy(List.of(1), CopyOptions.parse(Map.of("format", "csv")));
        assertThat(ReaderFixture.readRows(format, "a\n\\.")).containsExactly("name=a", "name=\\.");
        assertThat(ReaderFixture.readRows(format, "a\n\\.\n")).containsExactly("name=a");
    }

    @Test
    void readsBinaryRowsAndRefusesTruncatedOnes() throws IOException {
        InputFormat format = new InputFormat.Copy(List.of(1), CopyOptions.parse(Map.of("format", "binary")));
        String header = CopyOptions.BINARY_SIGNATURE + "\0".repeat(8);
        byte[] input = (header + "\0\1\0\0\0\2ab").getBytes(StandardCharsets.ISO_8859_1);

        assertThat(ReaderFixture.readRows(format, input)).containsExactly("name=ab");
        for (int length = 0; length < input.length; length++) {
            if (length != header.length()) {
                ReaderFixture.assertRefused(format, Arrays.copyOf(input, length), SqlState.BAD_COPY_FILE_FORMAT);
            }
        }
    }

    @Test
    void refusesAHeaderWithTheColumnsInAnotherOrder() {
        InputFormat format = new InputFormat.Copy(List.of(0, 1), CopyOptions.parse(Map.of("header", "true")));

        ReaderFixture.assertRefused(format, "Name\tid\n1\t2\n", SqlState.BAD_COPY_FILE_FORMAT)
                .hasMessageContaining("(Name, id)");
    }

    private static Optional<List<String>> tryReadRows(CopyOptions options, String text) throws IOException {
        try {
            return Optional.of(ReaderFixture.readRows(new InputFormat.Copy(List.of(1, 0), options), text));
        } catch (SonmarException e) {
            return Optional.empty();
        }
    }

    private static Optional<List<String>> copyIntoPostgres(
            Connection connection, Map<String, String> options, String text) throws IOException, SQLException {
        String optionList = options.entrySet().stream()
                .map(option -> ", " + option.getKey() + " '" + option.getValue() + "'")
                .collect(Collectors.joining());
        try {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY copied FROM STDIN (encoding 'UTF8'" + optionList + ")", new StringReader(text));
        } catch (SQLException e) {
            assertThat(e.getSQLState()).startsWith("22");
            return Optional.empty();
        }
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "DELETE FROM copied RETURNING concat_ws(' ', 'id=' || id, 'name=' || name)")) {
            while (result.next()) {
                rows.add(result.getString(1));
            }
            statement.execute("TRUNCATE copied");
        }
        return Optional.of(rows);
    }
}
