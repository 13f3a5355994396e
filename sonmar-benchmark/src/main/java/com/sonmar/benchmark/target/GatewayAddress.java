package com.sonmar.benchmark.target;

import com.sonmar.common.error.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a gateway listens. */
public record GatewayAddress(String host, int sqlPort, int httpPort) {
    private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5}):(\\d{1,5})");

    /** Parses {@code HOST:SQL_PORT:HTTP_PORT}. */
    public static GatewayAddress parseAddress(String address) {
        Matcher matcher = ADDRESS.matcher(address);
        if (!matcher.matches()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the gateway address \"%s\" is not HOST:SQL_PORT:HTTP_PORT", address);
        }
        return new GatewayAddress(
                matcher.group(1), Integer.parseInt(matcher.group(2)), Integer.parseInt(matcher.group(3)));
    }

    public String getJdbcUrl() {
        return "jdbc:postgresql://" + host + ":" + sqlPort + "/sonmar";
    }
}
