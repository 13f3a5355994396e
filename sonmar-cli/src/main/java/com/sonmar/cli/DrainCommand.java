package com.sonmar.cli;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.node.DrainClient;
import com.sonmar.node.NodeSettings;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "drain", description = "Move a running node's data and work to other nodes, so that it can be removed.")
final class DrainCommand implements Runnable {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    Path configFile = Path.of("");

    @Mixin
    DrainOptions options = new DrainOptions();

    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        Settings settings = NodeCommand.readSettings(configFile);
        String name = settings.get(NodeSettings.NAME);
        try (NettyTransport transport = new NettyTransport(settings)) {
            DrainClient.drainNode(transport, name, findRpcAddress(settings, transport), options.timeout);
        }
        command.commandLine().getOut().println(name + " is drained. Stop its process and delete its data directory.");
    }

    /** A node that picked its own port is found in the membership, which it leaves when the drain starts. */
    private static NodeAddress findRpcAddress(Settings settings, NettyTransport transport) {
        int port = settings.get(NodeSettings.RPC_PORT);
        if (port != 0) {
            return new NodeAddress(settings.get(NodeSettings.HOST), port);
        }
        String name = settings.get(NodeSettings.NAME);
        try (ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("drain", settings, transport)) {
            return metadata.getMembership().getMembers(settings.get(NodeSettings.ROLE)).stream()
                    .filter(member -> member.name().equals(name))
                    .map(Member::rpcAddress)
                    .findFirst()
                    .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException(
                            "node %s is not registered: it is stopped, or its drain has begun. To wait for that drain, set %s in the file to the port in the node's log",
                            name, NodeSettings.RPC_PORT.key()));
        }
    }
}
