use synod_postgres_shared::SEGMENT_BYTES;

use super::*;

const HEAP: (u8, u8) = (10, 0);
const COMMIT: (u8, u8) = (1, 0x80);
const ABORT: (u8, u8) = (1, 0x20);
const NOOP: (u8, u8) = (0, 0x20);
const SWITCH: (u8, u8) = (0, 0x40);

/// Lays records out on pages, as the server does.
struct Wal {
    start: Lsn,
    bytes: Vec<u8>,
}

impl Wal {
    fn at(start: u64) -> Self {
        Self { start: Lsn(start), bytes: Vec::new() }
    }

    fn end(&self) -> Lsn {
        self.start + self.bytes.len() as u64
    }

    fn add(&mut self, (resource_manager, operation): (u8, u8), xid: u32, data: &[u8]) -> Lsn {
        let length = (HEADER_BYTES + data.len()) as u32;
        let header =
            [&length.to_ne_bytes()[..], &xid.to_ne_bytes(), &[0; 8], &[operation, resource_manager, 0, 0]]
                .concat();
        let checksum = crc32c::crc32c_append(crc32c::crc32c(data), &header);
        for byte in [&header[..], &checksum.to_ne_bytes(), data].concat() {
            let at = self.end();
            if at == at.page_start() {
                self.bytes.extend([[0; 8], at.0.to_ne_bytes()].concat());
                self.pad_to(at.page_header_end());
            }
            self.bytes.push(byte);
        }
        self.pad_to(self.end().round_up(8));
        self.end()
    }

    fn add_note(&mut self, xid: u32, number: u64) {
        self.add(NOOP, xid, &[&[255, 16][..], &IdNote { number }.encode()].concat());
    }

    fn pad_to(&mut self, end: Lsn) {
        self.bytes.resize((end - self.start) as usize, 0);
    }

    /// Feeds it to a cutter `step` bytes at a time.
    fn cut(&self, step: usize) -> Vec<Piece> {
        let mut cutter = Cutter::new(self.start);
        self.bytes.chunks(step).for_each(|chunk| cutter.feed(chunk).unwrap());
        std::iter::from_fn(|| cutter.pop()).collect()
    }
}

fn end_of(piece: &Piece) -> Lsn {
    piece.start + piece.wal.len() as u64
}

#[test]
fn each_commit_ends_a_piece_with_its_number_wherever_pages_and_reads_end() {
    for offset in (0..200).step_by(8) {
        let mut wal = Wal::at(SEGMENT_BYTES - offset);
        wal.add_note(7, 70);
        wal.add_note(8, 80);
        wal.add_note(9, 90);
        wal.add(ABORT, 9, &[]);
        let commits = [
            (wal.add(COMMIT, 8, &[1; 9]), Some(80)),
            (wal.add(COMMIT, 7, &[]), Some(70)),
            (wal.add(COMMIT, 9, &[]), None),
        ];
        for step in [1, 13, 1000] {
            let pieces = wal.cut(step);
            assert_eq!(Vec::from_iter(pieces.iter().flat_map(|piece| piece.wal.to_vec())), wal.bytes);
            let found = Vec::from_iter(pieces.iter().map(|piece| (end_of(piece), piece.number)));
            assert!(found.ends_with(&commits), "{found:?} at offset {offset}");
        }
    }
}

#[test]
fn a_huge_record_comes_in_parts_that_end_with_pages_and_only_once_it_is_whole() {
    let mut wal = Wal::at(SEGMENT_BYTES - 800);
    let end = wal.add(HEAP, 1, &vec![5; 3 << 20]);
    let mut cutter = Cutter::new(wal.start);
    let (most, last) = wal.bytes.split_at(wal.bytes.len() - 1);
    cutter.feed(most).unwrap();
    assert_eq!(cutter.pop(), None);
    cutter.feed(last).unwrap();
    let pieces = Vec::from_iter(std::iter::from_fn(|| cutter.pop()));
    let (last, parts) = pieces.split_last().unwrap();
    assert_eq!((parts.len(), last.ending, end_of(last)), (4, Ending::Record, end));
    assert!(
        parts.iter().all(|part| part.ending == Ending::Part && end_of(part) == end_of(part).page_start())
    );
}

/// Otherwise the barrier would let the switch record through, unchosen, while the rest of its segment is on its way.
#[test]
fn a_switch_is_cut_at_once_and_the_rest_of_its_segment_is_left_out() {
    let mut wal = Wal::at(SEGMENT_BYTES - 3 * PAGE_BYTES + 400);
    let switch_end = wal.add(SWITCH, 0, &[]);
    assert_eq!(wal.cut(1000)[0].ending, Ending::Switch);
    wal.bytes.resize((Lsn(SEGMENT_BYTES) - wal.start) as usize, 0xee);
    let end = wal.add(COMMIT, 1, &[]);
    for step in [7, 1 << 20] {
        let found = Vec::from_iter(wal.cut(step).iter().map(|piece| (piece.start, end_of(piece))));
        assert_eq!(found, [(wal.start, switch_end), (Lsn(SEGMENT_BYTES), end)]);
    }
}

#[test]
fn no_altered_record_comes_out_and_those_before_it_do() {
    let mut wal = Wal::at(PAGE_BYTES + 24);
    let good = wal.add(HEAP, 1, &[1; 8]);
    wal.add(COMMIT, 1, &[2; 16]);
    for at in (good - wal.start) as usize..wal.bytes.len() {
        let (mut altered, mut cutter) = (wal.bytes.clone(), Cutter::new(wal.start));
        altered[at] ^= 0x10;
        let _ = cutter.feed(&altered);
        assert_eq!(cutter.whole(), good, "byte {at}");
    }
}

#[test]
fn a_record_too_long_to_read_back_enters_no_log_but_is_not_the_end_of_stored_wal() {
    let (start, length) = (Lsn(SEGMENT_BYTES + 800), |bytes: u32| bytes.to_ne_bytes());
    assert!(Cutter::new(start).feed(&length(1020 << 20)).is_ok());
    assert!(Cutter::new(start).feed(&length((1020 << 20) + 1)).is_err());
    assert!(Cutter::of_stored(start).feed(&length(1 << 30)).is_ok());
}
