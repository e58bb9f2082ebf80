#include "platform/certificates.h"

#include <absl/strings/str_join.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "platform/socket_address.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr long kSecondsPerDay = 24 * 60 * 60;
constexpr long kValidDays = 3650;
constexpr int kSerialNumberBits = 127;

template <typename T, auto Free>
using Handle = std::unique_ptr<T, decltype([](T* object) { Free(object); })>;

struct Identity {
  Handle<EVP_PKEY, EVP_PKEY_free> key;
  Handle<X509, X509_free> certificate;
};

struct Extension {
  int id = 0;
  std::string value;
};

Failure make_openssl_error(const std::string& name) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kInternalError, "cannot create the certificate of {}: {}", name,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

bool set_fields(X509* certificate, const std::string& name, X509* issuer) {
  const Handle<BIGNUM, BN_free> serial_number(BN_new());
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) ==
             1 &&
         BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
         // Valid since yesterday, for machines whose clocks are behind.
         X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate), kValidDays * kSecondsPerDay) != nullptr &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                    0) == 1 &&
         X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1;
}

bool add_extension(X509* certificate, X509* issuer, const Extension& extension) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Handle<X509_EXTENSION, X509_EXTENSION_free> encoded(
      X509V3_EXT_conf_nid(nullptr, &context, extension.id, extension.value.c_str()));
  return encoded != nullptr && X509_add_ext(certificate, encoded.get(), -1) == 1;
}

// A null authority makes the certificate self-signed.
Result<Identity> create_identity(const std::string& name, const Identity* authority,
                                 const std::vector<Extension>& extensions) {
  Identity identity;
  identity.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  identity.certificate.reset(X509_new());
  const Identity& issuer = authority != nullptr ? *authority : identity;
  X509* const certificate = identity.certificate.get();
  bool is_valid = identity.key != nullptr &&
                  X509_set_pubkey(certificate, identity.key.get()) == 1 &&
                  set_fields(certificate, name, issuer.certificate.get());
  for (const Extension& extension : extensions) {
    is_valid = is_valid && add_extension(certificate, issuer.certificate.get(), extension);
  }
  if (!is_valid || X509_sign(certificate, issuer.key.get(), EVP_sha256()) == 0) {
    return make_openssl_error(name);
  }
  return identity;
}

Result<void> write_pem_file(const std::filesystem::path& path, auto encode_pem) {
  const Handle<BIO, BIO_free> buffer(BIO_new(BIO_s_mem()));
  if (encode_pem(buffer.get()) != 1) return make_openssl_error(path.stem());
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return replace_file(path, {data, size});
}

Result<void> write_identity(const Identity& identity, const TlsFiles& files) {
  TRY(write_pem_file(files.private_key, [&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  }));
  return write_pem_file(files.certificate, [&](BIO* buffer) {
    return PEM_write_bio_X509(buffer, identity.certificate.get());
  });
}

template <typename T>
Result<T*> read_pem_file(const std::filesystem::path& path,
                         T* (*decode_pem)(BIO*, T**, pem_password_cb*, void*)) {
  const std::string contents = TRY(read_whole_file(path));
  const Handle<BIO, BIO_free> buffer(
      BIO_new_mem_buf(contents.data(), static_cast<int>(contents.size())));
  T* const object = decode_pem(buffer.get(), nullptr, nullptr, nullptr);
  if (object != nullptr) return object;
  ERR_clear_error();
  return make_error(ErrorCode::kConfigFileError, "cannot decode PEM file {}", path.native());
}

Result<Identity> read_identity(const TlsFiles& files) {
  TRY(check_secret_file_mode(files.private_key));
  Identity identity;
  identity.key.reset(TRY(read_pem_file(files.private_key, PEM_read_bio_PrivateKey)));
  identity.certificate.reset(TRY(read_pem_file(files.certificate, PEM_read_bio_X509)));
  if (X509_check_private_key(identity.certificate.get(), identity.key.get()) == 1) return identity;
  ERR_clear_error();
  return make_error(ErrorCode::kConfigFileError, "{} is not the key of {}",
                    files.private_key.native(), files.certificate.native());
}

std::vector<Extension> get_leaf_extensions(const CertificateRequest& request) {
  std::vector<Extension> extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                                       {NID_authority_key_identifier, "keyid"}};
  const auto format_host = [](std::string* output, const std::string& host) {
    *output += (is_ip_address(host) ? "IP:" : "DNS:") + host;
  };
  if (!request.hosts.empty()) {
    extensions.push_back({NID_subject_alt_name, absl::StrJoin(request.hosts, ",", format_host)});
  }
  return extensions;
}

}  // namespace

TlsFiles get_tls_files(const std::filesystem::path& directory, const std::string& name) {
  return {directory / "ca.crt", directory / (name + ".crt"), directory / (name + ".key")};
}

Result<void> issue_certificates(const std::filesystem::path& directory,
                                const std::vector<CertificateRequest>& requests) {
  const Identity authority = TRY(read_identity(get_tls_files(directory, "ca")));
  for (const CertificateRequest& request : requests) {
    const Identity identity =
        TRY(create_identity(request.name, &authority, get_leaf_extensions(request)));
    TRY(write_identity(identity, get_tls_files(directory, request.name)));
  }
  return {};
}

Result<void> create_certificates(const std::filesystem::path& directory,
                                 const std::vector<CertificateRequest>& requests) {
  TRY(ensure_directory(directory));
  const Identity authority = TRY(create_identity("Quorate cluster CA", nullptr,
                                                 {{NID_basic_constraints, "critical,CA:TRUE"},
                                                  {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                                  {NID_subject_key_identifier, "hash"}}));
  TRY(write_identity(authority, get_tls_files(directory, "ca")));
  return issue_certificates(directory, requests);
}

}  // namespace quorate
