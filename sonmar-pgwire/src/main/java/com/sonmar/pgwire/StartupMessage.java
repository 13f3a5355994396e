package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The user, database and run-time parameters that a client asks for. */
record StartupMessage(String user, String database, Map<String, String> settings, List<String> protocolOptions) {
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";
    private static final Pattern ARGUMENT = Pattern.compile("(?:\\\\.|[^\\s\\\\])++", Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    /** Reads the fields after the protocol version. */
    static StartupMessage read(MessageBody body) {
        Map<String, String> fields = new LinkedHashMap<>();
        List<String> protocolOptions = new ArrayList<>();
        for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
            String value = body.readString();
            if (name.startsWith(PROTOCOL_OPTION_PREFIX)) {
                protocolOptions.add(name);
            } else {
                fields.put(name, value);
            }
        }
        String user = fields.remove("user");
        if (user == null) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException("the start-up message has no user name");
        }
        String database = fields.remove("database");
        Map<String, String> settings = parseOptions(Objects.requireNonNullElse(fields.remove("options"), ""));
        settings.putAll(fields);
        return new StartupMessage(
                user, database == null || database.isEmpty() ? user : database, settings, protocolOptions);
    }

    /** Parses {@code -c name=value} and {@code --name=value} arguments, in which a backslash escapes a space. */
    private static Map<String, String> parseOptions(String options) {
        Map<String, String> settings = new LinkedHashMap<>();
        Iterator<String> arguments = ARGUMENT.matcher(options)
                .results()
                .map(match -> ESCAPE.matcher(match.group()).replaceAll("$1"))
                .iterator();
        while (arguments.hasNext()) {
            String argument = arguments.next();
            if (argument.equals("-c") && arguments.hasNext()) {
                argument += arguments.next();
            }
            int separator = argument.indexOf('=');
            if (separator < 0 || !(argument.startsWith("-c") || argument.startsWith("--"))) {
                throw SqlState.SYNTAX_ERROR.toException(
                        "invalid argument \"%s\" in options: expected -c name=value", argument);
            }
            settings.put(argument.substring(2, separator).replace('-', '_'), argument.substring(separator + 1));
        }
        return settings;
    }
}
