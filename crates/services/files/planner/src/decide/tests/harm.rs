//! Cuts for load that would do harm, or have done.

use super::*;

fn create(path: String) -> Request {
    Request { added_names: 1, ..on(path) }
}

/// Both ends of a queue, which each pass 2,000 names in a round.
fn queue(number: u32) -> Request {
    on(format!("/v/queue/{:08}", number + number % 2 * 10_000))
}

#[test]
fn a_queue_is_not_cut_between_its_ends_but_two_queues_are_parted() {
    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    assert_eq!(scene.after_sampling(queue), None);

    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    let two = |number: u32| on(format!("/v/queue-{}/{number:08}", number % 2));
    let pieces = scene.after_sampling(two).unwrap().pieces;
    assert_eq!(Vec::from_iter(pieces.iter().map(|it| &*it.interval.start)), ["/v/queue-1"]);
}

#[test]
fn a_cut_goes_between_directories_whose_quotas_are_full_and_never_through_one() {
    let request = |number: u32| create(format!("/v/{}{}", number % 4, scattered(number)));
    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    scene.view.full_quotas = (0..4).map(|it| format!("/v/{it}")).collect();
    let pieces = scene.after_sampling(request).unwrap().pieces;
    assert_eq!(
        Vec::from_iter(pieces.iter().map(|it| &*it.interval.start)),
        ["/v/1", "/v/2", "/v/3"]
    );

    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    scene.view.full_quotas = [VOLUME.into()].into();
    assert_eq!(scene.after_sampling(request), None);
}

/// `/v/d` has been cut in four, and each part has this many bytes.
fn cut_in_four(bytes: u64, is_for_load: bool) -> Scene {
    let mut scene = Scene::new();
    let owners = [0, 2, 4, 6].map(beside_home);
    scene.split(VOLUME, &[("", home())]);
    scene.split("/v/d", &Vec::from_iter(["", "1", "2", "3"].into_iter().zip(owners)));
    owners.into_iter().for_each(|id| scene.hold(id, bytes, &[VOLUME, "/v/d"]));
    owners.into_iter().for_each(|id| scene.load(id, 0.1));
    if is_for_load {
        scene.history.on_job_ended(&Job::new(VOLUME, Reason::Busy), 0.7, &Limits::USUAL, scene.now);
    }
    scene
}

/// The first job within half a minute, if one in `period` of the home partition's samples is of its own names.
fn first_job_with_own_samples_in(scene: &mut Scene, period: u32) -> Option<Job> {
    (0..30).find_map(|_| {
        for part in 0..4 {
            let digit =
                |number| if part == 0 && number % period > 0 { 1 + number % 3 } else { part };
            let requests = (0..200).map(|number| create(format!("/v/d/{}{number}", digit(number))));
            scene.view.requests.insert(beside_home(2 * part as u16), requests.collect());
        }
        scene.after(SECOND)
    })
}

#[test]
fn a_directory_whose_writes_come_to_need_the_home_partition_is_gathered_however_late() {
    let mut scene = cut_in_four(MIB, true);
    (0..20).for_each(|_| assert_eq!(first_job_with_own_samples_in(&mut scene, 1), None));
    let job = first_job_with_own_samples_in(&mut scene, 2).unwrap();
    assert_eq!((job.reason, &job.merges[..]), (Reason::CutDidNotHelp, &["/v/d".into()][..]));
    assert_eq!(job.pieces[0].to, Destination::Partition(home()));
}

#[test]
fn a_costly_cut_stays_if_size_needs_it_and_for_an_hour_if_an_operator_made_it() {
    assert_eq!(first_job_with_own_samples_in(&mut cut_in_four(300 * MIB, true), 2), None);
    let mut scene = cut_in_four(MIB, false);
    assert_eq!(first_job_with_own_samples_in(&mut scene, 2), None);
    scene.now += 60 * MINUTE;
    let reason = first_job_with_own_samples_in(&mut scene, 2).map(|job| job.reason);
    assert_eq!(reason, Some(Reason::CutDidNotHelp));
}

/// A volume that carried 0.4 whole is spread over twelve partitions, and then carries `rate` and is behind.
fn behind_after_a_cut(rate: f32) -> Scene {
    let mut scene = Scene::new();
    scene.load(home(), 0.4);
    let job = scene.after_sampling(|number| on(scattered(number))).unwrap();
    scene.history.on_job_ended(&job, 0.9, &Limits::USUAL, scene.now);
    (1..12).for_each(|step| scene.hold(beside_home(2 * step), 0, &[]));
    (0..12).for_each(|step| scene.load(beside_home(2 * step), rate / 12.0));
    scene.view.overloaded = [scene.view.placement.shard_of(home())].into();
    scene
}

#[test]
fn being_behind_condemns_a_cut_only_if_that_lasts_a_minute_at_less_than_the_former_rate() {
    let mut scene = behind_after_a_cut(0.6);
    (0..600).for_each(|_| assert_eq!(scene.after(SECOND), None));

    let mut scene = behind_after_a_cut(0.2);
    for _ in 0..10 {
        (0..50).for_each(|_| assert_eq!(scene.after(SECOND), None));
        let overloaded = std::mem::take(&mut scene.view.overloaded);
        assert_eq!(scene.after(SECOND), None);
        scene.view.overloaded = overloaded;
    }
    let reason = (0..70).find_map(|_| scene.after(SECOND)).map(|job| job.reason);
    assert_eq!(reason, Some(Reason::CutDidNotHelp));
}

#[test]
fn a_volume_that_slow_hosts_got_gathered_is_cut_again_at_once_and_then_stays_so() {
    let mut scene = behind_after_a_cut(0.2);
    let spread = scene.volume().clone();
    let job = (0..70).find_map(|_| scene.after(SECOND)).unwrap();
    scene.history.on_job_ended(&job, 0.9, &Limits::USUAL, scene.now);
    scene.volume().parts.retain(|&id, _| id == home());
    (0..12).for_each(|step| scene.load(beside_home(2 * step), 0.0));
    scene.load(home(), 0.5);
    scene.shard_of(home()).slowness = 6.0;
    scene.after(10 * SECOND);
    let job = scene.after_sampling(|number| on(scattered(number))).unwrap();

    scene.history.on_job_ended(&job, 0.9, &Limits::USUAL, scene.now);
    *scene.volume() = spread;
    (0..12).for_each(|step| scene.load(beside_home(2 * step), 0.2 * 6.0 / 12.0));
    let mut reasons = (0..600).filter_map(|_| scene.after(SECOND)).map(|job| job.reason);
    assert!(reasons.all(|reason| reason != Reason::CutDidNotHelp));
}
