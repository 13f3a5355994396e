package com.sonmar.metadata.zookeeper;

import com.google.common.net.HostAndPort;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.rpc.NodeAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;

/**
 * The metadata servers, by RPC address. ZooKeeper's client, quorum and election ports follow the RPC port, and its
 * server ID is the index plus 1. A single server has no redundancy, and is for tests.
 */
public record Ensemble(List<NodeAddress> servers) {
    /** The consecutive ports of a server, from its RPC port on. */
    public static final int PORTS_PER_SERVER = 4;

    static Ensemble fromSettings(Settings settings) {
        List<NodeAddress> servers = settings.get(MetadataSettings.SERVERS);
        if ((servers.size() != 1 && servers.size() != 3) || Set.copyOf(servers).size() != servers.size()) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "setting %s is %s; expected three different addresses", MetadataSettings.SERVERS.key(), servers);
        }
        return new Ensemble(servers);
    }

    String getConnectString() {
        return servers.stream()
                .map(server ->
                        HostAndPort.fromParts(server.host(), server.port() + 1).toString())
                .collect(Collectors.joining(","));
    }

    Ensemble withoutServer(int index) {
        List<NodeAddress> others = new ArrayList<>(servers);
        others.remove(index);
        return new Ensemble(others);
    }

    InetSocketAddress getClientAddress(int index) {
        return getSocketAddress(index, 1);
    }

    Map<Long, QuorumServer> getQuorumServers() {
        Map<Long, QuorumServer> quorum = new HashMap<>();
        for (int index = 0; index < servers.size(); index++) {
            long id = index + 1L;
            quorum.put(id, new QuorumServer(id, getSocketAddress(index, 2), getSocketAddress(index, 3)));
        }
        return quorum;
    }

    private InetSocketAddress getSocketAddress(int index, int portOffset) {
        NodeAddress server = servers.get(index);
        return new InetSocketAddress(server.host(), server.port() + portOffset);
    }
}
