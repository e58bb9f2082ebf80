#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "platform/tls_context.h"

namespace quorate {

struct CertificateRequest {
  std::string name;
  // The IP addresses and DNS names for which the certificate is valid.
  std::vector<std::string> hosts;
};

// Returns the paths ca.crt, <name>.crt and <name>.key in directory.
[[nodiscard]] TlsFiles get_tls_files(const std::filesystem::path& directory,
                                     const std::string& name);

// Writes a P-256 key and a certificate for each request to directory, signed by the certificate
// authority there (ca.crt and ca.key). Running nodes accept them, because a node link verifies only
// the issuer and the common name, which is the request's name. SQL clients may also verify the
// hosts.
Result<void> issue_certificates(const std::filesystem::path& directory,
                                const std::vector<CertificateRequest>& requests);

// Creates a certificate authority in directory, then calls issue_certificates.
Result<void> create_certificates(const std::filesystem::path& directory,
                                 const std::vector<CertificateRequest>& requests);

}  // namespace quorate
