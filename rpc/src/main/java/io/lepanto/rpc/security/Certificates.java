package io.lepanto.rpc.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** Reads X.509 certificates and the hosts that they name. */
public final class Certificates {
  private Certificates() {}

  /** Returns the certificates of a PEM file, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (CertificateException | IOException e) {
      throw new IOException("cannot read a certificate from %s: %s".formatted(file, e), e);
    }
  }

  /** Returns the DNS names and IP addresses among the subject alternative names. */
  public static List<String> listHosts(X509Certificate certificate) throws IOException {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null ? List.of() : names.stream().map(name -> "" + name.get(1)).toList();
    } catch (CertificateParsingException e) {
      throw new IOException("cannot read the host names of a certificate: " + e.getMessage(), e);
    }
  }

  static void checkHost(X509Certificate certificate, String expectedHost) throws IOException {
    List<String> hosts = listHosts(certificate);
    if (hosts.stream()
        .map(Certificates::normalizeHost)
        .noneMatch(normalizeHost(expectedHost)::equals)) {
      throw new IOException(
          "the certificate is for the hosts %s, but rpc_addresses has the host %s for its node"
              .formatted(hosts, expectedHost));
    }
  }

  private static String normalizeHost(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }
}
