package com.sonmar.gateway;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.settings.Settings;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** These tests check addresses only, and open no socket. */
class GatewayNodeTest {
    private static final InetSocketAddress WILDCARD_ADDRESS = new InetSocketAddress(0);

    @Test
    void refusesAddressBeyondLoopback() {
        assertThatThrownBy(() -> GatewayNode.checkListenAddress(WILDCARD_ADDRESS, Settings.DEFAULTS))
                .hasMessageContaining(GatewaySettings.ALLOW_REMOTE_CLIENTS.key());
    }

    @Test
    void acceptsLoopbackOrExplicitSetting() {
        Settings allowing = new Settings(Map.of(GatewaySettings.ALLOW_REMOTE_CLIENTS.key(), "true"));
        assertThatCode(() -> {
                    GatewayNode.checkListenAddress(new InetSocketAddress("127.0.0.1", 0), Settings.DEFAULTS);
                    GatewayNode.checkListenAddress(WILDCARD_ADDRESS, allowing);
                })
                .doesNotThrowAnyException();
    }
}
