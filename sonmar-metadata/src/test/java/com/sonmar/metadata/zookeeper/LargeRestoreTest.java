package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.VersionedBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeRestoreTest extends SingleServerTest {
    private static final int RECORD_BYTES = 100_000;

    @Test
    void shardRecordsMayExceedOneTransactionAndReplaceThoseOfAFailedRestore() {
        ZooKeeperMetadataClient restore = ensemble.connect("restore");
        ClusterInfo empty = restore.getClusterInfo();
        CatalogBackup backup = new CatalogBackup(
                        new ClusterInfo("cluster", empty.shardCount(), "log", empty.startPositions()), List.of())
                .withEdit(5, CatalogEdit.NONE);
        List<byte[]> invalidRecords = new ArrayList<>(Collections.nCopies(empty.shardCount() + 1, new byte[1]));
        invalidRecords.set(empty.shardCount(), new byte[1 << 20]);
        assertThatThrownBy(() -> restore.restoreCatalog(backup, List.of(), invalidRecords))
                .hasMessageContaining("exceeds the limit");

        restore.restoreCatalog(backup, List.of(), Collections.nCopies(empty.shardCount() + 1, new byte[RECORD_BYTES]));

        EpochStore epochs = ensemble.connect("log").getEpochStore();
        for (int shard = 0; shard <= empty.shardCount(); shard++) {
            VersionedBytes record = epochs.read(shard).join();
            assertThat(record.data()).hasSize(RECORD_BYTES);
            assertThat(record.version()).isEqualTo(1);
        }
    }
}
