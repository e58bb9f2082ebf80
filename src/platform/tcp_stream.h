#pragma once

#include <memory>

#include "platform/io_scheduler.h"
#include "runtime/stream.h"

namespace quorate {

// Returns the Stream of a connected, non-blocking socket. One fiber may read while another writes.
// A write returns once its data is buffered, and closing the stream does not discard that data.
// The stream starts in plaintext, and supports TLS if tls is not null.
std::unique_ptr<Stream> create_tcp_stream(EpollEventLoop& loop, FileDescriptor descriptor,
                                          PeerKind peer_kind, TlsContext tls, TlsRole tls_role);

}  // namespace quorate
