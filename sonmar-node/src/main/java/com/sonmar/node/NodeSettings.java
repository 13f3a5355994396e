package com.sonmar.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.settings.Setting;
import com.sonmar.metadata.Role;
import java.util.List;

/** Settings that identify one node. */
public final class NodeSettings {
    private static final int MAX_PORT = 65_535;

    public static final Setting<String> NAME = new Setting<>(
            "node.name", "node", "Name of the node: unique in the cluster, and the same after a restart.", text -> {
                checkArgument(text.matches("[A-Za-z0-9][\\w.-]*"), "expected letters, digits, '.', '_' and '-'");
                return text;
            });
    public static final Setting<Role> ROLE = new Setting<>(
            "node.role",
            "worker",
            "metadata, log, worker, scanner, gateway, tiering or object-store.",
            Role::parseLabel);
    public static final Setting<String> ZONE =
            Setting.ofText("node.zone", "default", "Failure domain. A shard's replicas are in different zones.");
    public static final Setting<Integer> SERVING_GROUP = Setting.ofInteger(
            "node.serving-group",
            0,
            0,
            Integer.MAX_VALUE,
            "Workers whose numbers are equal modulo cache.replica-count form one serving group; 0 takes a hash of the node's name. Number the workers from 1, so that the groups divide the shards alike and can share their load.");
    public static final Setting<String> HOST =
            Setting.ofText("node.host", "127.0.0.1", "Address that the node listens on and that other nodes use.");
    public static final Setting<Integer> RPC_PORT =
            Setting.ofInteger("node.rpc-port", 0, 0, MAX_PORT, "Port for requests from other nodes; 0 picks one.");
    public static final Setting<Integer> HTTP_PORT =
            Setting.ofInteger("node.http-port", 0, 0, MAX_PORT, "HTTP port; 0 picks one.");
    public static final Setting<Integer> SQL_PORT =
            Setting.ofInteger("node.sql-port", 5433, 0, MAX_PORT, "A gateway's port for the PostgreSQL protocol.");
    public static final Setting<String> DATA_DIRECTORY =
            Setting.ofText("node.data-directory", "data", "Directory for the node's data; created if it is missing.");

    public static final List<Setting<?>> ALL =
            List.of(NAME, ROLE, ZONE, SERVING_GROUP, HOST, RPC_PORT, HTTP_PORT, SQL_PORT, DATA_DIRECTORY);

    private NodeSettings() {}
}
