package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.binder.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Views that an earlier release stored. */
class StoredViewTest {
    @Test
    void readsUntypedSubstringPositionsOnlyInAStoredView() {
        TestDatabase database = new TestDatabase(new Planner());
        String query = "SELECT substring('abcdef', '2', '3') AS prefix";
        database.putView(new View(
                1000, "prefixes", query, List.of(new Column(1, "prefix", DataType.TEXT, true)), Map.of(), null, null));

        assertThat(database.queryRows("TABLE prefixes")).containsExactly(List.of("bcd"));
        assertThatThrownBy(() -> database.execute("CREATE VIEW other AS " + query))
                .hasMessageContaining("substring");
    }

    @Test
    void starOfASystemTableKeepsItsColumns() {
        TestDatabase database = new TestDatabase(new Planner());
        List<Column> oldColumns = List.of(new Column(1, "privilege", DataType.TEXT, true));
        List<Column> newColumns =
                List.of(oldColumns.getFirst(), new Column(2, "table_dropped", DataType.BOOLEAN, true));
        database.putSystemTable("sonmar.grants", newColumns);
        View oldView = new View(1000, "old_grants", "SELECT * FROM sonmar.grants", oldColumns, Map.of(), null, null);
        database.putView(oldView);
        database.putView(new View(1001, "new_grants", oldView.sql(), newColumns, Map.of(), "UTC", null));

        assertThat(listColumnNames(database, "TABLE old_grants")).containsExactly("privilege");
        assertThat(listColumnNames(database, "TABLE new_grants")).containsExactly("privilege", "table_dropped");
        assertThat(listColumnNames(database, ViewDefinition.formatQuery(oldView, database)))
                .containsExactly("privilege");
    }

    @Test
    void keepsItsColumnsWhenALaterReleaseExtendsASystemTable() {
        TestDatabase database = new TestDatabase(new Planner());
        database.putSystemTable("sonmar.nodes", createColumns("host", "zone"));
        database.execute("CREATE TABLE owners (host text, added text)");
        database.execute("CREATE VIEW hosts AS SELECT * FROM sonmar.nodes");
        database.execute("CREATE VIEW owned AS SELECT zone, added FROM sonmar.nodes JOIN owners USING (host)");

        database.putSystemTable("sonmar.nodes", createColumns("host", "added", "zone"));

        assertColumnNames(database, "hosts", "host", "zone");
        assertColumnNames(database, "owned", "zone", "added");
    }

    @Test
    void viewsWithoutSystemSourcesHaveTheColumnsOfTheirRelease() {
        TestDatabase database = new TestDatabase(new Planner());
        database.putSystemTable("sonmar.kafka_tasks", createColumns("topic", "state", "checked", "added"));
        database.execute("CREATE TABLE owners (topic text, state text)");
        TableDefinition owners = database.findTable("owners").orElseThrow();
        Map<String, Source> sources = Map.of("owners", Source.create(owners.id(), owners.columns()));
        String star = "SELECT * FROM sonmar.kafka_tasks";
        String join = "SELECT state FROM sonmar.kafka_tasks JOIN owners USING (topic)";
        database.putView(new View(1000, "star_3", star, createColumns("topic"), Map.of(), "UTC", null));
        database.putView(
                new View(1001, "star_4", star, createColumns("topic", "state", "checked"), Map.of(), "UTC", null));
        database.putView(new View(1002, "join_3", join, createColumns("state"), sources, "UTC", null));

        assertColumnNames(database, "star_3", "topic");
        assertColumnNames(database, "star_4", "topic", "state", "checked");
        assertColumnNames(database, "join_3", "state");
        assertThat(listColumnNames(database, "SELECT a.topic AS first_topic, b.* FROM star_3 a, star_4 b"))
                .hasSize(4);
    }

    @Test
    void keepsItsTableWhenALaterReleaseAddsACatalogOfThatName() {
        TestDatabase database = new TestDatabase(new Planner());
        database.execute("CREATE TABLE pg_cast AS SELECT 1 AS actor WITH NO DATA");
        database.execute("CREATE VIEW actors AS SELECT actor FROM pg_cast");

        database.putSystemTable("pg_catalog.pg_cast", createColumns("castsource"));

        assertColumnNames(database, "actors", "actor");
    }

    /** The text is valid with the system table of 0.3.0 and of 0.4.0, so only the stored types tell which release stored it. */
    @Test
    void subqueryOfAnEarlierReleaseKeepsItsOuterColumn() {
        TestDatabase database = new TestDatabase(new Planner());
        database.putSystemTable("sonmar.kafka_tasks", createColumns("topic", "checked"));
        String query = "SELECT (SELECT checked FROM sonmar.kafka_tasks LIMIT 1) FROM (SELECT 1 AS checked) flags";
        List<Column> columns = List.of(new Column(1, "checked", DataType.INTEGER, true));
        View view = new View(1000, "flagged", query, columns, Map.of(), "UTC", null);
        database.putView(view);

        assertThat(Views.deriveColumns(view, database)).isEqualTo(columns);
    }

    /** Release 0.4.0 stores the same view for this text, in which the name denotes the system table's column. */
    @Test
    @ExpectedToFail(value = "nothing that is stored tells the releases apart", withExceptions = AssertionError.class)
    void subqueryOfAnEarlierReleaseKeepsAnOuterColumnOfTheSameType() {
        TestDatabase database = new TestDatabase(new Planner());
        database.putSystemTable("sonmar.kafka_tasks", createColumns("topic", "state"));
        String query = "SELECT (SELECT state FROM sonmar.kafka_tasks LIMIT 1) FROM (SELECT text 'on' AS state) flags";
        View view = new View(1000, "states", query, createColumns("state"), Map.of(), "UTC", null);

        assertThat(ViewDefinition.formatQuery(view, database)).contains("(topic, unused_");
    }

    /** Checks the view and the text that a dump has for it. */
    private static void assertColumnNames(TestDatabase database, String viewName, String... expectedNames) {
        View view = database.findView(viewName).orElseThrow();
        assertThat(listColumnNames(database, "TABLE " + viewName)).containsExactly(expectedNames);
        assertThat(listColumnNames(database, ViewDefinition.formatQuery(view, database)))
                .containsExactly(expectedNames);
    }

    private static List<Column> createColumns(String... names) {
        return IntStream.range(0, names.length)
                .mapToObj(index -> new Column(index + 1, names[index], DataType.TEXT, true))
                .toList();
    }

    @Test
    void viewWithAnotherColumnCountKeepsItsTextInAListing() {
        List<Column> columns = List.of(new Column(1, "a", DataType.INTEGER, true));
        View view = new View(1000, "pairs", "SELECT 1, 2", columns, Map.of(), null, null);

        assertThat(ViewDefinition.formatQuery(view, new TestDatabase(new Planner())))
                .isEqualTo(view.sql());
    }

    private static List<String> listColumnNames(TestDatabase database, String query) {
        return Views.defineView("copy", List.of(), query, "UTC", database).columns().stream()
                .map(Column::name)
                .toList();
    }
}
