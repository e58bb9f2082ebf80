#include "platform/rocksdb_compaction_records.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <rocksdb/db.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/file.h"

namespace quorate {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kRecordPrefix = "compaction-";

struct RecordFile {
  std::uint32_t format_version = 1;
  CompactionRecord record;
  // Of the encoding of record.
  std::uint32_t checksum = 0;
};

std::string encode_record(const CompactionRecord& record) {
  return encode(RecordFile{.record = record, .checksum = compute_checksum(encode(record))});
}

Path get_record_path(const Path& directory, int job_id) {
  return directory / fmt::format("{}{}", kRecordPrefix, job_id);
}

// A failure, as on a full disk, leaves the previous contents of path.
void write_record(const Path& path, const CompactionRecord& record) {
  const Path temporary_path = path.native() + ".tmp";
  const Result<FileDescriptor> file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  if (!file || !write_at_offset(*file, temporary_path, 0, encode_record(record)) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    unlink(temporary_path.c_str());
  }
}

class CompactionRecorder final : public rocksdb::EventListener {
 public:
  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& job) override {
    CompactionRecord record;
    for (const std::string& input : job.input_files) {
      record.inputs.push_back(Path(input).filename());
    }
    const std::scoped_lock lock(mutex_);
    records_[job.job_id] = std::move(record);
  }

  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& table) override {
    const std::scoped_lock lock(mutex_);
    const auto entry = records_.find(table.job_id);
    if (entry == records_.end()) return;
    entry->second.outputs.push_back(Path(table.file_path).filename());
    write_record(get_record_path(table.db_name, table.job_id), entry->second);
  }

  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& job) override {
    const std::scoped_lock lock(mutex_);
    records_.erase(job.job_id);
    unlink(get_record_path(database->GetName(), job.job_id).c_str());
  }

 private:
  std::mutex mutex_;
  // By job id. Guarded by mutex_.
  std::map<int, CompactionRecord> records_;
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> create_compaction_recorder() {
  return std::make_shared<CompactionRecorder>();
}

bool is_compaction_record(const Path& file) {
  return file.filename().native().starts_with(kRecordPrefix);
}

std::optional<CompactionRecord> read_compaction_record(const Path& file) {
  const std::string contents = read_whole_file(file).value_or("");
  const Result<RecordFile> decoded = decode<RecordFile>(contents);
  if (!decoded || contents != encode_record(decoded->record)) return std::nullopt;
  return decoded->record;
}

}  // namespace quorate
