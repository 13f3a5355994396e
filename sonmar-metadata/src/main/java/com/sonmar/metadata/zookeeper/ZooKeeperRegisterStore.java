package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/** One node per register, whose data version is the register's version. */
record ZooKeeperRegisterStore(ZooKeeperSession session) implements RegisterStore {
    @Override
    public void createRegister(String name, Object value) {
        createNode(Znodes.REGISTERS, Znodes.NO_DATA);
        createNode(getPath(name), Znodes.encode(value));
    }

    @Override
    public <T> Optional<Versioned<T>> readRegister(String name, Class<T> type) {
        return session.run("read register " + name, zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            Stat stat = zooKeeper.exists(getPath(name), false);
            if (stat == null) {
                return Optional.empty();
            }
            T value = Znodes.decode(zooKeeper.getData(getPath(name), false, stat), type);
            return Optional.of(new Versioned<>(stat.getVersion(), value));
        });
    }

    @Override
    public boolean compareAndSet(String name, int expectedVersion, Object value) {
        return session.runOnce("write register " + name, zooKeeper -> {
            try {
                zooKeeper.setData(getPath(name), Znodes.encode(value), expectedVersion);
                return true;
            } catch (KeeperException.BadVersionException | KeeperException.NoNodeException e) {
                return false;
            }
        });
    }

    @Override
    public void deleteRegister(String name) {
        session.runUpdate("delete register " + name, zooKeeper -> {
            if (zooKeeper.exists(getPath(name), false) != null) {
                zooKeeper.delete(getPath(name), Znodes.ANY_VERSION);
            }
        });
    }

    @Override
    public List<RegisterCopy> copyRegisters() {
        return session.run("read the registers", zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            List<RegisterCopy> copies = new ArrayList<>();
            if (zooKeeper.exists(Znodes.REGISTERS, false) != null) {
                for (String name : zooKeeper.getChildren(Znodes.REGISTERS, false)) {
                    Stat stat = new Stat();
                    byte[] value = Znodes.unwrapMessage(zooKeeper.getData(getPath(name), false, stat));
                    copies.add(new RegisterCopy(name, stat.getVersion(), value));
                }
            }
            return copies;
        });
    }

    private void createNode(String path, byte[] data) {
        session.runUpdate("create " + path, zooKeeper -> {
            if (zooKeeper.exists(path, false) == null) {
                zooKeeper.multi(List.of(Znodes.createPersistent(path, data)));
            }
        });
    }

    private static String getPath(String name) {
        return Znodes.getPath(Znodes.REGISTERS, name);
    }
}
