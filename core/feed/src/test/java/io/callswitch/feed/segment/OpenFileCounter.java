package io.callswitch.feed.segment;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Counts the files that are opened on a disk. */
final class OpenFileCounter {
    private int openCount;
    private int maxOpenCount;
    private int totalOpenCount;

    Disk wrapDisk(Disk disk) {
        return createProxy(Disk.class, disk);
    }

    int getMaxOpenCount() {
        return maxOpenCount;
    }

    int getTotalOpenCount() {
        return totalOpenCount;
    }

    private <T> T createProxy(Class<T> type, T delegate) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = method.invoke(delegate, arguments);
            if (result instanceof DiskFile file) {
                openCount++;
                totalOpenCount++;
                maxOpenCount = Math.max(maxOpenCount, openCount);
                return createProxy(DiskFile.class, file);
            }
            if (method.getName().equals("close")) {
                openCount--;
            }
            return result;
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
