// Checks one table file by itself. See check.rs.

#include <cstring>

#include "rocksdb/sst_file_reader.h"

// Returns null if the file is sound, or else RocksDB's message, which the caller must free.
extern "C" char* synod_check_table_file(const char* path) {
  rocksdb::SstFileReader file{rocksdb::Options()};
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.readahead_size = 256 << 10;
  rocksdb::Status status = file.Open(path);
  // The first pass covers filters and indexes too. The second decompresses each block and steps through its rows.
  if (status.ok()) status = file.VerifyChecksum(options);
  if (status.ok()) status = file.VerifyNumEntries(options);
  return status.ok() ? nullptr : strdup(status.ToString().c_str());
}
