package com.sonmar.objectstore;

import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import io.micrometer.core.instrument.FunctionCounter;

/** The object-store role: S3 on the node's HTTP port. */
public final class ObjectStoreNode {
    private ObjectStoreNode() {}

    /** The handler stays until the node closes its HTTP server, so that no request gets a 404 for an existing object. */
    public static RoleService start(NodeContext context) {
        ObjectStoreHandler handler =
                new ObjectStoreHandler(context.dataDirectory(), new FaultInjector(context.settings()));
        context.httpServer().setRoleHandler(handler);
        FunctionCounter.builder("sonmar.object.store.read.bytes", handler, ObjectStoreHandler::getReadBytes)
                .register(context.meterRegistry());
        return Node.NO_SERVICE;
    }
}
