package com.sonmar.metadata;

import java.util.List;
import java.util.function.Consumer;

/**
 * The nodes that have a metadata session. A dead node stays listed for up to {@code metadata.session-timeout}, and the
 * view does not change while there is no quorum, so it is a hint and not a failure detector.
 */
public interface Membership {
    /** Returns a role's members in order of name, from memory. Only the first call for a role in a process blocks. */
    List<Member> getMembers(Role role);

    /**
     * Calls {@code listener} with the role's current members and again after changes, in order, on a thread of its own
     * that may block.
     */
    Subscription addListener(Role role, Consumer<List<Member>> listener);
}
