package com.sonmar.tiering;

import com.sonmar.archive.ObjectStore;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.tiering.LegacyRegisterBackups.Backup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the registers that a restore writes to the metadata nodes. A Kafka task uses its register there while the log has none. */
record RestoredRegisters(ObjectStore store, BackupListing listing, RestoredLog log, Catalog catalog) {
    /**
     * Returns the registers of the sources that can continue with no record missing or repeated, and names the others in {@code report}.
     *
     * @param isIdle tells whether a Kafka task had no append in progress at a value of its register
     */
    List<RegisterCopy> selectRegisters(Predicate<RegisterCopy> isIdle, Consumer<String> report) {
        Collection<Backup> allCopies = readCopies();
        List<RegisterCopy> selected = new ArrayList<>();
        for (KafkaSource source : catalog.getKafkaSources()) {
            List<Backup> copies = allCopies.stream()
                    .filter(copy -> copy.register().name().startsWith(source.streamName()))
                    .toList();
            if (!copies.isEmpty() && copies.stream().allMatch(copy -> matchesRows(source, copy, isIdle))) {
                copies.forEach(copy -> selected.add(new RegisterCopy(
                        copy.register().name(), 0, copy.register().value())));
            } else if (log.getRecovered().registerNames().stream()
                    .noneMatch(name -> name.startsWith(source.streamName()))) {
                report.accept(
                        "The offsets of Kafka source " + source.name() + " are lost: drop it and create it again.");
            }
        }
        return selected;
    }

    private Collection<Backup> readCopies() {
        CatalogBackup stored = listing.stored();
        if (stored.cut() instanceof CatalogBackup.LogCut cut) {
            return Transforms.mapList(cut.registers(), register -> new Backup(register, cut.positions()));
        }
        Map<String, Backup> newestByName = new HashMap<>();
        Stream.concat(
                        new LegacyRegisterBackups(store, stored.cluster()).readBackups().stream(),
                        listing.disks()
                                .streamLegacyRegisters()
                                .map(register ->
                                        new Backup(register, log.getRecovered().endPositions())))
                .sorted(Comparator.comparingInt(copy -> copy.register().version()))
                .forEach(copy -> newestByName.put(copy.register().name(), copy));
        return newestByName.values();
    }

    /** Only a complete log can deduplicate a batch in progress. Without a cut, an incomplete disk may have rows without their register. */
    private boolean matchesRows(KafkaSource source, Backup copy, Predicate<RegisterCopy> isIdle) {
        boolean hasDisks = !listing.disks().inventories().isEmpty();
        if (hasDisks && log.getRecovered().lossReason() == null) {
            return true;
        }
        return (!hasDisks || listing.stored().cut() != null)
                && isIdle.test(copy.register())
                && log.hasEntries(catalog.getTable(source.tableId()), copy.positions())
                && log.hasEntries(catalog.getTable(source.errorTableId()), copy.positions());
    }
}
