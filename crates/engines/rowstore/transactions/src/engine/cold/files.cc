// A RocksDB file system that asks Rust before each read of a table file. See files.rs.

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

// These two mirror the types of the same names in files.rs.
enum class Verdict : int { Read, Copied, Refused };

struct Hooks {
  const void* (*open)(const char* path);
  Verdict (*read)(const void* file, uint64_t offset, size_t length, char* into);
  void (*close)(const void* file);
};

// What RocksDB's C interface means by this name.
struct rocksdb_env_t {
  Env* rep;
  bool is_default;
};

namespace {

IOStatus refusal() { return IOStatus::IOError("the lookup may not wait for the disk"); }

using Handle = std::unique_ptr<const void, void (*)(const void*)>;

class HookedFile : public FSRandomAccessFileOwnerWrapper {
 public:
  HookedFile(std::unique_ptr<FSRandomAccessFile> file, Handle handle, Hooks hooks)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), handle_(std::move(handle)), hooks_(hooks) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& options, Slice* result, char* into,
                IODebugContext* debug) const override {
    switch (hooks_.read(handle_.get(), offset, length, into)) {
      case Verdict::Read:
        return target()->Read(offset, length, options, result, into, debug);
      case Verdict::Copied:
        *result = Slice(into, length);
        return IOStatus::OK();
      default:
        *result = Slice();
        return refusal();
    }
  }

 private:
  Handle handle_;
  Hooks hooks_;
};

class HookedFileSystem : public FileSystemWrapper {
 public:
  explicit HookedFileSystem(Hooks hooks) : FileSystemWrapper(FileSystem::Default()), hooks_(hooks) {}

  const char* Name() const override { return "SynodFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* result, IODebugContext* debug) override {
    Handle handle(hooks_.open(path.c_str()), hooks_.close);
    if (!handle) return refusal();
    IOStatus status = target()->NewRandomAccessFile(path, options, result, debug);
    if (status.ok()) *result = std::make_unique<HookedFile>(std::move(*result), std::move(handle), hooks_);
    return status;
  }

 private:
  Hooks hooks_;
};

}  // namespace

extern "C" rocksdb_env_t* synod_hooked_env(Hooks hooks) {
  return new rocksdb_env_t{NewCompositeEnv(std::make_shared<HookedFileSystem>(hooks)).release(), false};
}
