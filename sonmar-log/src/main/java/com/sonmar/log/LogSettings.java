package com.sonmar.log;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the log client. */
public final class LogSettings {
    public static final Setting<Duration> REQUEST_TIMEOUT = Setting.ofDuration(
            "log.request-timeout", "20s", "How long a log client retries a write, a cut round or a read.");
    public static final Setting<Long> MAX_PENDING_BYTES = Setting.ofByteSize(
            "log.max-pending-bytes", "256MiB", "The unacknowledged bytes above which a log client refuses appends.");
    public static final List<Setting<?>> ALL = List.of(REQUEST_TIMEOUT, MAX_PENDING_BYTES);

    private LogSettings() {}
}
