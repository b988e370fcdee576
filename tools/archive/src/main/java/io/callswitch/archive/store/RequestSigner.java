package io.callswitch.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.transport.Hmac;
import java.net.URI;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Signature Version 4 for S3. The AWS SDK is not used, because its start takes longer than a search may: see journal/decisions/archive.md. A test
 * compares the two.
 */
record RequestSigner(String accessKeyId, String secret, String region) {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date";

    /** Returns the headers to add. {@code url} has no default port, its parts are from {@link #encodeText}, and its parameters are sorted. */
    Map<String, String> signRequest(String method, URI url, byte[] body, Instant time) {
        String timestamp =
                time.truncatedTo(ChronoUnit.SECONDS).toString().replace("-", "").replace(":", "");
        String bodyHash = hashBytes(body);
        List<String> scopeParts = List.of(timestamp.substring(0, timestamp.indexOf('T')), region, "s3", "aws4_request");
        String scope = String.join("/", scopeParts);
        String canonicalRequest = String.join(
                "\n",
                method,
                url.getRawPath(),
                Objects.toString(url.getRawQuery(), ""),
                "host:" + url.getRawAuthority(),
                "x-amz-content-sha256:" + bodyHash,
                "x-amz-date:" + timestamp,
                "",
                SIGNED_HEADERS,
                bodyHash);
        byte[] key = ("AWS4" + secret).getBytes(UTF_8);
        for (String part : scopeParts) {
            key = Hmac.createMac(key).doFinal(part.getBytes(UTF_8));
        }
        String signedText = String.join("\n", ALGORITHM, timestamp, scope, hashBytes(canonicalRequest.getBytes(UTF_8)));
        String signature = HexFormat.of().formatHex(Hmac.createMac(key).doFinal(signedText.getBytes(UTF_8)));
        return Map.of(
                "x-amz-content-sha256",
                bodyHash,
                "x-amz-date",
                timestamp,
                "Authorization",
                "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
                        .formatted(ALGORITHM, accessKeyId, scope, SIGNED_HEADERS, signature));
    }

    /** Escapes all but the unreserved characters of RFC 3986. */
    static String encodeText(String text) {
        return URLEncoder.encode(text, UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~");
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return accessKeyId;
    }

    private static String hashBytes(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK does not provide SHA-256", exception);
        }
    }
}
