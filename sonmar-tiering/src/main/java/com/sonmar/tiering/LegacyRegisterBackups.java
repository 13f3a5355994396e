package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.RegisterCopy;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The registers that a release without a commit shard stored beside its backup, each with its own positions. */
record LegacyRegisterBackups(ObjectStore store, ClusterInfo cluster) {
    /** @param positions include every entry of the complete batches of {@code register} */
    record Backup(RegisterCopy register, List<Long> positions) {}

    private static final Pattern KEY = Pattern.compile("([^/]+)/([^/]+)/(\\d{1,10})");

    private record Name(String logId, String register, int version) {}

    void deleteBackups() {
        store.deleteObjects(getRootLocation() + cluster.logId() + "/", _ -> true);
    }

    /** Returns the newest backup of each register. It starts over if a tiering node replaces a backup meanwhile. */
    List<Backup> readBackups() {
        Collection<Name> names = listNames().stream()
                .filter(name -> name.logId().equals(cluster.logId()))
                .collect(Collectors.toMap(
                        Name::register, name -> name, BinaryOperator.maxBy(Comparator.comparingInt(Name::version))))
                .values();
        try {
            return names.stream()
                    .map(this::getLocation)
                    .map(location -> ChecksummedCodec.decodeObject(location, store.read(location), Backup.class))
                    .toList();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE || listNames().containsAll(names)) {
                throw e;
            }
            return readBackups();
        }
    }

    private List<Name> listNames() {
        return store.list(getRootLocation()).stream()
                .map(location ->
                        KEY.matcher(location.substring(getRootLocation().length())))
                .filter(Matcher::matches)
                .map(key -> new Name(key.group(1), key.group(2), Integer.parseInt(key.group(3))))
                .toList();
    }

    private String getLocation(Name name) {
        return getRootLocation() + name.logId() + "/" + name.register() + "/" + name.version();
    }

    private String getRootLocation() {
        return store.toLocation(cluster.getObjectPrefix() + "/registers/");
    }
}
