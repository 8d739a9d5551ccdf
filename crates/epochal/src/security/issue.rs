//! `epochal secrets`: makes a cluster's authority, its hosts' certificates and its clients' keys.
//!
//! ```text
//! authority.key                    signs certificates; no node needs it
//! ca.pem                           what clients trust
//! keys/{read,write,admin}.key      and any further RIGHT-NAME.key
//! applications/NAME/               the same, for the keys of one application
//! hosts/HOST/                      all that the nodes of one host need
//! ```
//!
//! Run again, it keeps the authority and the keys that are there, and renews the folders of the hosts that are named.

use super::{API_KEYS, AUTHORITY, CERTIFICATE, HOSTS, PRIVATE_KEY};
use anyhow::{Context, Result, anyhow, ensure};
use epochal_http::{Keys, Right};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

const AUTHORITY_KEY: &str = "authority.key";
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Nothing renews a certificate by itself, and one that runs out stops the cluster.
const VALID_DAYS: u32 = 3650;
const KEY_PREFIX: &str = "epochal_";
/// A fast digest protects only a key that is too long to guess.
const MIN_KEY_BYTES: usize = 32;

#[derive(clap::Args)]
pub struct Options {
    /// Where to keep them. An earlier authority and earlier keys there stay
    #[arg(long, default_value = "secrets")]
    dir: PathBuf,
    /// The names or addresses by which the nodes know each other, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "localhost")]
    hosts: Vec<String>,
    /// Further names of these hosts, such as a load balancer's, or *.DOMAIN for all that share a certificate
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    also: Vec<String>,
    /// Applications that get a read key and a write key, and whose idempotency keys no other can use
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    applications: Vec<String>,
}

pub fn run(Options { dir, hosts, also, applications }: &Options) -> Result<()> {
    let domains = also.iter().map(|name| name.strip_prefix("*.").unwrap_or(name));
    for name in hosts.iter().map(String::as_str).chain(domains) {
        ensure!(rustls::pki_types::ServerName::try_from(name).is_ok(), "{name} is not a host's name or address");
    }
    applications.iter().try_for_each(|name| check_application(name))?;
    let issuer = authority(dir)?;
    let api_keys = api_keys(dir, applications)?;
    let authority = read(&dir.join(AUTHORITY))?;
    for host in hosts {
        let names = [host.as_str(), "localhost", "127.0.0.1"].into_iter().chain(also.iter().map(String::as_str));
        let mut params = params(host, names.map(String::from).collect())?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let folder = dir.join(HOSTS).join(host);
        write(&folder, CERTIFICATE, &params.signed_by(&key, &issuer)?.pem())?;
        write(&folder, PRIVATE_KEY, &key.serialize_pem())?;
        write(&folder, AUTHORITY, &authority)?;
        write(&folder, API_KEYS, &api_keys)?;
    }
    let dir = std::path::absolute(dir)?;
    let dir = dir.display();
    println!("Copy each folder of {dir}/hosts to its host, and name it there with --secrets.");
    println!("Keep {dir}/{AUTHORITY_KEY} off those hosts. For the other commands:\n");
    println!("  export EPOCHAL_CA={dir}/{AUTHORITY} EPOCHAL_KEY_FILE={dir}/keys/admin.key");
    Ok(())
}

fn authority(dir: &Path) -> Result<Issuer<'static, KeyPair>> {
    let mut params = params("Epochal cluster authority", Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    // The certificate is written last. If it is there without its key, a new authority would split the cluster.
    if !dir.join(AUTHORITY).exists() {
        ensure!(!dir.join(HOSTS).exists(), "{} has hosts but no {AUTHORITY}; copy one of theirs", dir.display());
        let key = KeyPair::generate()?;
        write(dir, AUTHORITY_KEY, &key.serialize_pem())?;
        write(dir, AUTHORITY, &params.self_signed(&key)?.pem())?;
    }
    let key = KeyPair::from_pem(&read(&dir.join(AUTHORITY_KEY))?).ok();
    Ok(Issuer::new(params, key.with_context(|| format!("{AUTHORITY_KEY} is not a key in PEM"))?))
}

fn params(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let now = rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed()?;
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // A client's clock may be behind by any amount.
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params.not_after = now + VALID_DAYS * DAY;
    Ok(params)
}

fn check_application(name: &str) -> Result<()> {
    ensure!(Keys::is_application_name(name), "{name:?} cannot name an application: use letters, digits, - and _");
    Ok(())
}

/// Makes the keys that are missing, and lists all that are there.
fn api_keys(dir: &Path, applications: &[String]) -> Result<String> {
    let (common, folders) = (dir.join("keys"), dir.join("applications"));
    make_missing_keys(&common, &Right::ALL)?;
    for name in applications {
        make_missing_keys(&folders.join(name), &[Right::Read, Right::Write])?;
    }
    let mut lines = list_keys(&common, None)?;
    for entry in folders.exists().then(|| fs::read_dir(&folders)).transpose()?.into_iter().flatten() {
        let entry = entry?;
        if entry.path().is_dir() {
            let name = entry.file_name().to_string_lossy().into_owned();
            check_application(&name).with_context(|| format!("reading {}", entry.path().display()))?;
            lines.extend(list_keys(&entry.path(), Some(&name))?);
        }
    }
    lines.sort();
    let list = lines.concat();
    Keys::parse(&list).map_err(|complaint| anyhow!("nodes would refuse {API_KEYS}: {complaint}"))?;
    Ok(list)
}

fn make_missing_keys(dir: &Path, rights: &[Right]) -> Result<()> {
    for name in rights.iter().map(|right| format!("{}.key", right.name())) {
        if !dir.join(&name).exists() {
            let mut random = [0; 32];
            getrandom::fill(&mut random)?;
            write(dir, &name, &format!("{KEY_PREFIX}{}\n", hex::encode(random)))?;
        }
    }
    Ok(())
}

fn list_keys(dir: &Path, application: Option<&str>) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".key")) else { continue };
        let right = Right::ALL.into_iter().find(|right| name.split('-').next() == Some(right.name()));
        let right = right.with_context(|| format!("{} is not named for read, write or admin", path.display()))?;
        let key = read(&path)?;
        ensure!(key.trim().len() >= MIN_KEY_BYTES, "{} has under {MIN_KEY_BYTES} characters", path.display());
        lines.push(Keys::line(right, key.trim(), application));
    }
    Ok(lines)
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))
}

/// Whole or not at all, and for its owner's eyes only.
fn write(dir: &Path, name: &str, text: &str) -> Result<()> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let mut draft = tempfile::NamedTempFile::new_in(dir)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(dir.join(name))?;
        fs::File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("writing {}", dir.join(name).display()))
}
