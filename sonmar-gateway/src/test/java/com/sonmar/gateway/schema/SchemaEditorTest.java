package com.sonmar.gateway.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchemaEditorTest {
    private final CatalogDraft draft = new CatalogDraft(Catalog.EMPTY, new SystemTables());

    @Test
    void replacesAViewWhoseTypeAnEarlierReleaseDerived() {
        String sql = "SELECT extract(epoch FROM now()) AS seconds";
        List<Column> storedColumns = List.of(new Column(1, "seconds", DataType.ofNumeric(18, 6), true));
        draft.applyEdit(CatalogEdit.forObject(new View(1, "clock", sql, storedColumns, Map.of(), null, null)));

        assertThatThrownBy(() -> replaceView("SELECT 1 AS seconds")).hasMessageContaining("change the type");
        replaceView(sql);

        assertThat(draft.getCatalog().findView("clock").orElseThrow().columns())
                .extracting(Column::type)
                .containsExactly(DataType.ofNumeric(19, 6));
    }

    private void replaceView(String sql) {
        new SchemaEditor(draft, List::of, _ -> {})
                .applyCommand(new SchemaCommand.CreateView("clock", true, List.of(), sql, null));
    }
}
