package com.sonmar.gateway.system;

import com.sonmar.coordinator.PinnedCut;
import java.util.Map;

/** The statement that reads a system table. */
public interface SystemContext {
    /** Returns the statement's cut, whose catalog describes the tables. */
    PinnedCut getCut();

    String getUserName();

    /** Returns the session's settings, by name. */
    Map<String, String> getSettings();
}
