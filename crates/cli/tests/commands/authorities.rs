//! An authority of the operator's own either gives certificates that work, or changes nothing.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::time::{Duration, SystemTime};

use gridlog_transport::tls::{Tls, TlsFiles};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};

use crate::harness::Shell;

const INIT: &str = "init --hosts hosts --plain --tls --certs ca";

/// A folder with a hosts file, and an authority in `ca`.
fn with_authority(certificate: &str, key: &str) -> Shell {
    let shell = Shell::new();
    fs::create_dir(shell.path("ca")).unwrap();
    shell.write("hosts", "db1\ndb2\ndb3\n");
    shell.write("ca/ca.pem", certificate);
    shell.write("ca/ca.key", key);
    shell
}

fn authority(key: &KeyPair, edit: impl FnOnce(&mut CertificateParams)) -> String {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    edit(&mut params);
    params.self_signed(key).unwrap().pem()
}

fn permit_only(params: &mut CertificateParams, name: &str) {
    let permitted_subtrees = vec![GeneralSubtree::DnsName(name.into())];
    params.name_constraints =
        Some(NameConstraints { permitted_subtrees, excluded_subtrees: vec![] });
}

#[test]
fn an_authority_whose_name_repeats_an_attribute_gives_certificates_that_it_accepts() {
    let key = KeyPair::generate().unwrap();
    // rcgen takes this for another attribute than the common name, and writes both.
    let twin = DnType::CustomDnType(vec![2, 5, 4, 3]);
    let certificate = authority(&key, |it| it.distinguished_name.push(twin, "Storage"));
    let shell = with_authority(&certificate, &key.serialize_pem());
    for line in [INIT, "certs --dir ca renew"] {
        shell.run(line);
        for name in ["admin", "node-0"] {
            Tls::load(TlsFiles::in_folder(&shell.path("ca"), name)).unwrap();
        }
    }
}

#[test]
fn an_authority_that_was_saved_on_windows_works() {
    let key = KeyPair::generate().unwrap();
    let saved = |pem: String| format!("\u{feff}{}", pem.replace('\n', "\r\n"));
    let shell = with_authority(&saved(authority(&key, |_| {})), &saved(key.serialize_pem()));
    shell.run(INIT);
    Tls::load(TlsFiles::in_folder(&shell.path("ca"), "admin")).unwrap();
}

#[test]
fn init_names_what_is_wrong_with_an_authority_and_writes_nothing() {
    let (key, other) = (KeyPair::generate().unwrap(), KeyPair::generate().unwrap());
    let (own, sound) = (key.serialize_pem(), authority(&key, |_| {}));
    let server_only = vec![ExtendedKeyUsagePurpose::ServerAuth];
    for (certificate, key, complaint) in [
        (authority(&key, |it| it.not_after = date_time_ymd(2001, 1, 1)), &own, "valid only from"),
        (authority(&key, |it| it.is_ca = IsCa::ExplicitNoCa), &own, "lacks CA:TRUE"),
        (authority(&key, |it| it.key_usages = vec![KeyUsagePurpose::CrlSign]), &own, "keyCertSign"),
        (authority(&key, |it| it.extended_key_usages = server_only), &own, "lacks clientAuth"),
        (authority(&key, |it| permit_only(it, "example.com")), &own, "ca.pem: it would refuse"),
        ("not PEM".into(), &own, "ca.pem: it holds no certificate in PEM"),
        (sound.clone(), &other.serialize_pem(), "ca.key is the key of no authority"),
        (sound.clone(), &own.replace("PRIVATE", "EC PRIVATE"), "ca.key must be"),
        (sound.clone(), &own.replace("PRIVATE", "ENCRYPTED PRIVATE"), "unencrypted PKCS #8"),
    ] {
        let shell = with_authority(&certificate, key);
        shell.fail(INIT, complaint);
        assert_eq!(shell.path("ca").read_dir().unwrap().count(), 2, "{complaint}");
        assert!(!shell.path("cluster.toml").exists(), "{complaint}");
    }
}

#[test]
fn a_renewal_that_would_spoil_one_certificate_replaces_none() {
    let key = KeyPair::generate().unwrap();
    let shell = with_authority(&authority(&key, |_| {}), &key.serialize_pem());
    shell.run("certs --dir ca gateway first");
    shell.run("certs --dir ca node second");
    shell.write("ca/ca.pem", authority(&key, |it| permit_only(it, "gateway.gridlog")));
    let both = || ["ca/first.pem", "ca/second.pem"].map(|name| shell.read(name));
    let before = both();
    shell.fail("certs --dir ca renew", "would refuse");
    assert_eq!(both(), before);
}

/// A `ca.pem` with an intermediate that has `key`, and then its root.
fn below_root(key: &KeyPair, edit_root: impl FnOnce(&mut CertificateParams)) -> String {
    let (mut root, root_key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let intermediate = root.clone();
    root.distinguished_name.push(DnType::CommonName, "Root");
    edit_root(&mut root);
    let root_pem = root.self_signed(&root_key).unwrap().pem();
    intermediate.signed_by(key, &Issuer::new(root, root_key)).unwrap().pem() + &root_pem
}

#[test]
fn an_expired_first_copy_or_an_unfit_root_is_refused_as_other_clients_would_refuse_it() {
    let key = KeyPair::generate().unwrap();
    let expire = |it: &mut CertificateParams| it.not_after = date_time_ymd(2001, 1, 1);
    let (expired, renewed) = (authority(&key, expire), authority(&key, |_| {}));
    for (authorities, complaint) in [
        (expired.clone() + &renewed, "remove the first of its copies"),
        (below_root(&key, |it| permit_only(it, "example.com")), "ca.pem: it would refuse"),
        (below_root(&key, expire), "it depends on \"CN=Root\", and it is valid only"),
    ] {
        let shell = with_authority(&authorities, &key.serialize_pem());
        shell.fail(INIT, complaint);
        shell.fail("certs --dir ca gateway", complaint);
        assert_eq!(shell.path("ca").read_dir().unwrap().count(), 2, "{complaint}");
    }
    for sound in [renewed + &expired, below_root(&key, |it| permit_only(it, "gridlog"))] {
        with_authority(&sound, &key.serialize_pem()).run(INIT);
    }
}

#[test]
fn certificates_end_with_their_authority_and_say_so() {
    let key = KeyPair::generate().unwrap();
    let end = SystemTime::now() + Duration::from_hours(60);
    let shorten = |it: &mut CertificateParams| it.not_after = end.into();
    for authorities in [authority(&key, shorten), below_root(&key, shorten)] {
        let shell = with_authority(&authorities, &key.serialize_pem());
        for line in [INIT, "certs --dir ca renew"] {
            let output = shell.command(line).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(output.status.success() && said.contains("good for only 2 days"), "{said}");
            assert!(!said.contains("365 days"), "{said}");
            let tls = Tls::load(TlsFiles::in_folder(&shell.path("ca"), "node-0")).unwrap();
            assert!(tls.expiry() <= end);
            assert_eq!(tls.authority_expiry(), Some(tls.expiry()));
        }
    }
}

#[test]
fn a_renewed_key_can_be_read_by_whoever_could_read_the_old_one() {
    let shell = Shell::new();
    shell.run("certs --dir ca node first");
    let path = shell.path("ca/first.pem");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can, and root is who renews the files of a service's user.
    _ = chown(&path, Some(1234), Some(1234));
    let access = || path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    shell.run("certs --dir ca renew");
    assert_eq!(access(), before);
}

#[test]
fn typed_grants_and_revocations_mean_what_they_seem_to_or_are_refused() {
    let shell = Shell::new();
    shell.fail("certs --dir ca client shop --volume acme,shop", "has the character ','");
    shell.run("certs --dir ca client shop --volume /acme,shop/");
    let lines = "Revoked: a\nrevoked: b # stolen\nrevoked : c, \"d\"\n";
    shell.write("ca/ca.pem", shell.read("ca/ca.pem") + lines);
    for name in ["a", "b", "c", "d"] {
        shell.fail(&format!("certs --dir ca admin {name}"), "has been revoked");
    }
    shell.run("certs --dir ca admin stolen");
}
