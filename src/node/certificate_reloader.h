#pragma once

#include "node/cluster_config.h"
#include "platform/signal_watch.h"

namespace quorate {

// Reads a node's TLS files again at each SIGHUP. Open connections are unaffected.
class CertificateReloader {
 public:
  // config must outlive the reloader. The contexts are null if it has no tls_directory.
  CertificateReloader(EpollEventLoop& loop, const ClusterConfig& config, std::string node_name,
                      TlsContext node_context, TlsContext client_context);

  [[nodiscard]] const TlsContext& get_node_context() const { return node_context_; }
  [[nodiscard]] const TlsContext& get_client_context() const { return client_context_; }

 private:
  void handle_signal() const;
  // Replaces both contexts or neither.
  [[nodiscard]] Result<void> reload_contexts() const;

  const ClusterConfig& config_;
  std::string node_name_;
  TlsContext node_context_;
  TlsContext client_context_;
  SignalWatch signal_watch_;
};

}  // namespace quorate
