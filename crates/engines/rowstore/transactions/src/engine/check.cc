// Checks one table file by itself. See check.rs.

#include <cstring>

#include "rocksdb/filter_policy.h"
#include "rocksdb/sst_file_reader.h"
#include "rocksdb/table.h"

// Returns null if the file is sound, or else RocksDB's message, which the caller must free.
extern "C" char* synod_check_table_file(const char* path) {
  // Given a filter policy, opening the file reads all partitions of its filter.
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  rocksdb::Options file_options;
  file_options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  rocksdb::SstFileReader file(file_options);
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.readahead_size = 256 << 10;
  rocksdb::Status status = file.Open(path);
  // The first pass verifies every block's checksum. The second decompresses each block and steps through its rows.
  if (status.ok()) status = file.VerifyChecksum(options);
  if (status.ok()) status = file.VerifyNumEntries(options);
  return status.ok() ? nullptr : strdup(status.ToString().c_str());
}
