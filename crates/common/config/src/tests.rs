use std::time::Duration;

use synod_types::{ClusterId, MemberId};

use super::*;

fn member() -> Config {
    Config::local(ClusterId(u64::MAX - 1), MemberId::new(2), 3, Ports(4400))
}

fn set(config: &Config, setting: &str) -> Result<Config, String> {
    config.with(&[setting.parse()?])
}

#[test]
fn a_saved_file_loads_with_paths_beside_it() {
    let folder = tempfile::tempdir().unwrap();
    let config =
        Config { tls: Some(TlsFiles::in_folder("tls")), users: vec![User::new("app", "secret")], ..member() };
    config.save(folder.path().join("synod.toml")).unwrap();
    let router = RouterConfig::local(&config, Ports(4400));
    router.save(folder.path().join("router.toml")).unwrap();

    let loaded = Config::load(folder.path().join("synod.toml")).unwrap();
    assert_eq!(loaded.log.dir, folder.path().join("log"));
    assert_eq!(loaded, config.rooted_at(folder.path()));
    assert_eq!(RouterConfig::load(folder.path().join("router.toml")).unwrap().tls, loaded.tls);
}

#[test]
fn the_documented_examples_are_valid_and_show_the_defaults() {
    let mut examples = include_str!("../../../../docs/reference/configuration.md").split("```toml\n").skip(1);
    let mut next = || examples.next().unwrap().split("```").next().unwrap();
    let config = Config::parse(next()).unwrap();
    assert_eq!((config.log, config.store), (member().log, member().store));
    RouterConfig::parse(next()).unwrap();
    AdminConfig::parse(next()).unwrap();
}

#[test]
fn settings_need_no_quotes() {
    assert_eq!(set(&member(), "lease=250ms").unwrap().lease, Duration::from_millis(250));
    assert_eq!(set(&member(), "store.memory = 2 GiB").unwrap().store.memory, 2 << 30);
    assert_eq!(set(&member(), "store.threads=3").unwrap().store.threads, 3);
}

#[test]
fn each_refusal_says_how_to_fix_it() {
    for (setting, advice) in [
        ("version=1", "run the Synod that wrote the file"),
        ("leese=1s", "expected one of `version`"),
        ("lease=1", "such as \"250ms\""),
        ("lease=1ms", "from 100ms to 60s"),
        ("member=10", "from 1 to 9"),
        ("cluster=xyz", "16 hex digits"),
        ("logs.dir=x", "try `log.` or `store.`"),
        ("log.dir=store/log", "a folder of its own"),
        ("log.rejoin=normal", "unknown field `rejoin`"),
        ("log.retention_budget=1MiB", "lower the minimum"),
        ("store.memory=99999999999TiB", "such as \"64MiB\""),
        ("store.memory=1KiB", "from 8MiB"),
        ("store.log=nowhere", "host:port"),
        ("store.flush_interval=0s", "from 10ms"),
        ("users=[{name='a',password_hash='secret'}]", "synod hash-password"),
    ] {
        let refusal = set(&member(), setting).unwrap_err();
        assert!(refusal.contains(advice), "{setting}: {refusal}");
    }
}

#[test]
fn listening_beyond_loopback_takes_credentials() {
    let with_tls = Config { tls: Some(TlsFiles::in_folder("tls")), ..member() };
    let with_both = Config { users: vec![User::new("app", "secret")], ..with_tls.clone() };
    for key in ["log.listen", "store.listen", "store.sql"] {
        let exposed = format!("{key}=0.0.0.0:4000");
        assert!(set(&member(), &exposed).unwrap_err().contains("no [tls] section"));
        assert!(set(&with_both, &exposed).is_ok());
    }
    assert!(set(&with_tls, "store.sql=[::]:4000").unwrap_err().contains("no [[users]]"));
    let router = RouterConfig::local(&member(), Ports(4400));
    assert!(router.with(&["listen=10.0.0.1:4400".parse().unwrap()]).is_err());
}

#[test]
fn password_hashes_are_mysqls() {
    assert_eq!(String::from(PasswordHash::of("password")), "*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19");
}

/// Puts a secret in the place of each value of the documented files, in every way that a typing mistake might.
#[test]
fn no_refusal_quotes_a_value() {
    type Parse = fn(&str) -> Option<String>;
    let parsers: [Parse; 3] = [
        |text| Config::parse(text).err(),
        |text| RouterConfig::parse(text).err(),
        |text| AdminConfig::parse(text).err(),
    ];
    let examples = include_str!("../../../../docs/reference/configuration.md").split("```toml\n").skip(1);
    let mistakes = [
        "= \"x7417\"",
        "= \"x7417",
        "= x7417",
        "\"x7417\"",
        "= 'x'7417'",
        "= \"\\x7417\\q\"",
        "= \"a, expected 7417\"",
        "= [\"x7417\"]",
        "= { a = \"x7417\" }",
        "= 7417.0",
        "= -7417",
        "= 741799999999999999999999",
        "= 7417-01-01",
    ];
    for (parse, example) in parsers.into_iter().zip(examples) {
        let example = example.split("```").next().unwrap();
        for line in example.lines().filter(|line| !line.starts_with("version")) {
            let Some((key, _)) = line.split_once('=') else { continue };
            for mistake in mistakes {
                let refusal =
                    parse(&example.replacen(line, &format!("{key}{mistake}"), 1)).unwrap_or_default();
                assert!(!refusal.contains("7417"), "{key}{mistake}: {refusal}");
            }
        }
    }
    let refusal = AdminConfig::parse("version = 2\n[login]\npassword = 7417").err();
    assert_eq!(refusal.unwrap(), "line 3, in `login.password`: expected a string");
}
