package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.TaskLeases;
import com.sun.management.ThreadMXBean;
import java.io.File;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

/** A server's transactions, files and memory stay bounded, whatever its clients write. */
class StorageBoundsTest extends SingleServerTest {
    @Test
    void leasesShareOneEphemeralNodeAndLeaveNoNodeOnceTheyAreFoundEnded() throws Exception {
        ZooKeeperMetadataClient holder = ensemble.connect("holder");
        List<String> taskNames = List.of("first", "second", "third");
        taskNames.forEach(name -> holder.getTaskLeases().tryAcquire(name).orElseThrow());
        assertThat(holder.getSession().getZooKeeper().getEphemerals()).hasSize(1);
        holder.close();

        ZooKeeperMetadataClient observer = ensemble.connect("observer");
        TaskLeases leases = observer.getTaskLeases();
        assertThat(leases.readLeaseIds()).isEmpty();
        assertThat(taskNames).allMatch(name -> leases.findHolder(name).isEmpty());
        ZooKeeper zooKeeper = observer.getSession().getZooKeeper();
        assertThat(zooKeeper.getChildren(Znodes.TASKS, false)).isEmpty();
        assertThat(zooKeeper.getChildren(Znodes.TASK_LEASES, false)).isEmpty();
    }

    /** A stored session may have two ephemeral nodes for each lease, and the transaction that ends it lists them all. */
    @Test
    void serverRestartsAfterEndingASessionWithMegabytesOfEphemeralPaths() throws Exception {
        ZooKeeperMetadataClient client = ensemble.connect("client");
        createTable(client, "events");
        for (int index = 0; index < 30; index++) {
            String path = Znodes.getPath(Znodes.TASK_LEASES, index + "x".repeat(100_000));
            client.getSession().getZooKeeper().multi(List.of(Znodes.createEphemeral(path, Znodes.NO_DATA)));
        }
        client.close();
        ensemble.stopServer(0);

        assertThat(new PeerDisk(ensemble.getDataDirectory(0)).recoverStatus().state())
                .isEqualTo(PeerStatus.State.WAITING);
        ensemble.startAllServers();
        assertThat(ensemble.connect("reader").getCatalogStore().readLatest().findTable("events"))
                .isPresent();
    }

    @Test
    void transactionLogsAreRemovedAsWritesContinue() throws Exception {
        int writeCount = 500;
        RegisterStore registers = ensemble.connect("writer").getRegisterStore();
        registers.createRegister("large", new byte[0]);
        for (int version = 0; version < writeCount; version++) {
            assertThat(registers.compareAndSet("large", version, new byte[256 << 10]))
                    .isTrue();
        }

        await().untilAsserted(() ->
                assertThat(streamLogs().mapToLong(File::length).sum()).isLessThan(100L << 20));
        ensemble.stopServer(0);
        ensemble.startAllServers();
        assertThat(registers.readRegister("large", byte[].class).orElseThrow().version())
                .isEqualTo(writeCount);
    }

    @Test
    void verifyingALogDoesNotCopyItToTheHeap() throws Exception {
        long logBytes = 128 << 20;
        createTable(ensemble.connect("client"), "events");
        ensemble.stopServer(0);
        try (RandomAccessFile log = new RandomAccessFile(streamLogs().findAny().orElseThrow(), "rw")) {
            log.setLength(logBytes);
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        PeerStatus status = new PeerDisk(ensemble.getDataDirectory(0)).recoverStatus();

        assertThat(status.state()).isEqualTo(PeerStatus.State.WAITING);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(logBytes / 4);
    }

    private Stream<File> streamLogs() {
        File directory = ensemble.getDataDirectory(0).resolve("version-2").toFile();
        return Stream.of(directory.listFiles((_, name) -> name.startsWith("log.")));
    }
}
