package com.sonmar.cli;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.settings.Settings;
import com.sonmar.kafka.ProgressRegister;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.tiering.ClusterRestore;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description =
                "Rebuild a cluster that has lost all its metadata from the object store and the disks of the running log nodes.")
final class RestoreCommand implements Runnable {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "A tiering node's configuration file.")
    Path configFile = Path.of("");

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            description = "Needed if the bucket has backups of several clusters.")
    @Nullable
    String clusterId;

    @Option(
            names = "--log-id",
            paramLabel = "ID",
            description =
                    "The log whose backup to restore. Needed without log disks if several logs of the cluster have run independently.")
    @Nullable
    String logId;

    @Option(
            names = "--allow-data-loss",
            description =
                    "Continue although acknowledged writes or idempotency keys may be lost, as they may without log disks.")
    boolean allowsDataLoss;

    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        Settings settings = NodeCommand.readSettings(configFile);
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("restore", settings, transport);
                ObjectStore store = new ObjectStore(settings)) {
            ClusterRestore restore = new ClusterRestore(store, metadata, transport, clusterId, logId);
            if (!allowsDataLoss) {
                restore.checkDisksComplete();
            }
            restore.restoreCluster(
                    ProgressRegister::isIdle, command.commandLine().getOut()::println);
        }
    }
}
