package com.sonmar.cli;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.tiering.AncestorReclaim;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "reclaim",
        description =
                "Let a restored cluster delete the objects from before its restore. The earlier state cannot be restored afterwards.")
final class ReclaimCommand implements Runnable {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "A tiering node's configuration file.")
    Path configFile = Path.of("");

    @Option(
            names = "--lost-log-id",
            paramLabel = "ID",
            description = "An earlier log whose cluster is permanently lost. Required if the restore lacked its disks.")
    Set<String> lostLogIds = new HashSet<>();

    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        Settings settings = NodeCommand.readSettings(configFile);
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("reclaim", settings, transport);
                ObjectStore store = new ObjectStore(settings)) {
            new AncestorReclaim(store, metadata, settings)
                    .reclaimObjects(lostLogIds, command.commandLine().getOut()::println);
        }
    }
}
