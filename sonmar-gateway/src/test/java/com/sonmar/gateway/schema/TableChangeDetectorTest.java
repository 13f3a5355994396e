package com.sonmar.gateway.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.JoinSideCache.TableVersion;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The check of a block's TRUNCATE whose cut has expired. */
class TableChangeDetectorTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1, "target", List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(), 1, List.of(), null);

    private record FixedCut(TableDefinition table, long logVersion) implements PinnedCut {
        @Override
        public Cut getCut() {
            return new Cut(2, List.of(0L), 0);
        }

        @Override
        public Catalog getCatalog() {
            return new Catalog(2, 2, List.of(new TableEntry(table, List.of(0L), null, false)));
        }

        @Override
        public Optional<TableVersion> findTableVersion(long tableId) {
            return Optional.of(new TableVersion(2, logVersion));
        }

        @Override
        public void close() {}
    }

    @Test
    void acceptsAnUnchangedTable() {
        assertThat(isUnchanged(new FixedCut(TABLE, 0))).isTrue();
    }

    @Test
    void refusesAWrittenOrTruncatedTable() {
        for (FixedCut fresh : List.of(new FixedCut(TABLE, 1), new FixedCut(TABLE.withTruncateVersion(2), 0))) {
            assertThat(isUnchanged(fresh)).isFalse();
        }
    }

    private static boolean isUnchanged(FixedCut fresh) {
        try (ObjectStore objectStore =
                new ObjectStore(new Settings(Map.of(ArchiveSettings.ENDPOINTS.key(), "http://127.0.0.1:1")))) {
            return new TableChangeDetector(
                            createExpiredService(CutResolver.class),
                            createExpiredService(LogClient.class),
                            new Archive(objectStore))
                    .isUnchanged(
                            TableRead.findTable(new FixedCut(TABLE, 0), TABLE.id())
                                    .orElseThrow(),
                            TableRead.findTable(fresh, TABLE.id()).orElseThrow());
        }
    }

    private static <T> T createExpiredService(Class<T> type) {
        return Reflection.newProxy(type, (_, _, _) -> {
            throw SqlState.SNAPSHOT_TOO_OLD.toException("the cut has expired");
        });
    }
}
