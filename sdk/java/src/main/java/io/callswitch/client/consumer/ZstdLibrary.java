package io.callswitch.client.consumer;

import com.github.luben.zstd.util.Native;
import org.slf4j.LoggerFactory;

/** The native Zstandard library, which is loaded when the first consumer asks for compression. */
final class ZstdLibrary {
    static final boolean IS_LOADED = loadLibrary();

    private ZstdLibrary() {}

    private static boolean loadLibrary() {
        try {
            Native.load();
            return true;
        } catch (LinkageError error) {
            LoggerFactory.getLogger(ZstdLibrary.class)
                    .warn(
                            "Streams are not compressed, because zstd-jni cannot load its library. It needs a writable, "
                                    + "executable directory in java.io.tmpdir or ZstdTempFolder: {}",
                            error.toString());
            return false;
        }
    }
}
