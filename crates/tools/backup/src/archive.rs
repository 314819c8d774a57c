//! One cluster's files in a place, each in an envelope that shows whether it is whole and belongs there.
//!
//! ```text
//! magic: 8 | version: u32 | header length: u32 | header | body | XXH3-128 of all before
//! ```
//!
//! The header is JSON, and so can gain fields. The body is one LZ4 block, after its size as a `u32`.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_types::{ClusterId, Position};
use xxhash_rust::xxh3::xxh3_128;

use crate::copies::{CATALOG, cluster_of};
use crate::{Catalog, Error, Place, Result};

const MAGIC: &[u8; 8] = b"SynodArc";

/// Raised only for a change that an older build must not pass over. It covers the bodies too.
const VERSION: u32 = 1;

pub(crate) const BACKUPS: &str = "backups";
pub(crate) const LOG: &str = "log";

#[derive(Serialize, Deserialize)]
struct Header {
    cluster: ClusterId,
    file: String,
    /// Of a segment: the records that were known to be void when it was written. An earlier build does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    voids: Option<Vec<Position>>,
}

/// A place that is known to hold an archive of one cluster. Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    pub(crate) place: Place,
    cluster: ClusterId,
}

impl Archive {
    /// The archive in `place`, whichever cluster's it is.
    pub async fn open(place: Place) -> Result<Self> {
        let cluster = cluster_of(&place).await?;
        Ok(Self { place, cluster })
    }

    /// The archive of `cluster` in `place`. A new one starts with the catalog that `first` gives.
    pub(crate) async fn open_or_begin(
        place: Place,
        cluster: ClusterId,
        first: impl AsyncFnOnce() -> Result<Catalog>,
    ) -> Result<Self> {
        let archive = match Self::open(place.clone()).await {
            Err(Error::NoArchive(_)) => match first().await {
                Ok(catalog) => {
                    let sealed = seal(cluster, CATALOG, &to_json(&catalog));
                    place.update(CATALOG, async |found| Ok(found.is_none().then(|| sealed.clone()))).await?;
                    Self::open(place).await?
                }
                // The reason may be that another process has begun the archive meanwhile.
                Err(refusal) => Self::open(place).await.map_err(|_| refusal)?,
            },
            opened => opened?,
        };
        if archive.cluster != cluster {
            let place = archive.place.name().into();
            return Err(Error::Foreign { place, found: archive.cluster, expected: cluster });
        }
        archive.settled_catalog().await?;
        Ok(archive)
    }

    /// The cluster that it is of.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Its folder, unless it is in a bucket.
    pub fn folder(&self) -> Option<&std::path::Path> {
        self.place.folder()
    }

    pub(crate) async fn write(&self, file: &str, body: Vec<u8>) -> Result<()> {
        self.write_with_voids(file, None, body).await
    }

    pub(crate) async fn write_with_voids(
        &self,
        file: &str,
        voids: Option<Vec<Position>>,
        body: Vec<u8>,
    ) -> Result<()> {
        let header = Header { cluster: self.cluster, file: file.into(), voids };
        self.place.put(file, blocking(move || seal_under(&header, &body)).await).await
    }

    pub(crate) async fn read_voids(&self, file: &str) -> Result<Option<Vec<Position>>> {
        let sealed = self.place.get(file).await?.ok_or_else(|| Error::Missing(self.place.describe(file)))?;
        Ok(take_apart(&self.place, file, &sealed)?.0.voids)
    }

    pub(crate) async fn write_json(&self, file: &str, value: &impl Serialize) -> Result<()> {
        self.write(file, to_json(value)).await
    }

    pub(crate) async fn read(&self, file: &str) -> Result<Vec<u8>> {
        let (this, name, sealed) = (self.clone(), file.to_owned(), self.place.get(file).await?);
        blocking(move || this.body_of(&name, sealed)).await
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, file: &str) -> Result<T> {
        self.parse(file, &self.read(file).await?)
    }

    pub(crate) fn unseal_json<T: DeserializeOwned>(&self, file: &str, sealed: Option<Bytes>) -> Result<T> {
        self.parse(file, &self.body_of(file, sealed)?)
    }

    pub(crate) fn damaged(&self, file: &str, why: &'static str) -> Error {
        Error::Damaged { file: self.place.describe(file), why }
    }

    fn parse<T: DeserializeOwned>(&self, file: &str, body: &[u8]) -> Result<T> {
        serde_json::from_slice(body).map_err(|_| self.damaged(file, "it is not what its name says"))
    }

    fn body_of(&self, file: &str, sealed: Option<Bytes>) -> Result<Vec<u8>> {
        let sealed = sealed.ok_or_else(|| Error::Missing(self.place.describe(file)))?;
        match unseal(&self.place, file, &sealed)? {
            (cluster, body) if cluster == self.cluster => Ok(body),
            _ => Err(self.damaged(file, "it belongs to another cluster")),
        }
    }
}

pub(crate) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("plain data encodes")
}

pub(crate) fn seal(cluster: ClusterId, file: &str, body: &[u8]) -> Bytes {
    seal_under(&Header { cluster, file: file.into(), voids: None }, body)
}

fn seal_under(header: &Header, body: &[u8]) -> Bytes {
    let header = to_json(header);
    let [version, length] = [VERSION, header.len() as u32].map(u32::to_le_bytes);
    let mut sealed =
        [&MAGIC[..], &version, &length, &header, &lz4_flex::compress_prepend_size(body)].concat();
    sealed.extend(xxh3_128(&sealed).to_le_bytes());
    sealed.into()
}

pub(crate) fn unseal(place: &Place, file: &str, sealed: &[u8]) -> Result<(ClusterId, Vec<u8>)> {
    take_apart(place, file, sealed).map(|(header, body)| (header.cluster, body))
}

fn take_apart(place: &Place, file: &str, sealed: &[u8]) -> Result<(Header, Vec<u8>)> {
    let damaged = |why| Error::Damaged { file: place.describe(file), why };
    let (checked, _) = sealed
        .split_last_chunk()
        .filter(|(checked, checksum)| xxh3_128(checked) == u128::from_le_bytes(**checksum))
        .ok_or_else(|| damaged("it was cut short or altered"))?;
    let malformed = || damaged("it is not a file of an archive");
    let (version, rest) = checked.strip_prefix(MAGIC).and_then(take_number).ok_or_else(malformed)?;
    if version != VERSION {
        return Err(Error::Incompatible { file: place.describe(file), version });
    }
    let split = take_number(rest).and_then(|(length, rest)| rest.split_at_checked(length as usize));
    let (header, body) = split.ok_or_else(malformed)?;
    let header: Header = serde_json::from_slice(header).map_err(|_| malformed())?;
    if header.file != file {
        return Err(damaged("it was written under another name"));
    }
    Ok((header, lz4_flex::decompress_size_prepended(body).map_err(|_| malformed())?))
}

fn take_number(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(number, rest)| (u32::from_le_bytes(*number), rest))
}

/// Runs `work` on a thread where it may compute or wait for long.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed_by_hand(version: u32, header: &str) -> Vec<u8> {
        let numbers = [version, header.len() as u32].map(u32::to_le_bytes).concat();
        let mut sealed = [b"SynodArc", &numbers[..], header.as_bytes(), b"\x02\0\0\0\x20hi"].concat();
        sealed.extend(xxh3_128(&sealed).to_le_bytes());
        sealed
    }

    #[test]
    fn version_one_keeps_its_bytes_and_may_gain_fields_and_a_later_version_is_refused() {
        let place = Place::open(".").unwrap();
        assert_eq!(seal(ClusterId(7), "a", b"hi"), sealed_by_hand(1, r#"{"cluster":7,"file":"a"}"#));
        let grown = r#"{"cluster":7,"file":"a","written_by":"0.2"}"#;
        assert_eq!(unseal(&place, "a", &sealed_by_hand(1, grown)).unwrap(), (ClusterId(7), b"hi".into()));
        let later = unseal(&place, "a", &sealed_by_hand(2, grown));
        assert!(matches!(later, Err(Error::Incompatible { version: 2, .. })));
    }

    #[test]
    fn every_flipped_bit_every_cut_and_another_name_are_damage() {
        let (place, sealed) = (Place::open(".").unwrap(), seal(ClusterId(7), "a", b"pay Ada 5"));
        let is_damage =
            |file, bytes: &[u8]| matches!(unseal(&place, file, bytes), Err(Error::Damaged { .. }));
        assert!(is_damage("b", &sealed));
        for bit in 0..sealed.len() * 8 {
            let mut altered = sealed.to_vec();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damage("a", &altered) && is_damage("a", &sealed[..bit / 8]), "bit {bit}");
        }
    }
}
