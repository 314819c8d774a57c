//! The checksum in the header of each page of a table or an index. It is part of PostgreSQL's format, and the same in 15 to 18.

/// Where the header has it.
const AT: usize = 8;
const FNV_PRIME: u32 = 16_777_619;
/// The page's words are dealt out to 32 hashes, which start from these values.
const SEEDS: [u32; 32] = [
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
];

/// What a page's checksum depends on, by the control file.
#[derive(Clone, Copy)]
pub struct Checksums {
    pub page_bytes: usize,
    pub pages_per_file: u32,
}

impl Checksums {
    /// The number in its table of the first page in the file `name`, unless that file has no checksums.
    pub fn first_page_of(self, name: &str) -> Option<u32> {
        let (name, file) = name.split_once('.').unwrap_or((name, "0"));
        let table = ["_fsm", "_vm", "_init"].iter().find_map(|fork| name.strip_suffix(fork)).unwrap_or(name);
        table.parse::<u32>().and(file.parse::<u32>()).ok()?.checked_mul(self.pages_per_file)
    }
}

/// Whether `page` has the right checksum for the page with this `number` in its table.
pub fn is_right(page: &[u8], number: u32) -> bool {
    page[AT..AT + 2] == of(page, number).to_ne_bytes()
}

fn of(page: &[u8], number: u32) -> u16 {
    // Two more rounds of zeros follow the page.
    let mut bytes = [page, &[0; 2 * size_of_val(&SEEDS)]].concat();
    bytes[AT..AT + 2].fill(0);
    let mut hashes = SEEDS;
    for round in bytes.as_chunks().0.chunks_exact(SEEDS.len()) {
        for (hash, &word) in hashes.iter_mut().zip(round) {
            let mixed = *hash ^ u32::from_ne_bytes(word);
            *hash = mixed.wrapping_mul(FNV_PRIME) ^ (mixed >> 17);
        }
    }
    (hashes.iter().fold(number, |all, hash| all ^ hash) % 65_535 + 1) as u16
}

/// Gives `page` its checksum.
#[cfg(test)]
pub fn seal(page: &mut [u8], number: u32) {
    let checksum = of(page, number);
    page[AT..AT + 2].copy_from_slice(&checksum.to_ne_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_of_lasting_tables_are_checked_and_their_pages_count_on_from_file_to_file() {
        let first = |name| Checksums { page_bytes: 8192, pages_per_file: 100 }.first_page_of(name);
        assert_eq!(["7", "7.2", "7_vm", "7_fsm.1", "7_init"].map(first), [0, 200, 0, 100, 0].map(Some));
        assert_eq!(["t3_7", "7.bak", "7_old", "pg_internal.init.7", "PG_VERSION"].map(first), [None; 5]);
    }
}
