use gridlog_model::cases;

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
