package com.sonmar.simulation.agent;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Redirects every source of nondeterminism to {@link Hooks}. Outside a simulated process the classes behave as before. */
final class ClassRewriter implements ClassFileTransformer {
    private static final String PRODUCT = "com/sonmar/";
    private static final String SIMULATION = "com/sonmar/simulation/";
    // In these a thread may wait for one of another simulation, with which it shares a library's static cache.
    private static final String GUAVA_FUTURE = "com/google/common/util/concurrent/AbstractFuture";
    private static final String TREE_BIN = "java/util/concurrent/ConcurrentHashMap$TreeBin";
    private static final String SIGNING_KEY_CACHE = "software/amazon/awssdk/utils/cache/FifoCache";

    /** The classes whose threads may block while they hold a monitor. */
    private static final List<String> MONITOR_USERS = List.of(
            PRODUCT,
            "org/apache/curator/",
            "com/google/common/base/Suppliers",
            "java/util/concurrent/ConcurrentHashMap");

    private static final List<String> CLOCK_USERS = List.of(
            PRODUCT,
            "java/lang/VirtualThread",
            "java/time/Clock",
            "java/util/Random",
            "java/util/concurrent/",
            "com/github/benmanes/caffeine/cache/SystemTicker",
            "com/google/common/base/Ticker",
            "org/apache/curator/",
            "org/apache/iceberg/");

    /** Its salt sets the iteration order of {@code Set.of} and {@code Map.of}, and differs in each JVM. */
    private static final String SALT_USER = "java/util/ImmutableCollections$";

    private static final HookCall IS_SIMULATED = HookCall.fromName("isSimulated");
    private static final HookCall ENTER = HookCall.fromName("enterMonitor");
    private static final HookCall PREEMPT_AND_ENTER = HookCall.fromName("preemptAndEnterMonitor");

    /** In the classes that start with one of {@code callers}, calls of {@code callee} go to {@code hook}. */
    private record CallRule(List<String> callers, String callee, HookCall hook) {
        CallRule(List<String> callers, String callee, String hookName) {
            this(callers, callee, HookCall.fromName(hookName));
        }
    }

    /**
     * In a simulated process, the method returns the result of {@code hook}, which gets the receiver and as many
     * arguments as it declares. A hook that returns a boolean is always called, and true ends the method.
     */
    private record MethodRule(String className, String methodName, int parameterCount, HookCall hook) {
        MethodRule(String className, String methodName, int parameterCount, String hookName) {
            this(className, methodName, parameterCount, HookCall.fromName(hookName));
        }
    }

    private static final List<CallRule> CALL_RULES = List.of(
            new CallRule(CLOCK_USERS, "java/lang/System.nanoTime", "getNanos"),
            new CallRule(CLOCK_USERS, "java/lang/System.currentTimeMillis", "getMillis"),
            new CallRule(
                    List.of(PRODUCT),
                    "java/util/concurrent/CompletableFuture.delayedExecutor",
                    "createDelayedExecutor"),
            new CallRule(List.of(PRODUCT), "com/sonmar/rpc/CoarseTimeouts.completeOnTimeout", "completeOnTimeout"),
            new CallRule(List.of(PRODUCT), "java/lang/Runtime.availableProcessors", "getProcessorCount"),
            new CallRule(List.of(PRODUCT), "java/lang/management/RuntimeMXBean.getUptime", "getUptime"),
            new CallRule(List.of(PRODUCT), "java/util/concurrent/locks/ReentrantLock.lock", "lock"),
            new CallRule(
                    List.of(PRODUCT),
                    "java/util/concurrent/locks/ReentrantLock.lockInterruptibly",
                    "lockInterruptibly"),
            new CallRule(
                    List.of("java/util/concurrent/Executors$"), "java/lang/ref/Cleaner.register", "registerCleanup"),
            new CallRule(
                    List.of("java/util/concurrent/ThreadPerTaskExecutor"),
                    "java/util/concurrent/ConcurrentHashMap.newKeySet",
                    "createThreadSet"),
            new CallRule(
                    List.of("java/util/concurrent/ConcurrentHashMap"), "java/lang/Thread.yield", "spinInsteadOfYield"),
            new CallRule(List.of(GUAVA_FUTURE), "java/util/concurrent/locks/LockSupport.park", "pollOnce"),
            new CallRule(List.of(TREE_BIN), "java/util/concurrent/locks/LockSupport.park", "spinOnce"),
            new CallRule(
                    List.of(GUAVA_FUTURE, TREE_BIN), "java/util/concurrent/locks/LockSupport.unpark", "skipUnpark"));

    private static final List<MethodRule> METHOD_RULES = List.of(
            new MethodRule("java/lang/ThreadBuilders", "newVirtualThread", 4, "createVirtualThread"),
            new MethodRule("java/lang/ThreadBuilders$PlatformThreadBuilder", "unstarted", 1, "createThread"),
            new MethodRule("java/lang/ThreadBuilders$PlatformThreadFactory", "newThread", 1, "createThread"),
            new MethodRule("java/util/concurrent/Executors$DefaultThreadFactory", "newThread", 1, "createThread"),
            new MethodRule("java/lang/VirtualThread", "schedule", 3, "scheduleUnpark"),
            new MethodRule("java/lang/VirtualThread", "afterYield", 0, "observeYield"),
            new MethodRule("java/lang/VirtualThread", "parkOnCarrierThread", 2, "rejectPinnedPark"),
            new MethodRule("java/util/concurrent/CompletableFuture", "arrangeTimeout", 2, "scheduleCompletion"),
            new MethodRule("java/util/concurrent/ForkJoinPool", "execute", 1, "runInline"),
            new MethodRule("java/util/concurrent/locks/ReentrantLock", "lock", 0, "acquireSharedLock"),
            new MethodRule("java/time/Clock", "currentInstant", 0, "getInstant"),
            new MethodRule("java/util/concurrent/ThreadLocalRandom", "nextSeed", 0, "drawSeed"),
            new MethodRule("java/util/Random", "seedUniquifier", 0, "drawSeed"),
            new MethodRule("java/security/SecureRandom", "nextBytes", 1, "drawBytes"),
            new MethodRule("org/apache/curator/utils/ZookeeperFactory", "newZooKeeper", 5, "createZooKeeperClient"),
            new MethodRule("org/apache/zookeeper/ClientCnxn", "start", 0, "rejectRealConnection"),
            new MethodRule(
                    "software/amazon/awssdk/core/client/builder/SdkDefaultClientBuilder", "build", 0, "createS3Client"),
            new MethodRule(
                    "software/amazon/awssdk/http/apache5/Apache5HttpClient$DefaultBuilder",
                    "buildWithDefaults",
                    1,
                    "createHttpClient"),
            new MethodRule("com/github/benmanes/caffeine/cache/Caffeine", "weakValues", 0, "keepStrongValues"),
            new MethodRule(SIGNING_KEY_CACHE, "get", 1, "bypassCache"),
            new MethodRule(SIGNING_KEY_CACHE, "add", 2, "bypassCache"),
            new MethodRule(PRODUCT + "tiering/summary/SummaryMaintainer", "runOutsidePool", 1, "runUnreserved"),
            new MethodRule("java/net/InetAddress", "getAllByName0", 2, "rejectHostLookup"));

    private static final List<String> REWRITTEN_PREFIXES = Stream.of(
                    MONITOR_USERS.stream(),
                    CALL_RULES.stream().flatMap(rule -> rule.callers().stream()),
                    METHOD_RULES.stream().map(MethodRule::className),
                    Stream.of(SALT_USER))
            .flatMap(names -> names)
            .distinct()
            .toList();

    private final ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
            ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())
                    .cached(ConcurrentHashMap::new)
                    // Optional dependencies of libraries are missing, and the code that names them never runs.
                    .orElse(_ -> ClassHierarchyResolver.ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))));

    static boolean isRewritten(String className) {
        return !className.startsWith(SIMULATION) && hasPrefix(className, REWRITTEN_PREFIXES);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String className, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        try {
            return className != null && isRewritten(className) ? rewriteClass(className, bytes) : null;
        } catch (RuntimeException | LinkageError e) {
            // The JVM ignores a transformer's exception, and would run the class nondeterministically.
            new IllegalStateException("cannot rewrite class " + className, e).printStackTrace();
            Runtime.getRuntime().halt(1);
            throw e;
        }
    }

    private byte[] rewriteClass(String className, byte[] bytes) {
        ClassModel model = classFile.parse(bytes);
        ClassTransform transform = (builder, element) -> {
            if (element instanceof MethodModel method) {
                builder.transformMethod(method, (methodBuilder, part) -> {
                    if (part instanceof CodeModel body) {
                        methodBuilder.withCode(code -> {
                            emitPrologue(code, className, method);
                            body.forEach(instruction -> emitElement(code, className, instruction));
                        });
                    } else {
                        methodBuilder.with(part);
                    }
                });
            } else {
                builder.with(element);
            }
        };
        byte[] rewritten = classFile.transformClass(model, transform);
        return hasPrefix(className, MONITOR_USERS)
                ? classFile.transformClass(
                        classFile.parse(rewritten),
                        new MonitorRewriter(model, className.startsWith(PRODUCT) ? PREEMPT_AND_ENTER : ENTER))
                : rewritten;
    }

    private static void emitPrologue(CodeBuilder code, String className, MethodModel method) {
        if (MethodReplacement.isReplaced(className, method.methodName().stringValue())) {
            code.iconst_1().ifThen(block -> emitReplacementCall(block, method));
        }
        for (MethodRule rule : METHOD_RULES) {
            if (rule.className().equals(className)
                    && method.methodName().equalsString(rule.methodName())
                    && method.methodTypeSymbol().parameterCount() == rule.parameterCount()
                    && !method.methodType().stringValue().contains("ForkJoinTask")) {
                if (TypeKind.from(rule.hook().type().returnType()) == TypeKind.BOOLEAN) {
                    emitHookCall(code, rule.hook());
                    code.ifThen(CodeBuilder::return_);
                } else {
                    IS_SIMULATED.emitCall(code);
                    code.ifThen(block -> emitHookReturn(
                            block, rule.hook(), method.methodTypeSymbol().returnType()));
                }
            }
        }
    }

    private static void emitReplacementCall(CodeBuilder code, MethodModel method) {
        List<Integer> slots = new ArrayList<>();
        if (!method.flags().has(AccessFlag.STATIC)) {
            slots.add(code.receiverSlot());
        }
        for (int index = 0; index < method.methodTypeSymbol().parameterCount(); index++) {
            if (!method.methodTypeSymbol().parameterType(index).isPrimitive()) {
                slots.add(code.parameterSlot(index));
            }
        }
        code.loadConstant(slots.size()).anewarray(ConstantDescs.CD_Object);
        for (int index = 0; index < slots.size(); index++) {
            code.dup().loadConstant(index).aload(slots.get(index)).aastore();
        }
        HookCall.fromName("callReplacement").emitCall(code);
        ClassDesc returnType = method.methodTypeSymbol().returnType();
        MethodTypeDesc unboxing = MethodTypeDesc.of(returnType);
        switch (TypeKind.from(returnType)) {
            case VOID -> code.pop();
            case REFERENCE -> code.checkcast(returnType);
            case BOOLEAN ->
                code.checkcast(ConstantDescs.CD_Boolean)
                        .invokevirtual(ConstantDescs.CD_Boolean, "booleanValue", unboxing);
            default ->
                code.checkcast(ConstantDescs.CD_Number)
                        .invokevirtual(ConstantDescs.CD_Number, returnType.displayName() + "Value", unboxing);
        }
        code.return_(TypeKind.from(returnType));
    }

    private static void emitHookReturn(CodeBuilder code, HookCall hook, ClassDesc returnType) {
        emitHookCall(code, hook);
        if (!returnType.isPrimitive()) {
            code.checkcast(returnType);
        }
        code.return_(TypeKind.from(returnType));
    }

    private static void emitHookCall(CodeBuilder code, HookCall hook) {
        int slot = 0;
        for (ClassDesc parameter : hook.type().parameterList()) {
            TypeKind kind = TypeKind.from(parameter);
            code.loadLocal(kind, slot);
            slot += kind.slotSize();
        }
        hook.emitCall(code);
    }

    private static void emitElement(CodeBuilder code, String className, CodeElement element) {
        switch (element) {
            case InvokeInstruction call
            when findHook(className, call.owner().asSymbol(), call.name().stringValue()) instanceof HookCall hook ->
                hook.emitCall(code);
            case InvokeDynamicInstruction call
            when className.startsWith(PRODUCT) -> code.invokedynamic(redirectMethodReferences(className, call));
            case FieldInstruction field
            when className.startsWith(SALT_USER) && field.name().equalsString("SALT32L") -> code.lconst_0();
            case FieldInstruction field
            when className.startsWith(SALT_USER) && field.name().equalsString("REVERSE") -> code.iconst_0();
            default -> code.with(element);
        }
    }

    /** A reference such as {@code System::nanoTime} has no call instruction. */
    private static DynamicCallSiteDesc redirectMethodReferences(String className, InvokeDynamicInstruction call) {
        ConstantDesc[] arguments = call.bootstrapArgs().toArray(new ConstantDesc[0]);
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index] instanceof DirectMethodHandleDesc handle
                    && findHook(className, handle.owner(), handle.methodName()) instanceof HookCall hook) {
                arguments[index] = hook.toHandle();
            }
        }
        return call.invokedynamic().asSymbol().withArgs(arguments);
    }

    private static @Nullable HookCall findHook(String className, ClassDesc owner, String methodName) {
        String descriptor = owner.descriptorString();
        String callee = descriptor.substring(1, descriptor.length() - 1) + "." + methodName;
        for (CallRule rule : CALL_RULES) {
            if (rule.callee().equals(callee) && hasPrefix(className, rule.callers())) {
                return rule.hook();
            }
        }
        return null;
    }

    private static boolean hasPrefix(String className, List<String> prefixes) {
        for (String prefix : prefixes) {
            if (className.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }
}
