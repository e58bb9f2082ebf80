#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/tls_context.h"

namespace quorate {

struct CertificateRequest {
  std::string name;
  // The IP addresses and DNS names for which the certificate is valid.
  std::vector<std::string> hosts;
};

// Returns the paths ca.crt, <name>.crt and <name>.key in directory.
[[nodiscard]] TlsFiles get_tls_files(const std::filesystem::path& directory,
                                     const std::string& name);

// Creates a certificate authority in directory, and a P-256 key and certificate for each request.
Result<void> create_certificates(const std::filesystem::path& directory,
                                 const std::vector<CertificateRequest>& requests);

}  // namespace quorate
