package com.sonmar.logserver.replication;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.LogSpace;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector: sends a heartbeat to every other log node each tick, and keeps their replies. Replication needs the
 * connections that either node opens, so a peer is live only if it answers this node and gets this node's answers.
 */
public final class PeerMonitor {
    /** Undelivered heartbeats in a row, as when the port is closed, that mark a node down before the timeout. */
    private static final int MAX_UNDELIVERED_COUNT = 3;

    private static final int ISOLATION_TIMEOUT_FACTOR = 5;

    /** A peer is delayed if its median round trip exceeds this, and {@link #DELAY_FACTOR} times that of the fastest peer. */
    private static final Duration MIN_DELAY = Duration.ofMillis(20);

    private static final int DELAY_FACTOR = 4;

    private static final int MAX_DELAY_BACKOFF_SHIFT = 4;

    private final class Peer {
        /** It spans two failure timeouts, so that one pause below the timeout does not change its median. */
        final RoundTripWindow roundTrips = new RoundTripWindow(Math.toIntExact(2 * options.getFailureTicks() + 1));

        long delayEndTick;
        int delayBackoffShift;

        PeerProtocol.@Nullable NodeStatus status;
        long statusRequestTick;
        long lastReplyTick;

        /** The last reply that did not list this node as unreachable. */
        long lastMutualReplyTick;

        int undeliveredCount;

        /** A node may be late only while it leads, so each delay that soon follows another is reported for twice as long. */
        void recordDelay() {
            long rebalanceTicks = options.getRebalanceTicks();
            if (delayEndTick > 0 && tick >= delayEndTick) {
                delayBackoffShift = tick - delayEndTick < rebalanceTicks << MAX_DELAY_BACKOFF_SHIFT
                        ? Math.min(delayBackoffShift + 1, MAX_DELAY_BACKOFF_SHIFT)
                        : 0;
            }
            delayEndTick = tick + (rebalanceTicks << delayBackoffShift);
        }
    }

    private record LiveNode(PeerProtocol.NodeStatus status, long sinceTick) {}

    private final Replica self;
    private final EventLoop loop;
    private final RpcClient rpc;
    private final ReplicationOptions options;
    private final int shardCount;
    private final Map<NodeAddress, Peer> peers = new LinkedHashMap<>();
    private final DiskBudget diskBudget = new DiskBudget();
    private Map<String, LiveNode> liveNodes = new TreeMap<>();
    private List<Placement.Node> view = List.of();
    private List<List<Replica>> placement = List.of();
    private long viewTick;
    private long lastLivePeerTick;
    private long tick;

    public PeerMonitor(Replica self, EventLoop loop, RpcClient rpc, ReplicationOptions options, int shardCount) {
        this.self = self;
        this.loop = loop;
        this.rpc = rpc;
        this.options = options;
        this.shardCount = shardCount;
    }

    /** Updates the live nodes, which include this one, and sends heartbeats to {@code addresses}. */
    public void runTick(PeerProtocol.NodeStatus ownStatus, Set<NodeAddress> addresses) {
        tick++;
        peers.keySet().retainAll(addresses);
        updateDelays();
        updateLiveNodes(ownStatus);
        diskBudget.addReport(ownStatus, liveNodes.size(), diskBudget.getCompletedBytes());
        for (NodeAddress address : addresses) {
            if (!address.equals(self.address())) {
                sendHeartbeat(address, peers.computeIfAbsent(address, _ -> new Peer()));
            }
        }
    }

    private void sendHeartbeat(NodeAddress address, Peer peer) {
        long requestTick = tick;
        long startNanos = loop.getNanos();
        peer.roundTrips.recordRequest(tick);
        long completedBytes = diskBudget.getCompletedBytes();
        Duration timeout = options.failureTimeout().multipliedBy(3);
        loop.handleResult(
                rpc.call(address, PeerProtocol.HEARTBEAT, new PeerProtocol.Heartbeat(), timeout),
                status -> {
                    peer.roundTrips.recordReply(requestTick, loop.getNanos() - startNanos);
                    if (requestTick > peer.statusRequestTick) {
                        peer.status = status;
                        peer.statusRequestTick = requestTick;
                        peer.lastReplyTick = tick;
                        if (!status.unreachableAddresses().contains(self.address())) {
                            peer.lastMutualReplyTick = tick;
                        }
                        peer.undeliveredCount = 0;
                        diskBudget.addReport(status, liveNodes.size(), completedBytes);
                    }
                },
                failure -> {
                    if (requestTick > peer.statusRequestTick
                            && failure instanceof RpcException rpcFailure
                            && rpcFailure.getDelivery() == RpcException.Delivery.NOT_DELIVERED) {
                        peer.undeliveredCount++;
                    }
                });
    }

    /** A pause or an overload of this node delays the replies of all peers, so they are compared with each other. */
    private void updateDelays() {
        Map<Peer, Long> medianNanosByPeer = new LinkedHashMap<>();
        for (Peer peer : peers.values()) {
            if (isReachable(peer)) {
                medianNanosByPeer.put(peer, peer.roundTrips.computeMedianNanos());
            } else {
                peer.roundTrips.clearSamples();
            }
        }
        long lowestNanos = medianNanosByPeer.values().stream().reduce(Long.MAX_VALUE, Math::min);
        medianNanosByPeer.forEach((peer, medianNanos) -> {
            if (medianNanos > MIN_DELAY.toNanos() && medianNanos / DELAY_FACTOR > lowestNanos) {
                peer.recordDelay();
            }
        });
    }

    /** Returns the peers whose replies have been delayed within the rebalance delay, or its backoff. */
    public List<NodeAddress> listDelayedAddresses() {
        return peers.entrySet().stream()
                .filter(peer -> tick < peer.getValue().delayEndTick)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void updateLiveNodes(PeerProtocol.NodeStatus ownStatus) {
        Map<String, LiveNode> previousNodes = liveNodes;
        liveNodes = new TreeMap<>();
        for (Peer peer : peers.values()) {
            if (isReachable(peer) && tick - peer.lastMutualReplyTick <= options.getFailureTicks()) {
                addLiveNode(requireNonNull(peer.status), previousNodes);
                lastLivePeerTick = tick;
            }
        }
        addLiveNode(ownStatus, previousNodes);
        List<Placement.Node> currentView = getLiveStatuses().stream()
                .map(status -> new Placement.Node(status.replica(), status.isWritable(), status.isDraining()))
                .toList();
        if (!currentView.equals(view)) {
            view = currentView;
            viewTick = tick;
            placement = Placement.assignShards(view, shardCount);
        }
    }

    private boolean isReachable(Peer peer) {
        return peer.status != null
                && tick - peer.lastReplyTick <= options.getFailureTicks()
                && peer.undeliveredCount < MAX_UNDELIVERED_COUNT;
    }

    public List<NodeAddress> listUnreachableAddresses() {
        return peers.entrySet().stream()
                .filter(peer -> !isReachable(peer.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether no other node has been live for several failure timeouts. */
    public boolean isIsolated() {
        return tick - lastLivePeerTick > ISOLATION_TIMEOUT_FACTOR * options.getFailureTicks();
    }

    private void addLiveNode(PeerProtocol.NodeStatus status, Map<String, LiveNode> previousNodes) {
        LiveNode previous = previousNodes.get(status.replica().name());
        long sinceTick =
                previous != null && previous.status().replica().equals(status.replica()) ? previous.sinceTick() : tick;
        liveNodes.put(status.replica().name(), new LiveNode(status, sinceTick));
    }

    public List<PeerProtocol.NodeStatus> getLiveStatuses() {
        return liveNodes.values().stream().map(LiveNode::status).toList();
    }

    /** Returns how full the disks of the live nodes are. A commit needs two of {@code commitReplicas}. */
    public LogSpace estimateSpace(List<Replica> commitReplicas) {
        List<PeerProtocol.NodeStatus> statuses = commitReplicas.stream()
                .flatMap(replica -> findStatus(replica).stream())
                .toList();
        long exhaustedCount =
                statuses.stream().filter(status -> !status.hasRoomForDdl()).count();
        if (exhaustedCount > 0 && statuses.size() - exhaustedCount < 2) {
            return LogSpace.EXHAUSTED;
        }
        return getLiveStatuses().stream().anyMatch(PeerProtocol.NodeStatus::isLowOnSpace)
                ? LogSpace.LOW
                : LogSpace.SUFFICIENT;
    }

    DiskBudget getDiskBudget() {
        return diskBudget;
    }

    public List<Replica> getLiveReplicas() {
        return view.stream().map(Placement.Node::replica).toList();
    }

    List<Replica> listLivePeers() {
        return getLiveReplicas().stream()
                .filter(replica -> !replica.equals(self))
                .toList();
    }

    /** Returns the last status of exactly this incarnation, if it is live. */
    Optional<PeerProtocol.NodeStatus> findStatus(Replica replica) {
        return findLiveNode(replica).map(LiveNode::status);
    }

    private Optional<LiveNode> findLiveNode(Replica replica) {
        return Optional.ofNullable(liveNodes.get(replica.name()))
                .filter(node -> node.status().replica().equals(replica));
    }

    boolean isLive(Replica replica) {
        return findLiveNode(replica).isPresent();
    }

    /** Returns false only for a live node that reports a full or failing disk. */
    boolean mayBeWritable(Replica replica) {
        return findStatus(replica).map(PeerProtocol.NodeStatus::isWritable).orElse(true);
    }

    /** Returns false only for a live node whose idempotency keys fill their part of its disk. */
    public boolean mayHaveRoomForKeys(Replica replica) {
        return findStatus(replica).map(PeerProtocol.NodeStatus::hasRoomForKeys).orElse(true);
    }

    /** Returns whether a live node reports a disk that does not keep up with its appends. */
    boolean hasSlowDisk(Replica replica) {
        return findStatus(replica).filter(PeerProtocol.NodeStatus::isSlow).isPresent();
    }

    /** Returns whether a majority of the live nodes report that {@code replica} answers late. */
    boolean isDelayed(Replica replica) {
        long reportCount = liveNodes.values().stream()
                .filter(node -> node.status().delayedAddresses().contains(replica.address()))
                .count();
        return 2 * reportCount > liveNodes.size();
    }

    boolean isSlow(Replica replica) {
        return hasSlowDisk(replica) || isDelayed(replica);
    }

    /**
     * Returns whether a node has been live for the whole rebalance delay, and reaches all live nodes. As a leader, one with a
     * broken link would remove a follower that the next leader adds again.
     */
    boolean isSteady(Replica replica) {
        return findLiveNode(replica)
                .filter(node -> tick - node.sinceTick() >= options.getRebalanceTicks())
                .filter(node -> view.stream()
                        .allMatch(other -> node.status()
                                .liveIncarnations()
                                .contains(other.replica().incarnation())))
                .isPresent();
    }

    /** Returns whether neither this node nor some other live node hears from {@code replica}. */
    boolean isDownForTwoNodes(Replica replica) {
        return !isLive(replica)
                && getLiveStatuses().stream()
                        .anyMatch(status -> !status.replica().equals(self)
                                && !status.liveIncarnations().contains(replica.incarnation()));
    }

    /** Returns whether a live node has fsynced all entries before the open epoch of {@code record}. */
    boolean hasSealedEntries(Replica replica, ShardRecord record) {
        return findStatus(replica)
                .filter(status -> status.shards().get(record.shard()).completeEpoch()
                        == record.epoch().number())
                .isPresent();
    }

    /** Returns whether a shard's replicas are in as many zones as the live nodes allow. */
    boolean isSpreadOverZones(ShardRecord record) {
        return Placement.countZones(record.epoch().replicas())
                >= Placement.countZones(getPreferredReplicas(record.shard()));
    }

    boolean isViewStable() {
        return tick - viewTick >= options.getRebalanceTicks();
    }

    /** Returns a shard's replicas, the leader first, in the balanced placement over the live nodes. */
    List<Replica> getPreferredReplicas(int shard) {
        return placement.get(shard);
    }
}
