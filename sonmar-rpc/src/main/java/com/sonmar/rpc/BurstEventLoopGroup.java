package com.sonmar.rpc;

import com.sonmar.common.concurrent.HandoffBatch;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;

/** I/O threads that read all of their ready connections in one {@link HandoffBatch}, so that messages of several peers share an fsync. */
final class BurstEventLoopGroup extends MultiThreadIoEventLoopGroup {
    BurstEventLoopGroup(int threadCount) {
        super(threadCount, new DefaultThreadFactory("rpc", true), NioIoHandler.newFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlerFactory) {
            private int handledCount;

            @Override
            protected int runIo() {
                HandoffBatch.runBurst(() -> handledCount = super.runIo());
                return handledCount;
            }
        };
    }
}
