package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionCounterTest {
    @Test
    void versionsStayDenseWhenTheDataVersionWrapsAround(@TempDir File directory) throws Exception {
        EmbeddedPeer.setSystemProperties();
        EmbeddedPeer.markForInitialization(directory.toPath());
        ZooKeeperServer server = new ZooKeeperServer(directory, directory, 2000);
        ServerCnxnFactory port =
                ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        port.startup(server);
        try (ZooKeeper zooKeeper = new ZooKeeper("127.0.0.1:" + port.getLocalPort(), 30_000, _ -> {})) {
            zooKeeper.multi(List.of(
                    Znodes.createPersistent(Znodes.ROOT, Znodes.NO_DATA),
                    Znodes.createPersistent(Znodes.CATALOG, Znodes.NO_DATA)));
            for (int dataVersion : new int[] {Integer.MAX_VALUE - 2, -4}) {
                server.getZKDatabase().getNode(Znodes.CATALOG).stat.setVersion(dataVersion);
                long firstVersion = VersionCounter.readLatestVersion(zooKeeper, null);
                for (long version = firstVersion; version < firstVersion + 6; version++) {
                    List<Op> increment =
                            VersionCounter.readAtVersion(zooKeeper, version).incrementVersion();
                    zooKeeper.multi(increment);

                    assertThatThrownBy(() -> zooKeeper.multi(increment))
                            .isInstanceOf(KeeperException.BadVersionException.class);
                    assertThat(VersionCounter.readLatestVersion(zooKeeper, null))
                            .isEqualTo(version + 1);
                }
            }
            assertThat(VersionCounter.readLatestVersion(zooKeeper, null)).isEqualTo((1L << 32) + 2);
        } finally {
            port.shutdown();
        }
    }
}
