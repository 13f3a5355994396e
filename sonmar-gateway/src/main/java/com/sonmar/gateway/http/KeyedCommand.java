package com.sonmar.gateway.http;

import com.google.common.hash.Hashing;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.SessionServices;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one send of DDL or CALL at most once. Some take effect outside the log, so the log records the start before the statement runs,
 * and its tag afterwards.
 */
final class KeyedCommand {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyedCommand.class);

    private final SessionServices services;
    private final String clientKey;
    private final String logKey;

    /** The statements that free a full log disk must be able to start. */
    private final boolean isSuperuser;

    KeyedCommand(SessionServices services, User user, String clientKey, String sql) {
        this.services = services;
        this.clientKey = clientKey;
        logKey = Hashing.sha256()
                .newHasher()
                .putLong(user.id())
                .putInt(clientKey.length())
                .putUnencodedChars(clientKey)
                .putUnencodedChars(sql)
                .hash()
                .toString();
        isSuperuser = services.getPermissions(user).isSuperuser();
    }

    /** Returns the tag of an earlier request, or nothing if this one may run. Throws SQLSTATE 40003 if an earlier one has no tag. */
    Optional<String> recordStart() {
        if (services.writeService().commitOutcome("start:" + logKey, new byte[0], isSuperuser)) {
            return Optional.empty();
        }
        byte[] tag = services.writeService()
                .findOutcome("tag:" + logKey)
                .orElseThrow(() -> SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                        "an earlier request with Idempotency-Key \"%s\" has started this statement, and may have applied it; this one has changed nothing",
                        clientKey));
        return Optional.of(new String(tag, StandardCharsets.UTF_8));
    }

    void recordTag(String tag) {
        try {
            var _ = services.writeService().commitOutcome("tag:" + logKey, tag.getBytes(StandardCharsets.UTF_8), false);
        } catch (SonmarException e) {
            LOGGER.warn("A repetition of a request for {} will fail with SQLSTATE 40003: {}", tag, e.getMessage());
        }
    }
}
