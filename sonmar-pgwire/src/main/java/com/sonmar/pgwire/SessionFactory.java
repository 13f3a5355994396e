package com.sonmar.pgwire;

import java.util.Map;

/** Opens the session of each new connection. */
public interface SessionFactory {
    /**
     * Opens a session, or throws to refuse the connection.
     *
     * @param settings the start-up message's run-time parameters, those inside {@code options} included
     */
    Session openSession(String user, String database, Map<String, String> settings, Client client);
}
