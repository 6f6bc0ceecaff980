use gridlog_model::{cases, replacement};

const THREADS: usize = 2;

#[test]
fn the_protocol_keeps_its_promises_in_every_state_of_the_quick_cases() {
    for (name, scenario) in cases::quick() {
        let report = scenario.check(THREADS);
        assert!(
            report.counterexample.is_none() && report.unreached.is_empty(),
            "{name}: {report:?}"
        );
    }
}

#[test]
fn taking_out_any_defence_breaks_a_promise() {
    for (defence, scenario) in cases::weakened() {
        let report = scenario.without(defence).check(THREADS);
        assert!(
            report.counterexample.is_some(),
            "{defence:?} was not missed in {} states",
            report.states
        );
    }
}

#[test]
fn one_more_bad_disk_than_a_shrinking_grid_tolerates_breaks_a_promise() {
    for (name, scenario) in cases::beyond_tolerance() {
        assert!(scenario.check(THREADS).counterexample.is_some(), "{name} broke nothing");
    }
}

#[test]
fn old_processes_break_no_promise_in_any_state_of_the_quick_cases() {
    for (name, scenario) in replacement::cases::quick() {
        let report = scenario.check(THREADS);
        assert!(
            report.counterexample.is_none() && report.unreached.is_empty(),
            "{name}: {report:?}"
        );
    }
}

#[test]
fn taking_out_any_rule_against_old_processes_breaks_a_promise() {
    for (defence, scenario) in replacement::cases::weakened() {
        let report = scenario.without(defence).check(THREADS);
        assert!(report.counterexample.is_some(), "{defence:?} was not missed: {report:?}");
    }
}

#[test]
fn one_more_old_process_or_bad_disk_than_is_tolerated_breaks_a_promise() {
    for (name, scenario) in replacement::cases::beyond_tolerance() {
        assert!(scenario.check(THREADS).counterexample.is_some(), "{name} broke nothing");
    }
}
