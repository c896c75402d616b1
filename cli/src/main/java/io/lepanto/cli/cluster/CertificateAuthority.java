package io.lepanto.cli.cluster;

import io.lepanto.rpc.security.Certificates;
import io.lepanto.rpc.security.TlsContexts;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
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

/** The authority of one cluster: {@code ca.crt} and {@code ca.key}, with ECDSA P-256 keys. */
record CertificateAuthority(Path directory) {
  private static final String KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);

  /** Apple's TLS clients refuse a certificate that is valid for more than 825 days. */
  private static final Duration NODE_LIFETIME = Duration.ofDays(2 * 365);

  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final int MAX_COMMON_NAME_LENGTH = 64;

  /** Creates the authority's files, unless they exist. */
  void createAuthority() throws IOException {
    if (Files.exists(getCertificateFile())) {
      return;
    }
    try {
      KeyPair keys = generateKeys();
      X500Name name = createName("Lepanto CA " + UUID.randomUUID());
      X509v3CertificateBuilder certificate =
          startCertificate(name, name, keys.getPublic(), AUTHORITY_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      PrivateFiles.writeFile(directory.resolve(KEY_FILE), encodeKey(keys));
      Files.writeString(getCertificateFile(), signCertificate(certificate, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a certificate authority in " + directory, e);
    }
  }

  /** Writes the files of {@link TlsContexts} for {@code hosts}, with a new key. */
  void issueCertificate(Path nodeDirectory, List<String> hosts) throws IOException {
    X509Certificate authority = Certificates.readCertificates(getCertificateFile()).getFirst();
    PrivateKey authorityKey = readKey();
    try {
      KeyPair keys = generateKeys();
      X500Name issuer = X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      GeneralName[] names =
          hosts.stream()
              .distinct()
              .map(CertificateAuthority::convertHost)
              .toArray(GeneralName[]::new);
      X509v3CertificateBuilder certificate =
          startCertificate(issuer, createName(hosts.getFirst()), keys.getPublic(), NODE_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.getPublicKey()));
      PrivateFiles.writeFile(nodeDirectory.resolve(TlsContexts.KEY_FILE), encodeKey(keys));
      Files.writeString(
          nodeDirectory.resolve(TlsContexts.CERTIFICATE_FILE),
          signCertificate(certificate, authorityKey));
      Files.writeString(
          nodeDirectory.resolve(TlsContexts.AUTHORITY_FILE),
          Files.readString(getCertificateFile()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a certificate for " + hosts, e);
    }
  }

  private Path getCertificateFile() {
    return directory.resolve(TlsContexts.AUTHORITY_FILE);
  }

  private PrivateKey readKey() throws IOException {
    Path file = directory.resolve(KEY_FILE);
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
      throw new IOException(file + " holds no PKCS #8 key");
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X500Name createName(String commonName) {
    int length = Math.min(commonName.length(), MAX_COMMON_NAME_LENGTH);
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName.substring(0, length)).build();
  }

  private static GeneralName convertHost(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static String signCertificate(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException, OperatorCreationException {
    return encodePem(certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }

  private static String encodeKey(KeyPair keys) throws IOException {
    return encodePem(new JcaPKCS8Generator(keys.getPrivate(), null));
  }

  private static String encodePem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
