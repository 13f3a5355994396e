package com.sonmar.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.sonmar.common.settings.Setting;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;

/** Settings of the metadata servers and their clients. */
public final class MetadataSettings {
    public static final Setting<List<NodeAddress>> SERVERS = new Setting<>(
            "metadata.servers",
            "",
            "Comma-separated HOST:RPC_PORT of the three metadata nodes, in the same order on every node. Each also"
                    + " listens on the three ports after its RPC port.",
            MetadataSettings::parseAddresses);
    public static final Setting<Duration> SESSION_TIMEOUT = Setting.ofDuration(
            "metadata.session-timeout",
            "8s",
            "Time without a heartbeat after which a node loses its membership, pin and leases; from 1s to 2m.");
    public static final Setting<Duration> REQUEST_TIMEOUT =
            Setting.ofDuration("metadata.request-timeout", "20s", "How long a metadata operation waits for a quorum.");
    public static final Setting<Integer> SHARD_COUNT = Setting.ofInteger(
            "log.shards",
            16,
            1,
            256,
            "Number of log shards. It is fixed when the cluster is first started. Up to 16 shards divide evenly among the workers of a serving group whose size divides their number.");
    public static final Setting<Duration> CUT_RETENTION =
            Setting.ofDuration("cut.retention", "1h", "How long a cut stays readable, at least, after it was taken.");

    public static final List<Setting<?>> ALL =
            List.of(SERVERS, SESSION_TIMEOUT, REQUEST_TIMEOUT, SHARD_COUNT, CUT_RETENTION);

    private MetadataSettings() {}

    private static List<NodeAddress> parseAddresses(String text) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(text)
                .map(item -> {
                    HostAndPort address = HostAndPort.fromString(item);
                    checkArgument(address.hasPort(), "expected HOST:PORT in place of %s", item);
                    return new NodeAddress(address.getHost(), address.getPort());
                })
                .toList();
    }
}
