#include "node/certificate_reloader.h"

#include <spdlog/spdlog.h>

namespace quorate {

CertificateReloader::CertificateReloader(EpollEventLoop& loop, const ClusterConfig& config,
                                         std::string node_name, TlsContext node_context,
                                         TlsContext client_context)
    : config_(config),
      node_name_(std::move(node_name)),
      node_context_(std::move(node_context)),
      client_context_(std::move(client_context)),
      signal_watch_(loop.get_poller(), {SIGHUP}, [this] { handle_signal(); }) {}

void CertificateReloader::handle_signal() const {
  if (!config_.tls_directory) {
    spdlog::info("SIGHUP: no certificates to reload, because tls_directory is not set");
  } else if (const Result<void> result = reload_contexts()) {
    spdlog::info("SIGHUP: reloaded the certificates in {}", config_.tls_directory->native());
  } else {
    spdlog::error("SIGHUP: keeping the previous certificates: {}", result.error()->message);
  }
}

Result<void> CertificateReloader::reload_contexts() const {
  const TlsContext for_nodes =
      TRY(load_tls_context(config_, node_name_, TlsPeerVerification::kRequired));
  TRY(verify_own_certificate(for_nodes));
  const TlsContext for_clients =
      TRY(load_tls_context(config_, node_name_, TlsPeerVerification::kNone));
  replace_tls_context(node_context_, for_nodes);
  replace_tls_context(client_context_, for_clients);
  return {};
}

}  // namespace quorate
