package com.sonmar.testing.sql;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.api.AfterAll;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import java.sql.SQLException;

/** Compares the TPC-H queries with PostgreSQL. {@code -Dtpc.scale} sets the scale factor. */
class TpchTest {
    private static TpcDatabase database;

    @BeforeAll
    static void loadTables() throws SQLException {
        database = new TpcDatabase();
        database.load(TpcTable.generateTpch(TpcDatabase.SCALE), "lineitem (l_partkey)");
    }

    @AfterAll
    static void stopDatabases() {
        database.close();
    }

    static Stream<String> listQueries() {
        return IntStream.rangeClosed(1, 22).mapToObj(String::valueOf);
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void queryMatchesPostgres(String name) throws SQLException, IOException {
        database.compareScript(name, TpcDatabase.readResource("io/trino/tpch/queries/q" + name + ".sql"));
    }
}
