package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** These tests check settings only, and open no socket. */
class ListenAddressTest {
    @Test
    void refusesAnAddressBeyondLoopbackWithoutAKey() {
        assertThatThrownBy(() -> Node.checkListenAddress(new Settings(Map.of("node.host", "0.0.0.0"))))
                .hasMessageContaining("security.key-store");
    }

    @Test
    void refusesPartialSecuritySettings() {
        assertThatThrownBy(
                        () -> Node.checkListenAddress(new Settings(Map.of("security.admin-password-file", "password"))))
                .hasMessageContaining("need both");
    }

    @Test
    void acceptsLoopbackOrAKey() {
        assertThatCode(() -> {
                    Node.checkListenAddress(Settings.DEFAULTS);
                    Node.checkListenAddress(new Settings(Map.of(
                            "node.host", "0.0.0.0", "security.key-store", "host.p12", "security.ca-file", "ca.pem")));
                })
                .doesNotThrowAnyException();
    }
}
