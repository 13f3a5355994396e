package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.binder.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
