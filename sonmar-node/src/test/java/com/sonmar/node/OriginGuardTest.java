package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginGuardTest {
    @ParameterizedTest
    @CsvSource({
        "true, 127.0.0.1:8080, , ",
        "true, LOCALHOST, , ",
        "true, [::1]:8080, http://[::1]:8080, ",
        "true, 127.0.0.1:8080, http://127.0.0.1:9090, Origin",
        "true, 127.0.0.1:8080, null, Origin",
        "true, 127.0.0.1.other.example, , Host",
        "true, other.example:8080, http://other.example:8080, Host",
        "false, gateway.example, https://gateway.example, ",
        "false, gateway.example, https://other.example, Origin"
    })
    void acceptsOnlyItsOwnOrigin(boolean loopbackOnly, String host, String origin, String expectedHeader) {
        Headers headers = origin == null ? Headers.of("Host", host) : Headers.of("Host", host, "Origin", origin);
        assertThat(new OriginGuard(loopbackOnly).findForeignHeader(headers)).isEqualTo(expectedHeader);
    }
}
