package com.sonmar.tiering;

import com.google.common.base.Splitter;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * The registers in the object store. They are stored before each catalog backup and each offloaded segment, so they are never
 * behind the rows that the bucket can restore, nor behind a trimmed copy in the log. Any number of nodes may store them at once.
 */
record RegisterBackups(ObjectStore store, ClusterInfo cluster) {
    /** @param positions include every entry that was committed before {@code register} was written */
    record Backup(RegisterCopy register, List<Long> positions) {}

    private record Name(String logId, String register, int version) {}

    /** Stores the registers that have changed, and deletes the backups that they replace and those of deleted registers. */
    void backUpRegisters(RegisterStore registers, LogClient log) {
        Set<Name> obsoleteNames = new HashSet<>(listNames());
        List<RegisterCopy> changedRegisters = new ArrayList<>();
        for (RegisterCopy register : registers.copyRegisters()) {
            if (!obsoleteNames.remove(getName(register))) {
                changedRegisters.add(register);
            }
        }
        if (!changedRegisters.isEmpty()) {
            List<Long> positions = Futures.getResult(log.runCutRound()).positions();
            changedRegisters.forEach(register -> writeBackup(new Backup(register, positions)));
        }
        obsoleteNames.forEach(name -> store.delete(getLocation(name)));
    }

    void writeBackup(Backup backup) {
        store.write(getLocation(getName(backup.register())), ChecksummedCodec.encodeObject(backup));
    }

    /** Returns the newest backup of each register. */
    List<Backup> readBackups() {
        return listNames().stream()
                .filter(name -> name.logId().equals(cluster.logId()))
                .collect(Collectors.toMap(
                        Name::register, name -> name, BinaryOperator.maxBy(Comparator.comparingInt(Name::version))))
                .values()
                .stream()
                .map(this::getLocation)
                .map(location -> ChecksummedCodec.decodeObject(location, store.read(location), Backup.class))
                .toList();
    }

    private List<Name> listNames() {
        return store.list(getRootLocation()).stream()
                .map(location -> Splitter.on('/')
                        .splitToList(location.substring(getRootLocation().length())))
                .map(parts -> new Name(parts.get(0), parts.get(1), Integer.parseInt(parts.get(2))))
                .toList();
    }

    private Name getName(RegisterCopy register) {
        return new Name(cluster.logId(), register.name(), register.version());
    }

    private String getLocation(Name name) {
        return getRootLocation() + name.logId() + "/" + name.register() + "/" + name.version();
    }

    private String getRootLocation() {
        return store.toLocation(cluster.clusterId() + "/registers/");
    }
}
