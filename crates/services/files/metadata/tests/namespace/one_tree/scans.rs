//! The recursive list, held against plain lists.

use rand::prelude::*;
use rand::rngs::StdRng;

use super::*;

/// Names that sort on both sides of `/`, and that are prefixes of each other.
const NAMES: [&str; 8] = ["a", "a\u{1}", "a-", "a0", "ab", "b", "é", "\u{1}"];

fn op(scan: Scan<'_>) -> Op<'_> {
    Op::Scan { scan, is_full: false }
}

fn from<'a>(path: &'a str, start: &'a str) -> Scan<'a> {
    Scan { path, start, ..Scan::default() }
}

impl Service {
    /// All that is below `path`, by a list of each directory.
    fn walk(&mut self, path: &str) -> Vec<Entry> {
        let mut all = Vec::new();
        for entry in self.page(path, "", None).0 {
            let is_directory = entry.attributes.kind == Kind::Directory;
            let below = is_directory.then(|| self.walk(&format!("{path}/{}", entry.name)));
            let nested = |it: Entry| Entry { name: format!("{}/{}", entry.name, it.name), ..it };
            all.push(entry.clone());
            all.extend(below.into_iter().flatten().map(nested));
        }
        all
    }

    /// Asks every partition. The one that a client would ask must answer, and no other may differ.
    fn scan_page(&mut self, scan: Scan<'_>) -> Result<ScanPage<Entry>, Error> {
        let (directory, name) = scan.first_place();
        let owner = self.owner_in(&directory, name);
        let reply = self.send_to(owner, op(scan));
        for other in [A, B, C, home(), ROOT_PARTITION].into_iter().filter(|&it| it != owner) {
            let other = self.send_to(other, op(scan));
            assert!(
                other == redirect(Redirect::Misrouted) || other == reply,
                "{scan:?}: {other:?}"
            );
        }
        let Answer::Scanned(page) = outcome(reply)? else { panic!() };
        Ok(page)
    }

    fn scan(&mut self, scan: Scan<'_>) -> Vec<Entry> {
        let (mut all, mut next) = (Vec::new(), Some(scan.start.to_owned()));
        while let Some(start) = next {
            let page = self.scan_page(Scan { start: &start, ..scan }).unwrap();
            assert!(page.entries.len() <= scan.limit.unwrap_or(MAX_SCAN_ENTRIES) as usize);
            assert!(page.next.as_ref().is_none_or(|next| walk_order(&start, next).is_lt()));
            all.extend(page.entries);
            next = page.next;
        }
        all
    }
}

fn random_cursor(rng: &mut StdRng, most_parts: usize) -> String {
    let odd = ["", ".", "..", "a.", "az"];
    let parts = (0..rng.random_range(1..=most_parts))
        .map(|_| *[&NAMES[..], &NAMES, &odd].choose(rng).unwrap().choose(rng).unwrap());
    Vec::from_iter(parts).join("/").trim_start_matches('/').into()
}

#[test]
fn a_scan_gives_what_lists_do_however_the_tree_is_spread() {
    for seed in 0..seeds(60) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut service, mut directories) = (Service::with(&["/v/"]), vec!["/v".to_owned()]);
        for _ in 0..80 {
            let path =
                format!("{}/{}", directories.choose(rng).unwrap(), NAMES.choose(rng).unwrap());
            if rng.random_ratio(2, 3) {
                _ = service.run(create(&path, 1));
            } else if service.run(mkdir(&path)).is_ok() {
                directories.push(path);
            }
        }
        // Parents come first, so each of these can be split.
        for path in &directories[..seed as usize % directories.len()] {
            service.split(path);
            for _ in 0..rng.random_range(0..4) {
                let (start, to) = (random_cursor(rng, 2), *[A, B, C, home()].choose(rng).unwrap());
                let transfer = Op::Transfer { path, start: &start, end: None, to };
                let route = service.route_with_homes(transfer);
                service.send(route, false, &codec::encode(&transfer));
            }
        }
        for _ in 0..40 {
            let path = directories[..directories.len().min(4)].choose(rng).unwrap();
            let [start, prefix] = [4, 2].map(|parts| match rng.random() {
                true => random_cursor(rng, parts),
                false => String::new(),
            });
            let limit = *[None, Some(1), Some(3)].choose(rng).unwrap();
            let scan = Scan { path, start: &start, prefix: &prefix, limit };
            let mut expected = service.walk(path);
            expected.retain(|it| {
                it.name.starts_with(&prefix) && it.name.split('/').ge(start.split('/'))
            });
            assert_eq!(service.scan(scan), expected, "seed {seed}, {scan:?}");
        }
    }
}

#[test]
fn a_page_ends_where_another_partition_takes_over() {
    let mut service = spread(&["/v/a/", "/v/a/1", "/v/x"]);
    let page = service.scan_page(from("/v", "")).unwrap();
    assert_eq!((page.entries.len(), page.next.as_deref()), (2, Some("m")));
    assert_eq!(service.scan_page(from("/v", "m")).unwrap().next, None);
    assert_eq!(service.scan_page(Scan { prefix: "a", ..from("/v", "") }).unwrap().next, None);
}

#[test]
fn a_scan_goes_on_past_the_longest_name() {
    let long = format!("/v/{}", "é".repeat(127) + "z");
    let mut service = spread(&[&format!("{long}/"), &format!("{long}/f"), "/v/ü"]);
    service.split(&long);
    service.transfer(&long, "", None, C);
    assert_eq!(service.scan(from("/v", "")), service.walk("/v"));
}

#[test]
fn a_scan_is_refused_as_a_list_is() {
    let mut service = spread(&["/v/a", "/v/x/"]);
    let long = "n".repeat(256);
    for (scan, error) in [
        (from("/v/missing", "a/b"), Error::NotFound),
        (from("/v/a", ""), Error::NotADirectory),
        (from("/v/x", "/a"), Error::Invalid),
        (from("/v/x", "a\0"), Error::Invalid),
        (Scan { prefix: &long, ..from("/v/x", "") }, Error::Invalid),
        (Scan { limit: Some(0), ..from("/v/x", "") }, Error::Invalid),
    ] {
        let owner = service.owner(scan.path);
        assert_eq!(service.send_to(owner, op(scan)), Reply::Err(error), "{scan:?}");
    }
    assert_eq!(service.send_to(ROOT_PARTITION, op(from("/", ""))), Reply::Err(Error::Invalid));
}

#[test]
fn a_scan_fails_at_a_directory_that_a_rename_has_put_out_of_reach() {
    let (deep, name) = (format!("/v/a{}", "/d".repeat(2040)), "n".repeat(255));
    let mut service = Service::with(&["/v/", "/v/z"]);
    service.run(Op::MakeAll { path: &deep, fields: Fields::default() }).unwrap();
    assert_eq!(service.scan(from("/v", "")).len(), 2042);
    service.run(rename("/v/a", &format!("/v/{name}"))).unwrap();
    let mut start = String::new();
    while let Ok(page) = service.scan_page(from("/v", &start)) {
        start = page.next.unwrap();
    }
    assert_eq!("/v/".len() + start.len(), MAX_PATH_BYTES + "/d/".len());
    let past = format!("{}{PAST_SUBTREE}", start.strip_suffix('/').unwrap());
    assert_eq!(service.scan(from("/v", &past)).len(), 1);
}

#[test]
fn a_full_page_has_details_and_a_bound_in_bytes() {
    let mut service = Service::with(&["/v/"]);
    let fields = Fields { data: Some(&[7; MAX_DATA_BYTES]), ..Fields::default() };
    for number in 0..100 {
        service.run(Op::Make { path: &format!("/v/{number}"), kind: Kind::File, fields }).unwrap();
    }
    let reply = service.send_to(home(), Op::Scan { scan: from("/v", ""), is_full: true });
    let Reply::Ok(Answer::FullScanned(ScanPage { entries, next: Some(_) })) = reply else {
        panic!()
    };
    assert_eq!(entries.len(), SCAN_PAGE_BYTES / MAX_DATA_BYTES);
    assert!(entries.iter().all(|it| it.details.data == [7; MAX_DATA_BYTES]));
}

#[test]
fn no_write_decodes_as_a_scan() {
    let scan = op(from("/v", ""));
    let bytes = codec::encode(&scan);
    assert_eq!(decode_query(&bytes), Ok((scan, Options::default())));
    assert!(decode_command(&bytes).is_err());
    assert_eq!(Txn::from_iter([scan]).op().steps().count(), 0);
    let reply = Service::with(&["/v/"]).send(Route::One(home()), false, &bytes);
    assert_eq!(reply, Reply::Err(Error::Invalid));
}
