//! Pages of split directories.

use super::*;

fn list(after: &str, limit: u32) -> Op<'_> {
    Op::List { path: "/v", after: Some(after), limit: Some(limit) }
}

#[test]
fn a_page_is_one_read_only_if_its_range_shows_whether_more_follows() {
    let mut service = spread(&["/v/a", "/v/b"]);
    let is_page =
        |reply, is_more| matches!(reply, Reply::Ok(Answer::Page { more, .. }) if more == is_more);
    assert!(is_page(service.send_to(A, list("", 1)), true));
    assert_eq!(service.send_to(A, list("", 2)), redirect(Redirect::SpansRanges));
    assert_eq!(service.send_to(A, list("m", 2)), redirect(Redirect::Misrouted));
    assert!(is_page(service.send_to(B, list("m", 2)), false));
    assert!(!service.page("/v", "", Some(2)).1, "an empty range is not more");
}

#[test]
fn pages_are_the_same_however_the_directory_is_divided() {
    let paths: Vec<_> = (0..300).map(|n| format!("/v/{n:03}")).collect();
    let paths: Vec<_> =
        ["/v/", "/v/100x/"].into_iter().chain(paths.iter().map(|it| &**it)).collect();
    let (mut whole, mut divided) = (Service::with(&paths), Service::with(&paths));
    divided.split("/v");
    // This leaves a placeholder in `A`, among names that it does not own.
    divided.split("/v/100x");
    divided.transfer("/v/100x", "", None, A);
    for (start, to) in [("", A), ("070", B), ("1", C), ("15", A), ("150a", B), ("150b", A)] {
        divided.transfer("/v", start, None, to);
    }
    for after in ["", "068", "069", "069\0", "070", "1", "149", "150", "299"] {
        for limit in [1, 2, 30, 69, 70, 71, 301, 302] {
            assert_eq!(divided.run(list(after, limit)), whole.run(list(after, limit)));
        }
    }
}

#[test]
fn a_plain_page_is_charged_for_the_data_that_it_passes_over() {
    let mut service = Service::with(&["/v/", "/v/plain/", "/v/plain/f", "/v/large/"]);
    let fields = Fields { data: Some(&[0; MAX_DATA_BYTES]), ..Fields::default() };
    for number in 0..100 {
        service
            .run(Op::Make { path: &format!("/v/large/{number}"), kind: Kind::File, fields })
            .unwrap();
    }
    let mut nanoseconds = |path| {
        let query = codec::encode(&Op::List { path, after: None, limit: None });
        gridlog_machine::StateMachine::read(service.partition(home()), 0, &query, &mut Vec::new());
        gridlog_machine::work::take()
    };
    assert_eq!(nanoseconds("/v/plain"), 0);
    assert!((35_000..50_000).contains(&nanoseconds("/v/large")));
}
