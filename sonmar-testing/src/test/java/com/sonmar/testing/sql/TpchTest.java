package com.sonmar.testing.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
