package io.callswitch.feed.segment;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Records the highest number of files that are open at once on a disk. */
final class OpenFileCounter {
    private int openCount;
    private int maxOpenCount;

    Disk wrapDisk(Disk disk) {
        return createProxy(Disk.class, disk);
    }

    int getMaxOpenCount() {
        return maxOpenCount;
    }

    private <T> T createProxy(Class<T> type, T delegate) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = method.invoke(delegate, arguments);
            if (result instanceof DiskFile file) {
                openCount++;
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
