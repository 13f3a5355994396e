package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Copies the database files of a server that cannot run a peer, and so cannot pass them on by ZooKeeper's protocol. */
final class DatabaseTransfer {
    private static final RpcMethod<ListRequest, FileList> LIST_FILES =
            new RpcMethod<>("metadata.listFiles", ListRequest.class, FileList.class);
    private static final RpcMethod<ReadRequest, Chunk> READ_FILE =
            new RpcMethod<>("metadata.readFile", ReadRequest.class, Chunk.class);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private record ListRequest() {}

    private record FileList(List<String> fileNames) {}

    private record ReadRequest(String fileName, long offset) {}

    /** It is shorter than {@link #CHUNK_BYTES} only at the end of the file. */
    private record Chunk(byte[] bytes) {}

    private DatabaseTransfer() {}

    /** Lets the other servers read the files in {@code directory}. */
    static void registerHandlers(RpcServer rpcServer, Path directory) {
        rpcServer.register(
                LIST_FILES,
                _ -> CompletableFuture.supplyAsync(
                        () -> new FileList(listFileNames(directory)), Thread::startVirtualThread));
        rpcServer.register(
                READ_FILE,
                request ->
                        CompletableFuture.supplyAsync(() -> readChunk(directory, request), Thread::startVirtualThread));
    }

    /** Downloads all files of {@code server} into {@code directory}, blocking. They may change meanwhile. */
    static void downloadFiles(RpcClient rpcClient, NodeAddress server, Path directory) throws IOException {
        FileList files = Futures.getResult(rpcClient.call(server, LIST_FILES, new ListRequest(), REQUEST_TIMEOUT));
        for (String fileName : files.fileNames()) {
            try (OutputStream output = Files.newOutputStream(resolveFile(directory, fileName))) {
                byte[] bytes;
                long offset = 0;
                do {
                    ReadRequest request = new ReadRequest(fileName, offset);
                    bytes = Futures.getResult(rpcClient.call(server, READ_FILE, request, REQUEST_TIMEOUT))
                            .bytes();
                    output.write(bytes);
                    offset += bytes.length;
                } while (bytes.length == CHUNK_BYTES);
            }
        }
    }

    private static List<String> listFileNames(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Chunk readChunk(Path directory, ReadRequest request) {
        try (InputStream input = Files.newInputStream(resolveFile(directory, request.fileName()))) {
            input.skipNBytes(request.offset());
            return new Chunk(input.readNBytes(CHUNK_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path resolveFile(Path directory, String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        if (!directory.equals(file.getParent())) {
            throw new IOException("fileName %s is not directly in %s".formatted(fileName, directory));
        }
        return file;
    }
}
