//! The certificate files in a cluster's folder.
//!
//! `tls/authority/` holds the key and certificate of the authority that issues, and in `ca.pem` all
//! that are trusted. Each holder's folder has a copy of that file beside its own certificate and key,
//! and a copy of the list of revocations, once there are any.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use synod_config::TlsFiles;
use synod_config::{AdminConfig, Config, ConfigFile, RouterConfig};
use synod_net::{
    Authority, Certificate, CertificateInfo, CertificateOptions, Identity, generation, revocation_list,
};
use synod_types::{ClusterId, MemberId, Revocations, Serial};

use super::Folder;

const AUTHORITY: &str = "tls/authority";

impl Folder {
    /// Everyone whose certificate is kept here.
    pub fn holders(&self) -> Vec<Identity> {
        let members = self.members().into_iter().map(Identity::Member);
        let binlog = self.binlog_file().exists().then_some(Identity::Binlog);
        members.chain([Identity::Router]).chain(binlog).chain([Identity::Admin]).collect()
    }

    /// Everyone whose key is here, with or without a configuration.
    pub fn key_holders(&self) -> impl Iterator<Item = Identity> {
        let members = (1..=MemberId::MAX).map(MemberId::new).map(Identity::Member);
        let all = members.chain([Identity::Router, Identity::Binlog, Identity::Admin]);
        all.filter(|&holder| self.files_of(holder).key.exists())
    }

    /// The cluster that a holder's configuration names, if that can be read.
    pub fn cluster_of(&self, holder: Identity) -> Option<ClusterId> {
        match holder {
            Identity::Member(member) => {
                Config::load_as_written(self.member_file(member)).map(|it| it.cluster)
            }
            Identity::Admin => AdminConfig::load_as_written(self.admin_file()).map(|it| it.cluster),
            Identity::Router => RouterConfig::load_as_written(self.router_file()).map(|it| it.cluster),
            Identity::Binlog => RouterConfig::load_as_written(self.binlog_file()).map(|it| it.cluster),
        }
        .ok()
    }

    /// The folder with a holder's certificate, its key, and the authorities that it trusts.
    pub fn tls_folder(&self, holder: Identity) -> PathBuf {
        match holder {
            Identity::Member(member) => self.member_folder(member).join("tls"),
            Identity::Admin => self.path().join("tls/admin"),
            Identity::Router => self.path().join("tls/router"),
            Identity::Binlog => self.path().join("tls/binlog"),
        }
    }

    /// Whether the key that issues certificates is here.
    pub fn has_authority(&self) -> bool {
        self.authority_files().key.exists()
    }

    /// The authority that issues certificates.
    pub fn authority(&self, cluster: ClusterId) -> Result<Authority> {
        let files = self.authority_files();
        Ok(Authority::load(cluster, Certificate { certificate: read(&files.cert)?, key: read(&files.key)? })?)
    }

    /// Makes an authority that issues all certificates from now on. Earlier ones stay trusted.
    pub fn create_authority(&self, cluster: ClusterId) -> Result<Authority> {
        let (authority, files) = (Authority::generate(cluster)?, self.authority_files());
        let earlier = if files.ca.exists() { read(&files.ca)? } else { String::new() };
        write_secret(&files.ca, &(earlier + &authority.own().certificate))?;
        write_secret(&files.cert, &authority.own().certificate)?;
        write_secret(&files.key, &authority.own().key)?;
        Ok(authority)
    }

    /// Whether an earlier authority is still trusted beside the one that issues.
    pub fn is_replacing_authority(&self) -> Result<bool> {
        let files = self.authority_files();
        Ok(read(&files.ca)? != read(&files.cert)?)
    }

    /// Trusts no authority but the one that issues.
    pub fn drop_earlier_authorities(&self) -> Result<()> {
        let files = self.authority_files();
        write_secret(&files.ca, &read(&files.cert)?)
    }

    /// Gives `holder` the present list of trusted authorities.
    pub fn hand_out_trust(&self, holder: Identity) -> Result<()> {
        write_secret(&self.files_of(holder).ca, &read(&self.authority_files().ca)?)
    }

    /// The revocations that are recorded here.
    pub fn revocations(&self) -> Result<Revocations> {
        Ok(revocation_list::read(&self.revocation_file(Identity::Admin))?)
    }

    /// Adds to the recorded revocations, in the folder of every holder. Returns all the revocations that there are now.
    pub fn record_revocations(&self, revoked: &Revocations) -> Result<Revocations> {
        let all = self.revocations()?.union(revoked);
        for holder in self.holders().into_iter().filter(|&holder| self.has_certificate(holder)) {
            self.write_revocations(holder, &all)?;
        }
        Ok(all)
    }

    /// Whether a certificate of `holder` is kept here.
    pub fn has_certificate(&self, holder: Identity) -> bool {
        self.files_of(holder).cert.exists()
    }

    /// What the certificate that is kept here for `holder` says.
    pub fn certificate(&self, holder: Identity) -> Result<CertificateInfo> {
        Ok(CertificateInfo::from_pem(&read(&self.files_of(holder).cert)?)?)
    }

    /// The hosts that that certificate names.
    pub(super) fn certified_hosts(&self, holder: Identity) -> Result<Vec<String>> {
        Ok(CertificateOptions::renewing(&read(&self.files_of(holder).cert)?)?.hosts)
    }

    /// Replaces a holder's certificate and key. The new serial is higher than the old, and `at_least`. It also rises with
    /// the clock, and so is above those that another copy of this folder has issued.
    pub fn renew(
        &self,
        authority: &Authority,
        holder: Identity,
        at_least: Serial,
        lifetime: Duration,
    ) -> Result<()> {
        let next = CertificateOptions::renewing(&read(&self.files_of(holder).cert)?)?;
        let now = u32::try_from(UNIX_EPOCH.elapsed()?.as_secs()).ok().filter(|&it| it < Serial::LAST_SECOND);
        let mut serial = next.serial.max(at_least);
        serial.renewal = serial.renewal.max(now.context("this machine's clock is decades ahead")?);
        self.issue(authority, holder, &CertificateOptions { serial, lifetime, ..next })
    }

    pub(super) fn issue(
        &self,
        authority: &Authority,
        holder: Identity,
        options: &CertificateOptions,
    ) -> Result<()> {
        let (issued, files) = (authority.issue(holder, options)?, self.files_of(holder));
        self.hand_out_trust(holder)?;
        self.write_revocations(holder, &self.revocations()?)?;
        write_secret(&files.cert, &issued.certificate)?;
        write_secret(&files.key, &issued.key)
    }

    /// Copies what the machine of `holder` needs to the same place in `to`: one configuration file, the files
    /// that it names and one certificate, but no data and nobody else's key.
    pub fn export(&self, holder: Identity, to: &Folder) -> Result<()> {
        let files = |folder: &Folder| {
            let TlsFiles { ca, cert, key } = folder.files_of(holder);
            let config = match holder {
                Identity::Member(member) => folder.member_file(member),
                Identity::Admin => folder.admin_file(),
                Identity::Router => folder.router_file(),
                Identity::Binlog => folder.binlog_file(),
            };
            [config, ca, cert, key]
        };
        files(self).iter().zip(files(to)).try_for_each(|(from, to)| write_secret(&to, &read(from)?))?;
        if let Identity::Member(member) = holder {
            self.copy_named_files(member, to, member)?;
        }
        self.pass_on_generation(files(to)[0].parent().expect("it is inside the folder"))?;
        let forced_epoch =
            |folder: &Self, holder| generation::forced_epoch_beside(&folder.files_of(holder).ca);
        if forced_epoch(self, Identity::Admin).exists() {
            write_secret(&forced_epoch(to, holder), &read(&forced_epoch(self, Identity::Admin))?)?;
        }
        to.write_revocations(holder, &self.revocations()?)
    }

    fn write_revocations(&self, holder: Identity, revoked: &Revocations) -> Result<()> {
        if *revoked == Revocations::default() {
            return Ok(());
        }
        write_secret(&self.revocation_file(holder), &revocation_list::format(revoked))
    }

    fn revocation_file(&self, holder: Identity) -> PathBuf {
        revocation_list::beside(&self.files_of(holder).ca)
    }

    fn files_of(&self, holder: Identity) -> TlsFiles {
        TlsFiles::in_folder(self.tls_folder(holder))
    }

    fn authority_files(&self) -> TlsFiles {
        TlsFiles::in_folder(self.path().join(AUTHORITY))
    }
}

/// Adds to the revocations that go with one CA file.
pub fn record_revocations_beside(ca: &Path, revoked: &Revocations) -> Result<()> {
    let file = revocation_list::beside(ca);
    write_secret(&file, &revocation_list::format(&revocation_list::read(&file)?.union(revoked)))
}

fn read(file: &Path) -> Result<String> {
    fs::read_to_string(file)
        .with_context(|| format!("cannot read {}; use the folder that `synod init` wrote", file.display()))
}

/// Durably and atomically writes a file that only its owner can read.
pub(super) fn write_secret(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let (folder, draft) =
            (path.parent().expect("it is inside the cluster's folder"), path.with_extension("new"));
        fs::create_dir_all(folder)?;
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
