package com.sonmar.node;

import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/**
 * What a role gets from the process that runs it. The process closes all of it after closing the role.
 *
 * @param self this node's name, role, incarnation, zone and addresses
 * @param dataDirectory exists, and may be empty after a restart
 * @param httpServer already serves {@code /health} and {@code /metrics}
 */
public record NodeContext(
        Member self,
        Path dataDirectory,
        Settings settings,
        RpcServer rpcServer,
        RpcClient rpcClient,
        MetadataClient metadata,
        MeterRegistry meterRegistry,
        NodeHttpServer httpServer) {
    /** Returns the address that a gateway binds for the PostgreSQL protocol. */
    public InetSocketAddress getSqlAddress() {
        return new InetSocketAddress(settings.get(NodeSettings.HOST), settings.get(NodeSettings.SQL_PORT));
    }
}
