package com.sonmar.simulation.agent;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;

/** A call of a method of {@link Hooks}. */
record HookCall(String name, MethodTypeDesc type) {
    private static final ClassDesc HOOKS = ClassDesc.of(Hooks.class.getName());

    static HookCall fromName(String name) {
        Method method = Arrays.stream(Hooks.class.getMethods())
                .filter(candidate -> candidate.getName().equals(name))
                .findFirst()
                .orElseThrow();
        MethodType type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
        return new HookCall(name, MethodTypeDesc.ofDescriptor(type.descriptorString()));
    }

    DirectMethodHandleDesc toHandle() {
        return MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, HOOKS, name, type);
    }

    void emitCall(CodeBuilder code) {
        code.invokestatic(HOOKS, name, type);
    }
}
