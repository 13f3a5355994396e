package com.sonmar.gateway.session;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the temporary schemas that this gateway's sessions have released, and those of gateway processes that have ended. */
public final class TemporarySchemaCleaner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TemporarySchemaCleaner.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    /** A gateway that is only cut off from the metadata nodes keeps its sessions, so it gets this long to return. */
    private static final Duration ABSENCE_TIMEOUT = Duration.ofMinutes(10);

    /** It takes turns with every session that creates a table, so one schema at a time would fall behind them. */
    private static final int MAX_SCHEMAS_PER_COMMIT = 64;

    private final SessionServices services;
    private final Membership membership;
    private final Thread thread;

    public TemporarySchemaCleaner(SessionServices services, Membership membership) {
        this.services = services;
        this.membership = membership;
        thread = Thread.ofVirtual().name("temporary-schema-cleaner").unstarted(this::dropSchemasUntilInterrupted);
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /**
     * Returns those of {@code names} that have had none of {@code livePrefixes} for {@link #ABSENCE_TIMEOUT}.
     *
     * @param absenceStartNanos when each name was first seen without one; it is updated
     */
    static List<String> findOrphans(
            List<String> names, List<String> livePrefixes, Map<String, Long> absenceStartNanos, long nowNanos) {
        List<String> absentNames = names.stream()
                .filter(name -> livePrefixes.stream().noneMatch(name::startsWith))
                .toList();
        absenceStartNanos.keySet().retainAll(absentNames);
        return absentNames.stream()
                .filter(name ->
                        nowNanos - absenceStartNanos.computeIfAbsent(name, _ -> nowNanos) >= ABSENCE_TIMEOUT.toNanos())
                .toList();
    }

    static List<String> createDropStatements(Iterable<String> names) {
        return Streams.stream(Iterables.partition(names, MAX_SCHEMAS_PER_COMMIT))
                .map(batch -> "DROP SCHEMA IF EXISTS " + String.join(", ", batch) + " CASCADE")
                .toList();
    }

    private void dropSchemasUntilInterrupted() {
        Set<String> pendingNames = new HashSet<>();
        Map<String, Long> absenceStartNanos = new HashMap<>();
        try {
            while (true) {
                services.temporarySchemas().takeReleasedNames(pendingNames, CHECK_INTERVAL);
                try {
                    List<String> names = services.catalogStore().getCached().getSchemas().stream()
                            .filter(Schema::isTemporary)
                            .map(Schema::name)
                            .toList();
                    pendingNames.retainAll(names);
                    // An orphan is not pending, since its gateway may return before the next attempt.
                    List<String> orphans = findOrphans(names, listLivePrefixes(), absenceStartNanos, System.nanoTime());
                    createDropStatements(Iterables.concat(pendingNames, orphans))
                            .forEach(sql -> GatewaySession.executeAsAdmin(services, sql));
                    pendingNames.clear();
                } catch (RuntimeException e) {
                    LOGGER.warn("Cannot drop a temporary schema: {}", e.toString());
                }
            }
        } catch (InterruptedException e) {
            LOGGER.debug("The gateway is stopping", e);
        }
    }

    private List<String> listLivePrefixes() {
        return Stream.concat(
                        Stream.of(services.temporarySchemas().getNamePrefix()),
                        membership.getMembers(Role.GATEWAY).stream()
                                .map(gateway -> TemporarySchemas.toNamePrefix(gateway.incarnation())))
                .toList();
    }
}
