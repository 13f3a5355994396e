package com.sonmar.tiering;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The registers in the object store. They are stored before each catalog backup and each offloaded segment, so they are never
 * behind the rows that the bucket can restore, nor behind a trimmed copy in the log. Any number of nodes may store them at once.
 */
record RegisterBackups(ObjectStore store, ClusterInfo cluster) {
    /** @param positions include every entry of the complete batches of {@code register} */
    record Backup(RegisterCopy register, List<Long> positions) {}

    private static final Pattern KEY = Pattern.compile("([^/]+)/([^/]+)/(\\d{1,10})");

    /** The fields of a Kafka task's register that change whenever the task's rows do. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record LoadedBatches(
            long sequence, long recordCount, @Nullable Object pendingBatch) {
        static LoadedBatches decodeRegister(RegisterCopy register) {
            return MessageCodec.decode(register.value(), LoadedBatches.class);
        }
    }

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
            changedRegisters.forEach(register -> writeBackup(
                    new Backup(register, findEarlierPositions(register).orElse(positions))));
        }
        obsoleteNames.forEach(name -> store.delete(getLocation(name)));
    }

    void writeBackup(Backup backup) {
        store.write(getLocation(getName(backup.register())), ChecksummedCodec.encodeObject(backup));
    }

    /** Returns the newest backup of each register. */
    List<Backup> readBackups() {
        return readNewestBackups(_ -> true);
    }

    /**
     * An idle task rewrites its register without loading a row. Its earlier positions stay valid, and the bucket may not cover
     * later ones for minutes.
     */
    private Optional<List<Long>> findEarlierPositions(RegisterCopy register) {
        LoadedBatches batches = LoadedBatches.decodeRegister(register);
        if (batches.pendingBatch() != null) {
            return Optional.empty();
        }
        try {
            return readNewestBackups(register.name()::equals).stream()
                    .filter(earlier -> batches.equals(LoadedBatches.decodeRegister(earlier.register())))
                    .map(Backup::positions)
                    .findAny();
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Starts over if a tiering node replaces a backup meanwhile. */
    private List<Backup> readNewestBackups(Predicate<String> nameFilter) {
        Collection<Name> names = listNames().stream()
                .filter(name -> name.logId().equals(cluster.logId()) && nameFilter.test(name.register()))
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
            return readNewestBackups(nameFilter);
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

    private Name getName(RegisterCopy register) {
        return new Name(cluster.logId(), register.name(), register.version());
    }

    private String getLocation(Name name) {
        return getRootLocation() + name.logId() + "/" + name.register() + "/" + name.version();
    }

    private String getRootLocation() {
        return store.toLocation(cluster.getObjectPrefix() + "/registers/");
    }
}
