package com.sonmar.cli;

import com.sonmar.archive.ArchiveSettings;
import com.sonmar.common.memory.MemorySettings;
import com.sonmar.common.settings.Setting;
import com.sonmar.coordinator.CoordinatorSettings;
import com.sonmar.dispatch.DispatchSettings;
import com.sonmar.execution.ExecutionSettings;
import com.sonmar.gateway.GatewayNode;
import com.sonmar.gateway.GatewaySettings;
import com.sonmar.incremental.IncrementalSettings;
import com.sonmar.ingest.IngestSettings;
import com.sonmar.log.LogSettings;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.logserver.restore.RestorableLogNode;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.objectstore.ObjectStoreNode;
import com.sonmar.objectstore.ObjectStoreSettings;
import com.sonmar.tiering.TieringNode;
import com.sonmar.tiering.TieringSettings;
import com.sonmar.worker.WorkerNode;
import com.sonmar.worker.WorkerSettings;
import java.util.ArrayList;
import java.util.List;

/** Joins the modules into a node: the service of each role, and every setting. */
final class NodeAssembly {
    private NodeAssembly() {}

    static List<Setting<?>> listSettings() {
        List<Setting<?>> settings = new ArrayList<>(Node.SETTINGS);
        settings.addAll(ArchiveSettings.ALL);
        settings.addAll(DispatchSettings.ALL);
        settings.addAll(CoordinatorSettings.ALL);
        settings.addAll(ExecutionSettings.ALL);
        settings.addAll(GatewaySettings.ALL);
        settings.addAll(IngestSettings.ALL);
        settings.addAll(IncrementalSettings.ALL);
        settings.addAll(LogServerSettings.ALL);
        settings.addAll(LogSettings.ALL);
        settings.addAll(MemorySettings.ALL);
        settings.addAll(ObjectStoreSettings.ALL);
        settings.addAll(TieringSettings.ALL);
        settings.addAll(WorkerSettings.ALL);
        return settings;
    }

    static RoleService startRole(NodeContext context) {
        return switch (context.self().role()) {
            case METADATA -> Node.NO_SERVICE;
            case LOG -> RestorableLogNode.start(context);
            case WORKER, SCANNER -> WorkerNode.start(context);
            case GATEWAY -> GatewayNode.start(context);
            case TIERING -> TieringNode.start(context);
            case OBJECT_STORE -> ObjectStoreNode.start(context);
        };
    }
}
