package com.sonmar.simulation.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sonmar.simulation.agent.CarrierThread;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class ThreadedProcessTest {
    @Test
    void rejectsHostLookups() {
        Throwable failure = CarrierThread.runSimulation(() -> {
            Scheduler scheduler = new Scheduler(0);
            try (Datacenter datacenter = new Datacenter(scheduler, new SimulatedNetwork(scheduler))) {
                ThreadedProcess process = datacenter.startProcess("client");
                return scheduler.getResult(
                        process.submit(() -> catchThrowable(() -> InetAddress.getByName("localhost"))));
            }
        });

        assertThat(failure).hasMessageContaining("a simulated process resolved host localhost");
    }
}
