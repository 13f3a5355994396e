package com.sonmar.testing.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the TPC-DS queries with PostgreSQL. {@code -Dtpc.scale} sets the scale factor. */
class TpcdsTest {
    private static TpcDatabase database;

    @BeforeAll
    static void loadTables() throws SQLException {
        database = new TpcDatabase();
        database.load(TpcTable.generateTpcds(TpcDatabase.SCALE));
    }

    @AfterAll
    static void stopDatabases() {
        database.close();
    }

    static Stream<String> listQueries() {
        return IntStream.rangeClosed(1, 99)
                .boxed()
                .flatMap(number -> Set.of(14, 23, 24, 39).contains(number)
                        ? Stream.of(number + "a", number + "b")
                        : Stream.of(number.toString()));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void queryMatchesPostgres(String name) throws SQLException, IOException {
        database.compareScript(name, translateQuery(TpcDatabase.readResource("tpcds/q" + name + ".sql")));
    }

    /** Translates from Spark's dialect to PostgreSQL's. */
    private static String translateQuery(String sql) {
        String translated = sql.replace('`', '"')
                .replaceAll("(?i)interval (\\d+) days?", "interval '$1 days'")
                .replace("c_last_review_date", "c_last_review_date_sk");
        // An expression in ORDER BY cannot read an output label.
        Matcher label = Pattern.compile("(grouping.*) AS lochierarchy").matcher(translated);
        return label.find() ? translated.replace("lochierarchy = 0", label.group(1) + " = 0") : translated;
    }
}
