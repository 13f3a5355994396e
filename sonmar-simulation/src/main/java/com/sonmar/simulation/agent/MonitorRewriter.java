package com.sonmar.simulation.agent;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Map;

/**
 * Moves a class's monitors into the {@link MonitorTable}. The real monitor is taken too, for objects that simulations
 * share, unless the class calls {@code wait}, which would have to release it.
 */
final class MonitorRewriter implements ClassTransform {

    private static final HookCall EXIT = HookCall.fromName("exitMonitor");
    private static final Map<String, HookCall> OBJECT_METHODS = Map.of(
            "wait()V", HookCall.fromName("waitForSignal"),
            "wait(J)V", HookCall.fromName("waitForTimedSignal"),
            "notify()V", HookCall.fromName("signalAll"),
            "notifyAll()V", HookCall.fromName("signalAll"));

    private final boolean keepsRealMonitors;

    private final HookCall enter;

    MonitorRewriter(ClassModel model, HookCall enter) {
        this.enter = enter;
        boolean callsWait = false;
        for (PoolEntry entry : model.constantPool()) {
            callsWait |= entry instanceof MethodRefEntry method && method.name().equalsString("wait");
        }
        keepsRealMonitors = !callsWait;
    }

    @Override
    public void accept(ClassBuilder builder, ClassElement element) {
        if (!(element instanceof MethodModel method)) {
            builder.with(element);
            return;
        }
        boolean isSynchronized =
                method.flags().has(AccessFlag.SYNCHRONIZED) && !method.flags().has(AccessFlag.STATIC);
        builder.transformMethod(method, (methodBuilder, part) -> {
            switch (part) {
                case AccessFlags flags
                when isSynchronized -> methodBuilder.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
                case CodeModel body
                when isSynchronized -> methodBuilder.withCode(code -> emitSynchronizedBody(code, body));
                case CodeModel body -> methodBuilder.transformCode(body, this::emitElement);
                default -> methodBuilder.with(part);
            }
        });
    }

    private void emitSynchronizedBody(CodeBuilder code, CodeModel body) {
        emitEnter(code.aload(0));
        Label start = code.newBoundLabel();
        for (CodeElement element : body) {
            if (element instanceof ReturnInstruction) {
                emitExit(code.aload(0));
            }
            emitElement(code, element);
        }
        Label handler = code.newBoundLabel();
        emitExit(code.aload(0));
        code.athrow().exceptionCatchAll(start, handler, handler);
    }

    private void emitElement(CodeBuilder code, CodeElement element) {
        switch (element) {
            case MonitorInstruction monitor when monitor.opcode() == Opcode.MONITORENTER -> emitEnter(code);
            case MonitorInstruction _ -> emitExit(code);
            case InvokeInstruction call -> {
                HookCall hook = OBJECT_METHODS.get(
                        call.name().stringValue() + call.type().stringValue());
                if (hook == null) {
                    code.with(call);
                } else {
                    hook.emitCall(code);
                }
            }
            default -> code.with(element);
        }
    }

    private void emitEnter(CodeBuilder code) {
        if (keepsRealMonitors) {
            enter.emitCall(code.dup());
            code.monitorenter();
        } else {
            enter.emitCall(code);
        }
    }

    private void emitExit(CodeBuilder code) {
        EXIT.emitCall(keepsRealMonitors ? code.dup().monitorexit() : code);
    }
}
