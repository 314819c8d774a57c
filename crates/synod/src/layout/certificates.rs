//! The certificate files in a cluster's folder.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use synod_config::TlsFiles;
use synod_net::{Authority, Certificate, Identity};
use synod_types::ClusterId;

use super::Folder;

const AUTHORITY: &str = "tls/authority";

impl Folder {
    pub(super) fn create_authority(&self, cluster: ClusterId) -> Result<Authority> {
        let authority = Authority::generate(cluster)?;
        let files = TlsFiles::in_folder(self.path().join(AUTHORITY));
        write_secret(&files.cert, &authority.own().certificate)?;
        write_secret(&files.key, &authority.own().key)?;
        Ok(authority)
    }

    pub(super) fn authority(&self, cluster: ClusterId) -> Result<Authority> {
        let files = TlsFiles::in_folder(self.path().join(AUTHORITY));
        let read = |file: &Path| {
            fs::read_to_string(file).with_context(|| {
                format!("cannot read {}; use the folder that `synod init` wrote", file.display())
            })
        };
        Ok(Authority::load(cluster, Certificate { certificate: read(&files.cert)?, key: read(&files.key)? })?)
    }
}

/// Issues a certificate into `base/relative`, and returns its files as seen from `base`.
pub(super) fn issue(
    authority: &Authority,
    identity: Identity,
    hosts: &[String],
    base: &Path,
    relative: &str,
) -> Result<TlsFiles> {
    let issued = authority.issue(identity, hosts)?;
    let files = TlsFiles::in_folder(base.join(relative));
    write_secret(&files.ca, &authority.own().certificate)?;
    write_secret(&files.cert, &issued.certificate)?;
    write_secret(&files.key, &issued.key)?;
    Ok(TlsFiles::in_folder(relative))
}

/// Durably writes a file that only its owner can read.
pub(super) fn write_secret(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let folder = path.parent().expect("it is inside the cluster's folder");
        fs::create_dir_all(folder)?;
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
