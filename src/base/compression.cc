#include "base/compression.h"

#include <zstd.h>

#include <memory>

#include "base/check.h"

namespace quorate {
namespace {

// Storage nodes compress beside their commits, so speed matters most.
constexpr int kCompressionLevel = 1;
constexpr std::size_t kMaxContentBytes = std::size_t{1} << 30U;

}  // namespace

std::string compress_bytes(std::string_view data) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(data.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), data.data(), data.size());
  CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

Result<std::string> decompress_bytes(std::string_view frame) {
  // The values that stand for errors are above the limit too.
  const std::size_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size > kMaxContentBytes) {
    return make_error(ErrorCode::kDataCorrupted, "invalid header of a compressed frame");
  }
  std::string data(content_size, '\0');
  const std::size_t size = ZSTD_decompress(data.data(), data.size(), frame.data(), frame.size());
  if (size == content_size) return data;
  return make_error(ErrorCode::kDataCorrupted, "invalid compressed frame: {}",
                    ZSTD_getErrorName(size));
}

}  // namespace quorate
