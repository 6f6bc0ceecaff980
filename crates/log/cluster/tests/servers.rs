//! The layout of large servers, and which members share a process.

use gridlog_cluster::{Config, Layout, LayoutError, Loss, Tolerance, hosts};

fn servers(layout: Layout, listing: &str) -> Result<Config, LayoutError> {
    let layout = Layout { servers: Some(3), cores: Some(8), ..layout };
    layout.config_on(&hosts::parse(listing).unwrap(), 7400)
}

fn processes_on(config: &Config, host: &str) -> Vec<String> {
    let here = config.first.nodes.values().filter(|it| it.host() == host);
    let names = Vec::from_iter(here.map(|it| it.name.clone()));
    config.processes(&config.first, &names).iter().map(|it| it.join(" ")).collect()
}

#[test]
fn a_server_of_one_shard_is_one_process_and_any_one_may_be_lost() {
    let config = servers(Layout::default(), "a z1\nb z2\nc z3").unwrap();
    assert_eq!(processes_on(&config, "b"), ["replica-0-1 acceptor-0-1 batcher-1 batcher-4"]);
    assert_eq!(Tolerance::of(&config.first).zone.unwrap().0, Loss::Nothing);
    assert_eq!(Config::from_toml(&config.to_toml()).unwrap(), config);
}

#[test]
fn with_several_shards_no_replica_shares_a_process_and_the_log_has_its_own() {
    let config = servers(Layout { shards: Some(2), ..Layout::default() }, "a\nb\nc").unwrap();
    let expected = ["replica-0-0", "replica-1-0", "acceptor-0-0", "batcher-0 batcher-3"];
    assert_eq!(processes_on(&config, "a"), expected);
}

#[test]
fn members_that_stand_in_for_each_other_and_sidecars_stay_apart() {
    let layout = Layout { sidecars: Some(1), ..Layout::default() };
    let all_roles = "a batcher,leader,proxy,acceptor,replica,unbatcher,sidecar";
    let mut config = layout.config_on(&hosts::parse(all_roles).unwrap(), 7400).unwrap();
    assert_eq!(processes_on(&config, "a").len(), config.first.nodes.len());
    assert!(!config.to_toml().contains("share_process"), "the last release must read the file");
    config.tuning.share_process = true;
    let expected = [
        "replica-0-0 leader-0 proxy-0 acceptor-0-0 batcher-0 batcher-1 unbatcher-0 unbatcher-1",
        "replica-0-1 leader-1 proxy-1 acceptor-0-1",
        "replica-0-2 acceptor-0-2",
        "sidecar-0",
    ];
    assert_eq!(processes_on(&config, "a"), expected);
}

#[test]
fn the_hosts_must_be_as_many_as_the_servers() {
    for listing in ["a\nb", "a\nb\nc\nd", "a\nb\nc replica"] {
        assert_eq!(servers(Layout::default(), listing), Err(LayoutError::OtherServers(3)));
    }
}
