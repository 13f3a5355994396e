package com.sonmar.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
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
                1000, "prefixes", query, List.of(new Column(1, "prefix", DataType.TEXT, true)), Map.of(), null));

        assertThat(database.queryRows("TABLE prefixes")).containsExactly(List.of("bcd"));
        assertThatThrownBy(() -> database.execute("CREATE VIEW other AS " + query))
                .hasMessageContaining("substring");
    }
}
