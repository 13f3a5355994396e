package com.sonmar.objectstore;

import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;

/** The object-store role: S3 on the node's HTTP port. */
public final class ObjectStoreNode {
    private ObjectStoreNode() {}

    /** The handler stays until the node closes its HTTP server, so that no request gets a 404 for an existing object. */
    public static RoleService start(NodeContext context) {
        context.httpServer()
                .setRoleHandler(new ObjectStoreHandler(context.dataDirectory(), new FaultInjector(context.settings())));
        return Node.NO_SERVICE;
    }
}
