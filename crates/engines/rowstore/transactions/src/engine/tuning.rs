//! RocksDB's settings, each with its reason.

use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, Env, LogLevel};

use crate::Options;

/// One write buffer is being filled, one is being flushed, and two more ride out a slow disk.
const WRITE_BUFFERS: usize = 4;

/// The share of a write buffer that its filter takes.
const BUFFER_FILTER_RATIO: f64 = 0.02;

/// One of these jobs flushes, and the rest compact.
const BACKGROUND_JOBS: i32 = 4;

pub(super) const FILE_BYTES: u64 = 128 << 20;

/// About what a full file of rows of 100 bytes pins while it is open.
const PINNED_BYTES_PER_FILE: usize = 64 << 10;
const MIN_OPEN_FILES: usize = 4096;

/// The room that the compactions of a large store take at once. Each merges one file with the ten or so that
/// it overlaps in the next level. This is not a limit: a backlog in level 0 can be larger.
pub(super) const COMPACTION_BYTES: u64 = (BACKGROUND_JOBS as u64 - 1) * 11 * FILE_BYTES;

/// Compaction gets about a thirtieth of a core that commits want too. `SCHED_IDLE` would give it
/// next to nothing, and flushes are left alone: writes soon wait for those.
const COMPACTION_NICENESS: i32 = 15;

/// The log node may share the disk, and its fsync waits for all that is queued there. So a flush or a
/// compaction hands over a step at a time, once the disk has taken the last. It allocates nothing
/// ahead, because what it did not use would be discarded all at once. The Rust crate has no setters for these.
const GENTLE_WRITES: &str = "strict_bytes_per_sync=true;allow_fallocate=false";
const WRITE_STEP_BYTES: u64 = 256 << 10;

/// A long row starts a block of its own, or else reading a short row before it would read that too. RocksDB
/// also shrinks the partitions of its filters by that deviation, to a hundredth of `metadata_block_size`. At the
/// default size each would cover 50 keys, and their index, which is pinned in memory, would crowd out the rows.
const BLOCKS: &str = "block_based_table_factory={block_size_deviation=99;metadata_block_size=65536}";

/// Starts the process's compaction threads, which inherit the priority of the thread that does so.
/// If that fails, RocksDB starts them later at the usual priority.
fn start_compaction_threads() {
    let start = || {
        _ = rustix::process::nice(COMPACTION_NICENESS);
        _ = Env::new().map(|mut env| env.set_low_priority_background_threads(BACKGROUND_JOBS - 1));
    };
    _ = std::thread::Builder::new().spawn(start).map(|thread| thread.join());
}

fn buffer_bytes(options: &Options) -> usize {
    options.write_buffer_bytes() / WRITE_BUFFERS
}

/// Every file should stay open, since opening one takes several reads. But each pins the top of its index and its filter in
/// the block cache, so a small cache allows fewer.
pub(super) fn open_files(options: &Options) -> usize {
    options.open_files.min((options.block_cache_bytes() / PINNED_BYTES_PER_FILE).max(MIN_OPEN_FILES))
}

fn staggered_buffer_bytes(options: &Options) -> usize {
    options.staggered(buffer_bytes(options) as u64) as usize
}

pub(super) fn buffer_filter_bytes(options: &Options) -> u64 {
    (staggered_buffer_bytes(options) as f64 * BUFFER_FILTER_RATIO) as u64
}

pub(super) fn for_store(options: &Options) -> rocksdb::Options {
    start_compaction_threads();
    let mut db = common(open_files(options)).get_options_from_string(GENTLE_WRITES).expect("valid options");
    db.set_bytes_per_sync(WRITE_STEP_BYTES);
    db.set_writable_file_max_buffer_size(WRITE_STEP_BYTES);
    db.create_if_missing(true);
    db.set_atomic_flush(true);
    db.set_block_based_table_factory(&tables(options.block_cache_bytes()));
    // This returns a copy that keeps none of the bindings' own handles alive.
    let mut db = db.get_options_from_string(BLOCKS).expect("valid options");

    db.set_env(super::cold::env());
    db.set_write_buffer_size(staggered_buffer_bytes(options));
    db.set_max_write_buffer_number(WRITE_BUFFERS as i32);
    // Every insert first asks for a key that is not there. A filter answers without a search.
    db.set_memtable_whole_key_filtering(true);
    db.set_memtable_prefix_bloom_ratio(BUFFER_FILTER_RATIO);
    // One thread writes, in key order, so each insert can start from where the last one ended.
    db.set_allow_concurrent_memtable_write(false);

    // Compaction may fall far behind before it slows writes: a burst costs disk, not latency.
    db.set_max_background_jobs(BACKGROUND_JOBS);
    db.set_level_zero_slowdown_writes_trigger(48);
    db.set_level_zero_stop_writes_trigger(64);
    db.set_max_bytes_for_level_base(8 * buffer_bytes(options) as u64);
    db.set_target_file_size_base(FILE_BYTES);
    // The newest files are rewritten soon, so they are not worth compressing.
    db.set_compression_per_level(&[DBCompressionType::None, DBCompressionType::Lz4]);
    // A reader that happens to be the last user of a file leaves deleting it to the background.
    db.set_avoid_unnecessary_blocking_io(true);
    db
}

/// The options for a scrub. Its cache is tiny, so that its reads really go to the files.
pub(super) fn for_scrub() -> rocksdb::Options {
    let mut db = common(64);
    db.set_block_based_table_factory(&tables(1 << 20));
    db
}

fn common(open_files: usize) -> rocksdb::Options {
    let mut db = rocksdb::Options::default();
    // Opening must not visit every file, or restarts would grow with the data.
    db.set_max_open_files(open_files.try_into().unwrap_or(i32::MAX));
    db.set_skip_stats_update_on_db_open(true);
    db.set_max_file_opening_threads(2);
    db.set_max_manifest_file_size(32 << 20);
    // The default of 4 MiB would be nearly all that an empty store takes, on a machine with hundreds.
    db.set_manifest_preallocation_size(64 << 10);
    // An idle store should do nothing at all.
    db.set_stats_dump_period_sec(0);
    db.set_stats_persist_period_sec(0);
    db.set_log_level(LogLevel::Warn);
    db.set_max_log_file_size(4 << 20);
    db.set_keep_log_file_num(2);
    db
}

fn tables(cache_bytes: usize) -> BlockBasedOptions {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_lru_cache(cache_bytes));
    tables.set_bloom_filter(10.0, false);
    // Indexes and filters grow with the data, so they are paged through the cache like the rows.
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_pin_top_level_index_and_filter(true);
    tables.set_pin_l0_filter_and_index_blocks_in_cache(true);
    tables
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_that_files_pin_is_a_small_part_of_their_filters() {
        const ROWS: u32 = 200_000;
        let dir = tempfile::tempdir().unwrap();
        let db = rocksdb::DB::open(&for_store(&Options::default()), dir.path()).unwrap();
        (0..ROWS).for_each(|id| db.put(id.to_be_bytes(), b"row").unwrap());
        db.flush().unwrap();
        db.compact_range::<&[u8], &[u8]>(None, None);
        drop(db);

        let db = rocksdb::DB::open(&for_store(&Options::default()), dir.path()).unwrap();
        db.get(7u32.to_be_bytes()).unwrap().unwrap();
        let pinned = db.property_int_value(rocksdb::properties::BLOCK_CACHE_PINNED_USAGE).unwrap().unwrap();
        assert!(pinned < u64::from(ROWS) / 10, "{pinned} bytes");
    }
}
