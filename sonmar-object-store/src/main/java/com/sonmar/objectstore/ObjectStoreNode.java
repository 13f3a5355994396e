package com.sonmar.objectstore;

import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sun.net.httpserver.HttpContext;

/** The object-store role: S3 on the node's HTTP port. */
public final class ObjectStoreNode implements RoleService {
    private final HttpContext httpContext;

    private ObjectStoreNode(HttpContext httpContext) {
        this.httpContext = httpContext;
    }

    public static ObjectStoreNode start(NodeContext context) {
        ObjectStoreHandler handler =
                new ObjectStoreHandler(context.dataDirectory(), new FaultInjector(context.settings()));
        return new ObjectStoreNode(context.httpServer().createContext("/", handler));
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void close() {
        httpContext.getServer().removeContext(httpContext);
    }
}
