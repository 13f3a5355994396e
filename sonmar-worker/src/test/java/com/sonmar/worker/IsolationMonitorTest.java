package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationMonitorTest {
    private record FixedProbes(String before, String peer, String group, String after)
            implements IsolationMonitor.Probes {
        @Override
        public Set<String> probeSuspects() {
            return parseNames(before);
        }

        @Override
        public Set<String> probeAll() {
            return parseNames(after);
        }

        @Override
        public IsolationMonitor.PeerResults probePeers() {
            return new IsolationMonitor.PeerResults(List.of(parseNames(peer)), List.of(parseNames(group)));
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
        IsolationMonitor monitor = new IsolationMonitor(new FixedProbes(before, peer, peer, after), () -> 0);

        monitor.updateIsolation();

        assertThat(monitor.isIsolated()).isEqualTo(expected);
    }

    @Test
    void waitsBeforeItsIsolationLeavesNoGroupComplete() {
        AtomicLong nowNanos = new AtomicLong();
        IsolationMonitor monitor = new IsolationMonitor(new FixedProbes("store", "", "store", "store"), nowNanos::get);

        nowNanos.set(IsolationMonitor.SUBSTITUTION_DELAY.toNanos() - 1);
        monitor.updateIsolation();
        assertThat(monitor.isIsolated()).isFalse();

        nowNanos.incrementAndGet();
        monitor.updateIsolation();
        assertThat(monitor.isIsolated()).isTrue();
    }
}
