package com.sonmar.simulation.environment;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.jute.Record;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.SetDataRequest;

/** One immutable state of ZooKeeper's data. */
record ZnodeTree(NavigableMap<String, Znode> nodes) {
    static final ZnodeTree EMPTY = new ZnodeTree(new TreeMap<>(Map.of("", new Znode(new byte[0], 0, 0))));

    /** @param ownerSessionId 0 for a persistent node */
    record Znode(byte[] data, int version, long ownerSessionId) {
        Stat copyTo(Stat stat) {
            stat.setVersion(version);
            stat.setEphemeralOwner(ownerSessionId);
            return stat;
        }
    }

    Znode getNode(String path) throws KeeperException {
        return getNode(nodes, path, -1);
    }

    List<String> listChildren(String path) {
        return listChildren(nodes, path);
    }

    /** Returns the state after all of {@code operations}, or throws the error of the first that fails. */
    ZnodeTree applyTransaction(List<Op> operations, long sessionId) throws KeeperException {
        NavigableMap<String, Znode> changed = new TreeMap<>(nodes);
        for (Op operation : operations) {
            String path = operation.getPath();
            switch (operation.toRequestRecord()) {
                case CreateRequest create -> {
                    getNode(changed, path.substring(0, path.lastIndexOf('/')), -1);
                    long owner = CreateMode.fromFlag(create.getFlags()).isEphemeral() ? sessionId : 0;
                    if (changed.putIfAbsent(path, new Znode(create.getData(), 0, owner)) != null) {
                        throw new KeeperException.NodeExistsException(path);
                    }
                }
                case SetDataRequest update -> {
                    Znode node = getNode(changed, path, update.getVersion());
                    changed.put(path, new Znode(update.getData(), node.version() + 1, node.ownerSessionId()));
                }
                case DeleteRequest delete -> {
                    getNode(changed, path, delete.getVersion());
                    if (!listChildren(changed, path).isEmpty()) {
                        throw new KeeperException.NotEmptyException(path);
                    }
                    changed.remove(path);
                }
                case CheckVersionRequest check -> getNode(changed, path, check.getVersion());
                case Record other -> throw new UnsupportedOperationException("operation " + other);
            }
        }
        return new ZnodeTree(changed);
    }

    ZnodeTree removeEphemeralNodes(long sessionId) {
        NavigableMap<String, Znode> changed = new TreeMap<>(nodes);
        changed.values().removeIf(node -> node.ownerSessionId() == sessionId);
        return new ZnodeTree(changed);
    }

    private static Znode getNode(Map<String, Znode> nodes, String path, int expectedVersion) throws KeeperException {
        Znode node = nodes.get(path);
        if (node == null) {
            throw new KeeperException.NoNodeException(path);
        }
        if (expectedVersion != -1 && expectedVersion != node.version()) {
            throw new KeeperException.BadVersionException(path);
        }
        return node;
    }

    private static List<String> listChildren(NavigableMap<String, Znode> nodes, String path) {
        // '0' is the character after '/'.
        return nodes.subMap(path + "/", path + "0").keySet().stream()
                .map(descendant -> descendant.substring(path.length() + 1))
                .filter(name -> !name.contains("/"))
                .toList();
    }
}
