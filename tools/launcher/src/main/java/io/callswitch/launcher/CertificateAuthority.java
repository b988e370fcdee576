package io.callswitch.launcher;

import io.callswitch.transport.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, stored in {@code directory}. Its keys are ECDSA P-256. */
record CertificateAuthority(Path directory) {
    private static final X500Name NAME = new X500Name("CN=callswitch CA");
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);

    /** The longest validity that Apple's TLS clients accept. */
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(825);

    /** Each certificate is shorter by a random part of this, so that a missed renewal does not stop all nodes at once. */
    private static final Duration EXPIRY_SPREAD = Duration.ofDays(60);

    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    Path getCertificateFile() {
        return directory.resolve("ca.pem");
    }

    boolean hasPrivateKey() {
        return Files.exists(getKeyFile());
    }

    /** Returns whether the private key is here, and the PEM file {@code trustedAuthoritiesFile} still has this authority. */
    boolean canIssueCertificates(Path trustedAuthoritiesFile) {
        return hasPrivateKey()
                && readCertificates(trustedAuthoritiesFile)
                        .contains(readCertificates(getCertificateFile()).getFirst());
    }

    void generateAuthority() {
        try {
            KeyPair keys = generateKeyFile(getKeyFile());
            X509v3CertificateBuilder builder = createBuilder(NAME, keys, AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeCertificate(getCertificateFile(), builder, keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new LaunchException("Cannot generate a certificate authority: " + exception, exception);
        }
    }

    /** Writes a key and a certificate that is valid as a client, and as a server of {@code hosts}. */
    void issueCertificate(String commonName, List<String> hosts, TlsFiles target) {
        try {
            if (!(readPem(getCertificateFile()) instanceof X509CertificateHolder authority)
                    || !(readPem(getKeyFile()) instanceof PrivateKeyInfo authorityKey)) {
                throw new IOException("expected a PEM certificate and a PKCS #8 key in " + directory);
            }
            var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            GeneralName[] names =
                    hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
            var authorityKeyId =
                    new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo());
            KeyPair keys = generateKeyFile(target.privateKey());
            X509v3CertificateBuilder builder = createBuilder(
                            new X500Name("CN=" + commonName),
                            keys,
                            CERTIFICATE_VALIDITY.minusSeconds(new SecureRandom().nextLong(EXPIRY_SPREAD.toSeconds())))
                    .addExtension(Extension.authorityKeyIdentifier, false, authorityKeyId)
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            writeCertificate(target.certificate(), builder, new JcaPEMKeyConverter().getPrivateKey(authorityKey));
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new LaunchException("Cannot issue a certificate for " + commonName + ": " + exception, exception);
        }
    }

    private Path getKeyFile() {
        return directory.resolve("ca-key.pem");
    }

    private static List<Certificate> readCertificates(Path file) {
        var content = new ByteArrayInputStream(PrivateFiles.readFile(file).getBytes(StandardCharsets.UTF_8));
        try {
            List<Certificate> certificates =
                    List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(content));
            if (certificates.isEmpty()) {
                throw new LaunchException(file + " has no certificate.");
            }
            return certificates;
        } catch (CertificateException exception) {
            throw new LaunchException("Cannot read the certificates in " + file + ": " + exception, exception);
        }
    }

    private static GeneralName toGeneralName(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static KeyPair generateKeyFile(Path file) throws GeneralSecurityException, IOException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair keys = generator.generateKeyPair();
        writePem(file, new JcaPKCS8Generator(keys.getPrivate(), null));
        return keys;
    }

    private static X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant start = Instant.now().minus(MAX_CLOCK_SKEW);
        var serialNumber = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        NAME,
                        serialNumber,
                        Date.from(start),
                        Date.from(start.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static void writeCertificate(Path file, X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws OperatorCreationException, IOException {
        writePem(file, builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
    }

    private static void writePem(Path file, Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        PrivateFiles.writeFile(file, text.toString());
    }

    private static Object readPem(Path file) throws IOException {
        try (var parser = new PEMParser(new StringReader(PrivateFiles.readFile(file)))) {
            return parser.readObject();
        }
    }
}
