package com.sonmar.gateway.system;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.SessionActivity;
import java.util.List;
import java.util.Map;

/** The statement that reads a system table. */
public interface SystemContext {
    /** Returns the statement's cut, whose catalog describes the tables. */
    PinnedCut getCut();

    /** Counts {@code byteCount} more bytes of computed rows until the statement has run, or throws SQLSTATE 53200. */
    void reserveBytes(long byteCount);

    /** Returns the context in which a policy, or a view that hides rows, reads the latest state. */
    SystemContext toFreshContext();

    User getUser();

    /** Returns the user's permissions, which are not those of an old cut. */
    Permissions getPermissions();

    SearchPath getSearchPath();

    /** Returns the session's settings, by name. */
    Map<String, String> getSettings();

    /** Returns the catalog against which the statement is planned, which includes the DDL of its transaction. */
    Catalog getCatalog();

    /** Returns the sessions of all gateways. Only a superuser sees the statements of other users. */
    List<SessionActivity> listSessions();

    /** Returns whether each of the session's cursors is declared WITH HOLD, by name. */
    Map<String, Boolean> listCursors();
}
