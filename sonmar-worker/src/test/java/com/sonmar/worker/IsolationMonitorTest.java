package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationMonitorTest {
    private record FixedProbes(String before, String peer, String after) implements IsolationMonitor.Probes {
        @Override
        public Set<String> probeSuspects() {
            return parseNames(before);
        }

        @Override
        public Set<String> probeAll() {
            return parseNames(after);
        }

        @Override
        public List<Set<String>> probePeers() {
            return List.of(parseNames(peer));
        }

        private static Set<String> parseNames(String names) {
            return Set.copyOf(Splitter.on(' ').omitEmptyStrings().splitToList(names));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "log, '', log, true",
        "log store, store, log store, true",
        "store, store, store, false",
        "log, store, log, false",
        "log, '', '', false",
        "'', '', log, false",
        "log, '', store, false"
    })
    void isIsolatedOnlyIfAPeerReachesMoreThroughout(String before, String peer, String after, boolean expected) {
        IsolationMonitor monitor = new IsolationMonitor(new FixedProbes(before, peer, after));

        monitor.updateIsolation();

        assertThat(monitor.isIsolated()).isEqualTo(expected);
    }
}
