package com.sonmar.archive.maintenance;

import com.google.common.collect.Comparators;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs procedures on the node that holds a table's tiering task, and follows the task when it moves. Methods block;
 * interrupting the thread ends the wait but not the procedure.
 */
public final class MaintenanceClient {
    private static final Duration PROCEDURE_TIMEOUT = Duration.ofHours(1);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(1);
    /** A longer attempt has run the procedure until its node failed, which does not use up the failover timeout. */
    private static final Duration MAX_COUNTED_ATTEMPT_TIME = Duration.ofSeconds(20);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
    private static final long HOLDER_CHECK_SECONDS = 2;

    private final RpcClient rpcClient;
    private final MetadataClient metadata;

    public MaintenanceClient(RpcClient rpcClient, MetadataClient metadata) {
        this.rpcClient = rpcClient;
        this.metadata = metadata;
    }

    /**
     * Returns when the latest catalog's snapshot covers {@code positions}, or throws SQLSTATE 55000 if tiering is paused.
     * The caller then adds a content version and completes its barrier, so that every gateway uses the snapshot.
     */
    public void tier(long tableId, List<Long> positions) {
        runProcedure(new MaintenanceRequest.Tier(tableId, positions));
    }

    /** Returns when the table's small files are merged and its deleted rows purged. */
    public void compact(long tableId) {
        runProcedure(new MaintenanceRequest.Compact(tableId));
    }

    /** Returns when the horizon has advanced, the log is trimmed and the table's unreferenced objects are deleted. */
    public void expire(long tableId) {
        runProcedure(new MaintenanceRequest.Expire(tableId));
    }

    /** Returns when the object store alone can restore all that was acknowledged before this call. */
    public void backUpCluster() {
        Supplier<List<Member>> listNodes = () -> metadata.getMembership().getMembers(Role.TIERING);
        repeatUntilRun(
                () -> listNodes.get().stream()
                        .anyMatch(node -> awaitReply(
                                rpcClient.call(
                                        node.rpcAddress(), MaintenanceRequest.BACKUP_METHOD, true, PROCEDURE_TIMEOUT),
                                () -> listNodes.get().contains(node))),
                () -> "the backup");
    }

    /** Sends {@code request} once to the table's task, if that is running, and does not wait for the reply. */
    public void sendHint(MaintenanceRequest request) {
        metadata.getTaskLeases()
                .findHolder(TaskNames.getTieringTask(request.tableId()))
                .ifPresent(holder ->
                        rpcClient.call(holder.rpcAddress(), MaintenanceRequest.METHOD, request, FAILOVER_TIMEOUT));
    }

    private void runProcedure(MaintenanceRequest request) {
        Supplier<Optional<Member>> findHolder =
                () -> metadata.getTaskLeases().findHolder(TaskNames.getTieringTask(request.tableId()));
        repeatUntilRun(
                () -> findHolder.get().stream()
                        .anyMatch(holder -> awaitReply(
                                rpcClient.call(
                                        holder.rpcAddress(), MaintenanceRequest.METHOD, request, PROCEDURE_TIMEOUT),
                                () -> findHolder.get().equals(Optional.of(holder)))),
                () -> {
                    TableEntry table = metadata.getCatalogStore().readLatest().getTable(request.tableId());
                    return "the task of table \"" + table.definition().name() + "\"";
                });
    }

    /** @param describeTask is called after each failed attempt, and throws if the task no longer exists */
    private static void repeatUntilRun(BooleanSupplier attempt, Supplier<String> describeTask) {
        Duration waitedTime = Duration.ZERO;
        for (long startNanos = System.nanoTime(); !attempt.getAsBoolean(); startNanos = System.nanoTime()) {
            waitedTime = waitedTime.plus(
                    Comparators.min(Duration.ofNanos(System.nanoTime() - startNanos), MAX_COUNTED_ATTEMPT_TIME));
            String task = describeTask.get();
            if (waitedTime.compareTo(FAILOVER_TIMEOUT) > 0) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "no tiering node ran %s within %d seconds", task, FAILOVER_TIMEOUT.toSeconds());
            }
            Duration delay = Collections.min(List.of(MIN_RETRY_DELAY.plus(waitedTime.dividedBy(4)), MAX_RETRY_DELAY));
            Futures.sleep(delay);
            waitedTime = waitedTime.plus(delay);
        }
    }

    /** Returns whether the node ran the procedure. A paused node sends no reply, so {@code isResponsible} is polled too. */
    private static boolean awaitReply(CompletableFuture<Boolean> reply, BooleanSupplier isResponsible) {
        while (true) {
            try {
                return reply.get(HOLDER_CHECK_SECONDS, TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                if (!isResponsible.getAsBoolean()) {
                    return false;
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            } catch (ExecutionException e) {
                SonmarException failure = SonmarException.from(e);
                if (failure instanceof RpcException) {
                    return false;
                }
                throw failure;
            }
        }
    }
}
