//! The `synod` binary.

/// It takes the place of `malloc` too, so that RocksDB's memory is also given back.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads its settings from this symbol. Without a background thread it would return memory
/// only while allocating, so a process that went idle would stay at its peak.
#[unsafe(export_name = "malloc_conf")]
#[used]
static ALLOCATOR_SETTINGS: &[u8; 78] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:5000,narenas:8\0";

fn main() {
    synod::commands::main()
}
