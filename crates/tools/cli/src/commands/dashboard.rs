//! `synod dashboard`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use synod_dashboard::{Dashboard, Login, Source, Tls};

use super::{Usage, fleet};
use crate::layout::Folder;
use crate::remote::Remote;
use crate::system;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of a cluster, or of a fleet
    #[arg(long, value_name = "D", required_unless_present = "config", conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// An admin.toml, or a member's synod.toml
    #[arg(long, value_name = "F")]
    config: Option<PathBuf>,
    /// Where to listen. Beyond loopback it takes a login, and TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:4399")]
    listen: SocketAddr,
    /// Ask browsers for this user name
    // It keeps others from seeing the page. It is off because the default address is loopback. Use it beyond loopback,
    // or on a shared machine. The gain was not measured. See journal/dashboard.md.
    #[arg(long, value_name = "U", requires = "password_file")]
    user: Option<String>,
    /// A file with that user's password, of at least 16 characters
    #[arg(long, value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
    /// Serve HTTPS, with this certificate chain in PEM
    // It keeps the login from being overheard. It is off because it needs a certificate that browsers trust. Use it
    // with a login, unless a proxy does TLS. The gain was not measured. See journal/dashboard.md.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Accept the login over plain HTTP, as behind a proxy that does TLS
    // It spares a second certificate. It is off because the password then travels in the clear. Use it only behind such
    // a proxy. The gain was not measured. See journal/dashboard.md.
    #[arg(long, conflicts_with = "tls_cert")]
    no_tls: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let login = args.user.zip(args.password_file).map(|(user, file)| login(&user, &file)).transpose()?;
    let tls = args.tls_cert.zip(args.tls_key).map(|(cert, key)| Tls::load(&cert, &key)).transpose()?;
    if !args.listen.ip().to_canonical().is_loopback() {
        let lacks = |what| Usage(format!("other machines can reach {}, so give {what}", args.listen));
        ensure!(login.is_some(), lacks("a login: --user and --password-file"));
        ensure!(tls.is_some() || args.no_tls, lacks("--tls-cert and --tls-key, or --no-tls behind a proxy"));
    }

    let find = move || match (&args.dir, &args.config) {
        (Some(dir), _) if Folder::new(dir).exists() => vec![source(Folder::new(dir).admin_file())],
        (Some(dir), _) => fleet::clusters(dir).iter().flatten().map(|it| source(it.admin_file())).collect(),
        (None, file) => file.iter().cloned().map(source).collect(),
    };
    match &find()[..] {
        [] => anyhow::bail!("there is neither a cluster nor a fleet there: check --dir"),
        [only] => drop(Remote::load(&only.file)?),
        // In a fleet, a file that cannot be used shows on the page, and does not hide the other clusters.
        _ => {}
    }

    let (termination, dashboard) = (system::termination()?, Dashboard::bind(args.listen, login, tls)?);
    say!("The dashboard is at {}", dashboard.url());
    tokio::select! { () = dashboard.serve(find) => {}, () = termination => {} }
    Ok(())
}

fn login(user: &str, file: &Path) -> Result<Login> {
    let password =
        std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(Login::new(user, password.trim_end_matches(['\r', '\n']))?)
}

/// A cluster goes by the name of its file's folder.
fn source(file: PathBuf) -> Source {
    let whole = std::path::absolute(&file).unwrap_or_default();
    let name = whole.parent().and_then(Path::file_name).unwrap_or("cluster".as_ref());
    Source { name: name.to_string_lossy().into(), file }
}
