//! A trailer with which a file of outcomes outlasts damage to a few neighbouring bytes.
//!
//! After a force, no peer may be left to supply a damaged page. Earlier builds ignore what follows the checksum.

use xxhash_rust::xxh3::xxh3_128;

/// A file is cut into rows of this many bytes, and any damage within one row can be mended.
const ROW: usize = 64;
const HASH: usize = 16;
/// The search takes time by the square of a file's size, so a larger one is given up at once.
const MAX_BYTES: usize = 1 << 20;

/// `bytes`, followed by their parity and their hash.
pub fn add(bytes: &[u8]) -> Vec<u8> {
    [bytes, &parity(bytes), &xxh3_128(bytes).to_le_bytes()].concat()
}

/// The bytes that were given to [`add`], if they can be found again.
///
/// A wrong repair could call a commit `aborted`, and the file's own checksum is too short to rule that out after so many tries.
pub fn mend(file: &[u8]) -> Option<Vec<u8>> {
    let (rest, hash) = file.split_last_chunk::<HASH>().filter(|_| file.len() <= MAX_BYTES)?;
    let (bytes, stored) = rest.split_last_chunk::<ROW>()?;
    let (mut bytes, mut error) = (bytes.to_vec(), parity(bytes));
    toggle(&mut error, stored);
    for start in (0..bytes.len()).step_by(ROW) {
        toggle(&mut bytes[start..], &error);
        if xxh3_128(&bytes).to_le_bytes() == *hash {
            return Some(bytes);
        }
        toggle(&mut bytes[start..], &error);
    }
    None
}

fn parity(bytes: &[u8]) -> [u8; ROW] {
    let mut parity = [0; ROW];
    bytes.chunks(ROW).for_each(|row| toggle(&mut parity, row));
    parity
}

fn toggle(bytes: &mut [u8], mask: &[u8]) {
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}
