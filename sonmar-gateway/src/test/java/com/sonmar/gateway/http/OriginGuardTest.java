package com.sonmar.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.Headers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginGuardTest {
    @ParameterizedTest
    @CsvSource({
        "true, 127.0.0.1:8080, , true",
        "true, LOCALHOST, , true",
        "true, [::1]:8080, http://[::1]:8080, true",
        "true, 127.0.0.1:8080, http://127.0.0.1:9090, false",
        "true, 127.0.0.1:8080, null, false",
        "true, 127.0.0.1.other.example, , false",
        "true, other.example:8080, http://other.example:8080, false",
        "false, gateway.example, https://gateway.example, true",
        "false, gateway.example, https://other.example, false"
    })
    void acceptsOnlyItsOwnOrigin(boolean loopbackOnly, String host, String origin, boolean expectedAccepted) {
        Headers headers = origin == null ? Headers.of("Host", host) : Headers.of("Host", host, "Origin", origin);
        Throwable refusal = catchThrowable(() -> new OriginGuard(loopbackOnly).checkRequest(headers));
        if (expectedAccepted) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).isInstanceOf(HttpFailure.class).hasMessageContaining("another web origin");
        }
    }
}
