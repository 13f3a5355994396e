package com.sonmar.benchmark.chaos;

import com.sonmar.benchmark.chaos.check.Checker;
import com.sonmar.benchmark.chaos.fault.Fault;
import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Operation;
import com.sonmar.benchmark.chaos.history.Outcome;
import com.sonmar.benchmark.chaos.history.Write;
import com.sonmar.benchmark.load.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a run's history and prints its figures. */
final class ChaosReport {
    private static final int MAX_PRINTED_VIOLATIONS = 5;
    private static final int MAX_PRINTED_ERRORS = 20;
    private static final int MAX_ERROR_LENGTH = 160;

    /** A word with a digit, after the SQLSTATE and the HTTP status. */
    private static final Pattern VARIABLE_TEXT = Pattern.compile("(?<=.{6})(?<!HTTP )(?<!\\S)\\S*\\d\\S*");

    private final History history;
    private final List<Round> rounds;
    private final Console console;

    /** Faults that ran together, from before the first one until the cluster had recovered. */
    record Round(List<Fault> faults, Interval interval) {}

    ChaosReport(History history, List<Round> rounds, Console console) {
        this.history = history;
        this.rounds = rounds;
        this.console = console;
    }

    void printFigures() {
        printOperations();
        printErrors();
        if (!rounds.isEmpty()) {
            printFaults();
        }
    }

    /** Runs each checker, and returns the number of violations. */
    int printViolations(Map<String, Checker> checkers) {
        int totalCount = 0;
        for (Map.Entry<String, Checker> checker : checkers.entrySet()) {
            List<String> violations = new ArrayList<>();
            checker.getValue().checkHistory(history, violations::add);
            console.printLine(
                    "%-50s %s", checker.getKey(), violations.isEmpty() ? "ok" : violations.size() + " VIOLATIONS");
            violations.stream()
                    .limit(MAX_PRINTED_VIOLATIONS)
                    .forEach(violation -> console.printLine("  %s", violation));
            totalCount += violations.size();
        }
        return totalCount;
    }

    void writeHistory(Path file) throws IOException {
        Stream<String> lines = Stream.of(
                        rounds,
                        history.operations(),
                        history.writes(),
                        history.reads(),
                        history.reruns(),
                        history.assertions())
                .flatMap(List::stream)
                .map(Object::toString);
        Files.write(file, (Iterable<String>) lines::iterator);
    }

    private void printOperations() {
        console.printLine("%-16s %10s %10s %16s", "operation", "scheduled", "succeeded", "longest stall, s");
        for (Operation.Type type : Operation.Type.values()) {
            List<Operation> operations = history.operations().stream()
                    .filter(operation -> operation.type() == type)
                    .toList();
            console.printLine(
                    "%-16s %10d %10d %16.1f",
                    type.name().toLowerCase(Locale.ROOT),
                    operations.size(),
                    operations.stream().filter(Operation::isSuccessful).count(),
                    history.computeLongestStall(type, history.computeLoadInterval())
                                    .toMillis()
                            / 1e3);
        }
        Map<Outcome, Long> outcomes = history.writes().stream()
                .collect(Collectors.groupingBy(Write::outcome, TreeMap::new, Collectors.counting()));
        console.printLine(
                "Writes: %s. Events stored: %d. Reruns at expired cuts: %d.",
                outcomes,
                history.finalEvents().size(),
                history.reruns().stream().filter(rerun -> rerun.lines() == null).count());
    }

    private void printErrors() {
        Map<String, Long> counts = history.operations().stream()
                .map(Operation::error)
                .filter(Objects::nonNull)
                .map(error -> VARIABLE_TEXT.matcher(error.replace('\n', ' ')).replaceAll("#"))
                .collect(Collectors.groupingBy(
                        error -> error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)),
                        Collectors.counting()));
        counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_PRINTED_ERRORS)
                .forEach(entry -> console.printLine("%8d x %s", entry.getValue(), entry.getKey()));
    }

    private void printFaults() {
        String format = "%-34s %6s %6s %12s %12s %12s %12s";
        console.printLine(
                format, "fault; longest stalls in s", "count", "alone", "write alone", "read alone", "write", "read");
        Map<String, List<Round>> roundsByLabel = new TreeMap<>();
        rounds.forEach(round -> round.faults()
                .forEach(fault -> roundsByLabel
                        .computeIfAbsent(fault.getLabel(), _ -> new ArrayList<>())
                        .add(round)));
        roundsByLabel.forEach((label, all) -> {
            List<Round> alone =
                    all.stream().filter(round -> round.faults().size() == 1).toList();
            console.printLine(
                    format,
                    label,
                    all.size(),
                    alone.size(),
                    formatLongestStall(alone, Operation.Type::isWrite),
                    formatLongestStall(alone, Operation.Type::isFreshRead),
                    formatLongestStall(all, Operation.Type::isWrite),
                    formatLongestStall(all, Operation.Type::isFreshRead));
        });
    }

    private String formatLongestStall(List<Round> selectedRounds, Predicate<Operation.Type> isSelected) {
        return selectedRounds.stream()
                .flatMap(round -> Arrays.stream(Operation.Type.values())
                        .filter(isSelected)
                        .map(type -> history.computeLongestStall(type, round.interval())))
                .max(Comparator.naturalOrder())
                .map(stall -> String.format(Locale.ROOT, "%.1f", stall.toMillis() / 1e3))
                .orElse("-");
    }
}
