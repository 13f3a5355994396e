package com.sonmar.common.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import com.sonmar.common.error.SqlState;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The system calls for anonymous memory, on 64-bit Linux and macOS. */
@SuppressWarnings("restricted")
final class AnonymousMemory {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = IS_LINUX ? 0x4022 : 0x1042;
    private static final long MAP_FAILED = -1;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP = linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private AnonymousMemory() {}

    /** Reserves address space that is aligned to huge pages, until the result is unreachable. A page is resident once it is written. */
    static MemorySegment reservePages(long pageCount) {
        long byteCount = (pageCount + 1) * HUGE_PAGE_BYTES;
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
        if (address == MAP_FAILED) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "cannot reserve %d bytes of address space; lower %s, or raise `ulimit -v` or the overcommit limit",
                    byteCount, MemorySettings.OFF_HEAP_FRACTION.key());
        }
        if (IS_LINUX) {
            adviseKernel(address, byteCount, MADV_HUGEPAGE);
        }
        return MemorySegment.ofAddress(address)
                .reinterpret(byteCount, Arena.ofAuto(), _ -> unmapRange(address, byteCount))
                .asSlice(Math.floorMod(-address, HUGE_PAGE_BYTES), pageCount * HUGE_PAGE_BYTES);
    }

    /** Returns the pages to the operating system. Their content is then undefined. */
    static void discardPages(MemorySegment pages) {
        adviseKernel(pages.address(), pages.byteSize(), MADV_DONTNEED);
    }

    /** A failure only leaves the pages as they were. */
    private static void adviseKernel(long address, long byteCount, int advice) {
        try {
            MADVISE.invokeExact(address, byteCount, advice);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    private static void unmapRange(long address, long byteCount) {
        try {
            MUNMAP.invokeExact(address, byteCount);
        } catch (Throwable e) {
            throw toUnchecked(e);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static RuntimeException toUnchecked(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }
}
