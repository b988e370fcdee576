package io.callswitch.server.documents;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files. They are public; the console's API requests carry the operator's token. */
public final class ConsoleRoutes {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");
    private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> LIBRARY_RESOURCES =
            Map.of("uplot.js", UPLOT_DIRECTORY + "uPlot.esm.js", "uplot.css", UPLOT_DIRECTORY + "uPlot.min.css");

    /** With Trusted Types and no policy, the browser refuses to parse any string as markup or script. */
    private static final Map<String, String> SECURITY_HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'; trusted-types 'none'",
            "referrer-policy",
            "no-referrer");

    private final Map<String, byte[]> contentsByFileName = new ConcurrentHashMap<>();

    public void register(Router router) {
        router.addPublicRoute(HttpMethod.GET, "/", exchange -> sendFile(exchange, "index.html"));
        // The page's URLs are relative to the root, which may be below a proxy's path prefix.
        router.addPublicRoute(
                HttpMethod.GET,
                "/console/index.html",
                exchange -> exchange.respondContent(302, "text/plain", new byte[0], Map.of("location", "../")));
        router.addPublicRoute(
                HttpMethod.GET, "/console/{file}", exchange -> sendFile(exchange, exchange.getPathParameter("file")));
    }

    private void sendFile(Exchange exchange, String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        String contentType = matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null;
        if (contentType == null) {
            throw createNotFound(fileName);
        }
        byte[] content = contentsByFileName.computeIfAbsent(fileName, ConsoleRoutes::readFile);
        exchange.respondContent(200, contentType, content, SECURITY_HEADERS);
    }

    private static byte[] readFile(String fileName) {
        String path = LIBRARY_RESOURCES.getOrDefault(fileName, "/console/" + fileName);
        try (InputStream input = ConsoleRoutes.class.getResourceAsStream(path)) {
            if (input == null) {
                throw createNotFound(fileName);
            }
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read the resource " + path, exception);
        }
    }

    private static ProblemException createNotFound(String fileName) {
        return new ProblemException(ErrorCode.NOT_FOUND, "The console has no file " + fileName + ".");
    }
}
