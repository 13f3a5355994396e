package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedDatabaseTest {
    private Duration localTime = Duration.ZERO;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return localTime.toNanos();
        }
    };

    @Test
    void pauseAfterASnapshotIsNoDivergence(@TempDir File directory) throws IOException, InterruptedException {
        EmbeddedPeer.setSystemProperties();
        List<String> mismatches = new ArrayList<>();
        VerifiedDatabase database =
                new VerifiedDatabase(new FileTxnSnapLog(directory, directory), ticker, mismatches::add);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        database.serializeSnapshot(BinaryOutputArchive.getArchive(snapshot));
        database.deserializeSnapshot(BinaryInputArchive.getArchive(new ByteArrayInputStream(snapshot.toByteArray())));

        localTime = Duration.ofMinutes(1);
        applyWithOtherDigest(database, 1, Duration.ZERO);
        applyWithOtherDigest(database, 2, Duration.ofSeconds(1));
        assertThat(mismatches).isEmpty();

        applyWithOtherDigest(database, 3, localTime);
        assertThat(mismatches).hasSize(1);
        database.close();
    }

    private static void applyWithOtherDigest(VerifiedDatabase database, long zxid, Duration leaderTime) {
        database.processTxn(
                new TxnHeader(1, 1, zxid, leaderTime.toMillis(), ZooDefs.OpCode.setData),
                new SetDataTxn("/", Znodes.NO_DATA, 1),
                new TxnDigest(2, -1));
    }
}
