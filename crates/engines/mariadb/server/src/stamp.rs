//! How InnoDB stores where in the log its rows are.

use std::fmt;
use std::str::FromStr;

use synod_types::{Checksum, Epoch, Position, Tip, TxnId};

/// With each commit InnoDB stores a position and 16 more bytes, meant for a cluster's UUID, in the same atomic
/// write as the rows. Those bytes here hold the transaction's epoch and the running checksum, so a data directory
/// or a backup of one always says which log it was made from.
///
/// As text it is `UUID:POSITION`, which is how the server and `mariadb-backup` print it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// The epoch and the checksum, both big-endian.
    pub uuid: [u8; 16],
    /// The position.
    pub position: Position,
}

impl Stamp {
    /// The stamp of the transaction with which `tip` ends.
    pub fn of(tip: Tip) -> Self {
        let uuid = (u128::from(tip.id.epoch.0) << 64 | u128::from(tip.checksum.0)).to_be_bytes();
        Self { uuid, position: tip.position }
    }

    /// The tip, but for its time and the number in its ID, for which there is no room. See [`Tip::is_same_chain`].
    pub fn tip(self) -> Tip {
        if self.position == Position(0) {
            return Tip::default();
        }
        let uuid = u128::from_be_bytes(self.uuid);
        let id = TxnId { epoch: Epoch((uuid >> 64) as u64), number: 0 };
        Tip { position: self.position, id, checksum: Checksum(uuid as u64), ..Tip::default() }
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hex = format!("{:032x}", u128::from_be_bytes(self.uuid));
        let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &hex[range]);
        write!(f, "{}:{}", groups.join("-"), self.position.0)
    }
}

impl FromStr for Stamp {
    type Err = &'static str;

    /// The server's -1, for no position, is the empty log.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (uuid, position) = text.split_once(':')?;
            let uuid = u128::from_str_radix(&uuid.replace('-', ""), 16).ok()?.to_be_bytes();
            Some(Self { uuid, position: Position(position.parse::<i64>().ok()?.max(0) as u64) })
        };
        parse().ok_or("not a UUID and a position")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tip_comes_back_from_the_servers_text() {
        let id = TxnId { epoch: Epoch(21), number: 7 };
        let tip =
            Tip { position: Position(900), id, checksum: Checksum(0xfedc_ba98_7654_3210), ..Tip::default() };
        let text = "00000000-0000-0015-fedc-ba9876543210:900";
        assert_eq!(Stamp::of(tip).to_string(), text);
        assert!(text.parse::<Stamp>().unwrap().tip().is_same_chain(tip));
        assert_eq!("00000000-0000-0000-0000-000000000000:-1".parse::<Stamp>().unwrap().tip(), Tip::default());
    }
}
