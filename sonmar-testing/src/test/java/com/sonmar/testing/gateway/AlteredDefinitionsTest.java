package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.settings.Settings;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The definitions that a gateway publishes follow ALTER TABLE at once. */
class AlteredDefinitionsTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> VIEW_QUERIES = List.of(
            "SELECT * FROM a",
            "TABLE public.a",
            "SELECT a.*, b.y FROM a, b WHERE public.a.id = b.id",
            "SELECT x, y FROM a JOIN b ON a.id = b.id",
            "SELECT * FROM a FULL JOIN b USING (id)",
            "SELECT * FROM a NATURAL JOIN b",
            "SELECT j.* FROM (a JOIN b USING (id)) j",
            "SELECT id, x, max(a._offset) FROM a JOIN b USING (id) GROUP BY id",
            "SELECT q FROM ONLY a t (p, ignored, q)",
            "SELECT x::text FROM (SELECT x FROM a TABLESAMPLE SYSTEM (100)) s",
            "SELECT (SELECT max(y + x) FROM b WHERE b.id > a.id) FROM a",
            "WITH c AS (SELECT * FROM a), b AS (SELECT 1 AS x) SELECT c.x, b.x AS z, a.id FROM c, b, a",
            "SELECT x FROM a UNION ALL SELECT y FROM b ORDER BY x LIMIT 3",
            "SELECT -x AS x FROM a ORDER BY x LIMIT 1",
            "SELECT row_to_json(b)::text FROM b",
            "SELECT count(*) FROM (SELECT * FROM a, b) s",
            "SELECT * FROM v3",
            "VALUES ((SELECT max(x) FROM a), 'a.x')");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTables() throws SQLException {
        cluster.execute(
                "DROP TABLE IF EXISTS a, b, c, \"C d\" CASCADE",
                "CREATE TABLE a (id integer PRIMARY KEY, day date, x integer) WITH (time_column = 'day')",
                "CREATE TABLE b (id integer, y integer)",
                "INSERT INTO a VALUES (1, '2020-01-01', 10), (2, '2020-01-01', 20)",
                "INSERT INTO b VALUES (2, 200), (3, 300)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM a /* a */ WHERE x > 1 | b RENAME TO c     | SELECT * FROM a /* a */ WHERE x > 1
            SELECT a.x, 'a' AS a FROM public.A  | a RENAME TO "C d" | SELECT "C d".x, 'a' AS a FROM public."C d"
            SELECT x FROM a t WHERE t.x > 1     | a RENAME x TO z   | SELECT z AS x FROM a t WHERE t.z > 1
            SELECT * FROM b                     | b ADD z integer   | SELECT b.id, b.y FROM b
            SELECT sum(x) total FROM a          | v RENAME total TO s | SELECT sum(x) AS s FROM a
            SELECT y FROM a JOIN b USING (id)   | b RENAME id TO k  | SELECT y FROM a JOIN public.b AS b (id, y) USING (id)
            """)
    void viewDefinitionHasCurrentNames(String query, String alteration, String expected) throws SQLException {
        cluster.execute("CREATE VIEW v AS " + query, "ALTER TABLE " + alteration);

        assertThat(cluster.queryRows("""
                SELECT pg_get_viewdef('v'), definition, view_definition
                FROM pg_views, information_schema.views WHERE viewname = 'v' AND table_name = 'v'""")).containsExactly(Collections.nCopies(3, expected + ";"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a RENAME TO c",
                "a RENAME TO c; b RENAME TO a; c RENAME TO b",
                "a RENAME x TO y",
                "a RENAME x TO z; a RENAME id TO x; a RENAME z TO id",
                "b ADD x integer; a ADD y integer",
                "b RENAME y TO \"select\"; b ADD y text; b RENAME TO \"C d\"",
                "v0 RENAME x TO z; v1 RENAME x TO z; v3 RENAME x TO z; v12 RENAME x TO z; v13 RENAME x TO z; v17 RENAME column1 TO z"
            })
    void viewDefinitionGivesTheColumnsAndRowsOfItsView(String alterations) throws SQLException {
        for (int index = 0; index < VIEW_QUERIES.size(); index++) {
            cluster.execute("CREATE VIEW v" + index + " AS " + VIEW_QUERIES.get(index));
        }
        for (String alteration : Splitter.on(';').split(alterations)) {
            cluster.execute("ALTER TABLE " + alteration);
        }

        for (int index = 0; index < VIEW_QUERIES.size(); index++) {
            String definition = cluster.queryRows("SELECT rtrim(pg_get_viewdef('v" + index + "'), ';')")
                    .getFirst()
                    .getFirst();
            assertThat(cluster.queryRows("SELECT row_to_json(r) FROM (" + definition + ") r"))
                    .as(definition)
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(
                            cluster.queryRows("SELECT row_to_json(r) FROM v" + index + " r"));
        }
    }

    @Test
    void columnAliasesOfAViewKeepTheirColumnsAfterADrop() throws SQLException {
        cluster.execute(
                "CREATE TABLE c (p integer, q integer, r integer)",
                "INSERT INTO c VALUES (1, 2, 3)",
                "CREATE VIEW v AS SELECT n FROM c t (m, n)",
                "ALTER TABLE c DROP p");

        assertThat(cluster.queryRows("SELECT n, pg_get_viewdef('v') FROM v"))
                .containsExactly(List.of("2", "SELECT n FROM public.c AS t (n, r);"));
    }

    @Test
    void icebergCatalogServesCurrentColumnsBeforeTheNextCommit() throws Exception {
        cluster.execute("CALL sonmar.tier('a')", "CALL sonmar.pause_tiering('a')");
        JsonNode before = loadIcebergTable("a");
        cluster.execute(
                "ALTER TABLE a RENAME day TO sold_on",
                "ALTER TABLE a DROP x",
                "ALTER TABLE a ADD note text",
                "ALTER TABLE a RENAME TO c");

        JsonNode after = loadIcebergTable("c");

        TableMetadata metadata =
                TableMetadataParser.fromJson(after.get("metadata").toString());
        assertThat(metadata.schema().columns())
                .map(Types.NestedField::name)
                .startsWith("id", "sold_on", "note", "_bucket");
        assertThat(metadata.properties()).containsEntry("sonmar.table-name", "c");
        assertThat(metadata.currentSnapshot().schemaId()).isEqualTo(metadata.currentSchemaId());
        assertThat(metadata.currentSnapshot().summary()).containsEntry("total-records", "2");
        assertThat(after.get("metadata-location")).isNotEqualTo(before.get("metadata-location"));
        assertThat(loadIcebergTable("c")).isEqualTo(after);
        String endpoint = cluster.queryRows("SHOW sonmar.object_store_endpoints")
                .getFirst()
                .getFirst();
        try (ObjectStore store = new ObjectStore(new Settings(Map.of("object-store.endpoints", endpoint)))) {
            assertThat(MAPPER.readTree(store.read(after.get("metadata-location").asText()))
                            .get("schemas"))
                    .isEqualTo(after.at("/metadata/schemas"));
        }
    }

    private static JsonNode loadIcebergTable(String name) throws Exception {
        return MAPPER.readTree(
                cluster.sendGet(TestCluster.FIRST_GATEWAY, "/iceberg/v1/namespaces/public/tables/" + name)
                        .body());
    }
}
