package com.sonmar.rpc;

import com.sonmar.common.settings.Setting;
import java.util.List;

/** Settings of the transport between nodes. */
public final class RpcSettings {
    public static final Setting<Integer> IO_THREADS = Setting.ofInteger(
            "rpc.io-threads", 0, 0, 256, "Network threads per process; 0 means one per four cores, from 1 to 8.");
    public static final Setting<Long> MAX_IN_FLIGHT_BYTES = Setting.ofByteSize(
            "rpc.max-in-flight-bytes",
            "128MiB",
            "Per connection: unsent bytes at which a client refuses calls, and unanswered bytes at which a server"
                    + " stops reading.");

    public static final List<Setting<?>> ALL = List.of(IO_THREADS, MAX_IN_FLIGHT_BYTES);

    private RpcSettings() {}
}
