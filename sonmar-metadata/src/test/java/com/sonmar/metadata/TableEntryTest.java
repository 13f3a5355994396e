package com.sonmar.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableEntryTest {
    @Test
    void deletedKeysOfAnEarlierReleaseGetTheirColumnVersions() {
        List<Column> columns =
                List.of(new Column(1, "id", DataType.TEXT, false), new Column(2, "v", DataType.BIGINT, false));
        TableDefinition versioned = new TableDefinition(1, "orders", columns, List.of(0), 4, List.of(0), null);
        TableDefinition stored = new TableDefinition(
                DeletedKeys.toTableId(1),
                "_sonmar_deleted_keys_1",
                List.of(new Column(1, "key_1", DataType.TEXT, false), new Column(2, "version", DataType.BIGINT, false)),
                List.of(0),
                4,
                List.of(0),
                null);

        assertThat(new TableEntry(stored, List.of(), null, false).definition())
                .isEqualTo(DeletedKeys.defineTable(versioned));
        assertThat(new TableEntry(versioned, List.of(), null, false).definition())
                .isEqualTo(versioned);
    }
}
