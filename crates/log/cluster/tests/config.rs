//! Layouts, their files, and where their nodes go.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::sync::Arc;

use gridlog_cluster::{
    Config, Copies, Domain, Layout, LayoutError, Loss, Ports, Tolerance, Weakening, edit, hosts,
};
use gridlog_protocol::{Membership, NodeId, Role, ShardId};

fn config(layout: &Layout) -> Config {
    layout.config(|_| Ok::<_, LayoutError>(())).unwrap()
}

fn grid(shape: &str) -> Layout {
    Layout { grid: shape.parse().ok(), ..Layout::default() }
}

fn spread(layout: &Layout, listing: &str) -> Result<Membership, LayoutError> {
    let hosts = hosts::parse(listing).unwrap();
    Ok(Membership::clone(&layout.config(|first| hosts::spread(first, &hosts, 7400))?.first))
}

#[test]
fn a_file_without_a_format_is_of_format_3_and_a_later_format_is_refused() {
    let text = config(&Layout::default()).to_toml();
    let with = |line| Config::from_toml(&text.replace("\nformat = 7\n", line));
    let old = with("\n").unwrap();
    assert_eq!(old.first.format.0, 3);
    assert!(!old.to_toml().contains("\nformat"), "the release that wrote it must still read it");
    let said = with("\nformat = 9\nnovelty = true\n").unwrap_err().to_string();
    assert!(said.contains("format = 9 is not one that this release runs"), "{said}");
}

#[test]
fn an_edit_that_exchanges_a_nodes_two_addresses_is_not_undone_once_it_is_logged() {
    let hosts = hosts::parse("a\nb\nc").unwrap();
    let mut config = Layout::default().config(|first| hosts::spread(first, &hosts, 7400)).unwrap();
    let before = config.first.clone();
    let member = Arc::make_mut(&mut config.first).nodes.values_mut().next().unwrap();
    std::mem::swap(&mut member.address, &mut member.http);
    let mut readdressing = config.readdressing(&before);
    let corrected = readdressing.apply(before);
    assert_eq!(corrected, config.first);
    assert_eq!(readdressing.apply(corrected), config.first);
}

#[test]
fn the_default_and_plain_layouts_survive_any_one_node() {
    for layout in [Layout::default(), Layout { plain: true, ..Layout::default() }] {
        assert_eq!(Tolerance::of(&layout.membership().unwrap()).node.0, Loss::Nothing);
    }
}

#[test]
fn a_layout_that_cannot_lose_a_node_says_what_it_would_cost() {
    let cost = |layout: Layout| Tolerance::of(&layout.membership().unwrap()).node.0;
    assert!(matches!(cost(Layout { leaders: Some(1), ..Layout::default() }), Loss::Service(_)));
    assert!(matches!(cost(grid("2x1")), Loss::Service(_)));
    assert!(matches!(cost(Layout { replicas: Some(1), ..Layout::default() }), Loss::Data(_)));
    assert!(matches!(cost(Layout { write_quorum: Some(1), ..Layout::default() }), Loss::Data(_)));
    assert_eq!(cost(grid("2x2")), Loss::Nothing);
}

#[test]
fn a_layout_whose_log_would_fill_without_a_node_or_a_zone_says_so() {
    let with = |shape, replicas| Layout { replicas: Some(replicas), ..grid(shape) };
    let cost = |layout: Layout| Tolerance::of(&layout.membership().unwrap()).node.0;
    for layout in [with("5x1", 3), with("5x1", 2), with("6x2", 4), with("3x1", 2)] {
        assert!(matches!(cost(layout), Loss::Trimming(_)));
    }
    assert_eq!(cost(with("5x1", 4)), Loss::Nothing);

    let of_zone = |layout| Tolerance::of(&spread(&layout, THREE_ZONES).unwrap()).zone.unwrap().0;
    assert!(matches!(of_zone(with("5x1", 4)), Loss::Trimming(_)));
    assert_eq!(of_zone(with("5x1", 5)), Loss::Nothing);
}

#[test]
fn without_unbatchers_each_batcher_is_its_own() {
    let membership = Layout { unbatchers: Some(0), ..Layout::default() }.membership().unwrap();
    assert!(membership.with_role(Role::Batcher).eq(membership.with_role(Role::Unbatcher)));
}

#[test]
fn a_configuration_reads_back_as_it_was_written() {
    let sharded = Layout { shards: Some(3), lanes: Some(4), ..grid("3x2") };
    for layout in [sharded, Layout { plain: true, ..grid("5x1") }] {
        let config = config(&layout);
        assert_eq!(Config::from_toml(&config.to_toml()).unwrap(), config);
        assert!(layout.describes(&config) && Layout::default().describes(&config));
        assert!(!grid("4x1").describes(&config));
    }
}

#[test]
fn a_fault_in_a_configuration_is_named() {
    let text = config(&Layout::default()).to_toml();
    let cases = [
        ("patience_ms", "patiense_ms", "unknown field `patiense_ms`"),
        ("patience_ms = 100", "patience_ms = 0", "patience_ms must be at least 1"),
        ("write_quorum = 2", "write_quorum = 4", "does not fit 3 rows"),
        ("[[\"acceptor-0-0\"", "[[\"nobody\"", "no [[node]] has that name"),
        ("batcher-1:1", "batcher-0:1", "give each its own"),
        ("batcher-1:1", "batcher-1", "HOST:PORT"),
        ("name = \"proxy-0\"", "name = \"../proxy\"", "cannot name a node"),
        ("id = 2\n", "id = 1\n", "shares the id 1"),
        ("shards = 1", "shards = 2", "needs at least one replica"),
        ("cluster = \"", "cluster = \"z", "hexadecimal"),
    ];
    for (good, bad, complaint) in cases {
        let fault = Config::from_toml(&text.replacen(good, bad, 1)).unwrap_err();
        assert!(fault.contains(complaint), "{bad}: {fault}");
    }
}

#[test]
fn three_zones_of_any_sizes_survive_a_zone() {
    let layout = Layout { shards: Some(4), batchers: Some(5), ..grid("3x3") };
    for listing in
        ["a1 a\nb1 b\nc1 c", "a1 a\na2 a\na3 a\na4 a # most are here\n\nb1 b\nb2 b\nc1 c"]
    {
        let tolerance = Tolerance::of(&spread(&layout, listing).unwrap());
        assert_eq!((tolerance.host.0, tolerance.zone.unwrap().0), (Loss::Nothing, Loss::Nothing));
    }
}

#[test]
fn two_zones_are_said_not_to_survive_a_zone() {
    let tolerance = Tolerance::of(&spread(&Layout::default(), "a1 a\na2 a\nb1 b\nb2 b").unwrap());
    assert_eq!(tolerance.host.0, Loss::Nothing);
    assert!(matches!(tolerance.zone, Some((Loss::Data(_), _))));
}

#[test]
fn a_thousand_nodes_get_a_host_each() {
    let counts =
        Layout { batchers: Some(300), unbatchers: Some(300), proxies: Some(68), ..grid("3x10") };
    let listing: String = (0..1000).map(|host| format!("h{host} z{}\n", host % 3)).collect();
    let membership = spread(&Layout { shards: Some(100), ..counts }, &listing).unwrap();
    assert_eq!(membership.nodes.len(), 1000);
    assert!(membership.nodes.values().all(|node| node.address.ends_with(":7400")));
    assert_eq!(Tolerance::of(&membership).zone.unwrap().0, Loss::Nothing);
}

#[test]
fn a_host_kept_for_a_role_gets_no_other() {
    let membership = spread(&Layout::default(), "big a replica\nx a\ny a").unwrap();
    let mut on_big =
        membership.nodes.values().filter(|node| node.address.starts_with("big:")).peekable();
    assert!(on_big.peek().is_some() && on_big.all(|node| node.shard.is_some()));
    assert!(matches!(spread(&Layout::default(), "big a replica"), Err(LayoutError::NoHost(_))));
}

#[test]
fn each_frontends_host_gets_one_sidecar_and_nothing_else() {
    let layout = Layout { sidecars: Some(2), ..Layout::default() };
    let membership = spread(&layout, "x a\nweb1 a sidecar\ny b\nweb2 a sidecar").unwrap();
    let on_web = membership.nodes.values().filter(|node| node.address.starts_with("web"));
    let placed: Vec<_> = on_web.map(|node| (&*node.name, &*node.address)).collect();
    assert_eq!(placed, [("sidecar-0", "web1:7400"), ("sidecar-1", "web2:7400")]);
}

#[test]
fn a_host_may_have_roles_and_no_zone() {
    let hosts = hosts::parse("web1 sidecar\ndb1 leader,proxy\ndb2\nweb2 east sidecar").unwrap();
    let read: Vec<_> = hosts.iter().map(|host| (&*host.zone, host.roles.len())).collect();
    assert_eq!(read, [("", 1), ("", 2), ("", 0), ("east", 1)]);
    assert!(hosts::parse("db1 leader,cook").unwrap_err().contains("not a role"));
}

#[test]
fn sidecars_do_not_count_as_the_batcher_that_a_cluster_needs() {
    let mut membership = Layout { sidecars: Some(2), ..Layout::default() }.membership().unwrap();
    membership.nodes.retain(|_, node| !node.name.starts_with("batcher"));
    assert_eq!(
        membership.check().unwrap_err().to_string(),
        "the cluster needs at least one batcher"
    );
}

#[test]
fn a_fault_in_a_hosts_file_is_named_by_line() {
    for (listing, complaint) in [
        ("a\na", "line 2: a is listed twice"),
        ("a z cook", "not a role"),
        ("a:1", "no port"),
        ("#", "no hosts"),
    ] {
        assert!(hosts::parse(listing).unwrap_err().contains(complaint), "{listing}");
    }
}

#[test]
fn a_hosts_file_that_could_be_misread_is_refused_at_its_line() {
    for (listing, complaint) in [
        ("db1,east", "line 1: \"db1,east\" is not a host name"),
        ("[gridlog]\ndb1", "line 1: \"[gridlog]\" is not a host name"),
        ("db1\nroot@db2", "line 2: \"root@db2\" is not a host name"),
        ("db[1-3]", "not a host name"),
        ("- db1", "not a host name"),
        ("10.0.0.010", "not a host name"),
        ("0.0.0.0", "is no machine's address"),
        ("db1\n[::]", "is no machine's address"),
        ("HOST ZONE\ndb1 east", "line 1: \"HOST\" looks like a heading"),
        ("# all\nhost zone roles\ndb1", "line 2: "),
        ("hostname\ndb1", "looks like a heading"),
        ("db1\nweb1 Sidecar", "line 2: \"Sidecar\" looks like the role `sidecar`"),
        ("web1 sidecars", "the role `sidecar`"),
        ("db1 proxies", "the role `proxy`"),
        ("db1 accpetor", "the role `acceptor`"),
        ("db1\nDB1.", "line 2: DB1. is listed twice"),
        ("[::1]\n[0:0::1]", "listed twice"),
        ("db1 east\ndb2 East", "line 2: zone East is spelled east"),
        ("db1 us-east\rdb2 us_east", "line 2: zone us_east is spelled us-east"),
        ("db1 ansible_host=db1", "cannot name a zone"),
        ("db1 10.0.0.1", "is an address"),
    ] {
        let fault = hosts::parse(listing).expect_err(listing);
        assert!(fault.contains(complaint), "{listing}: {fault}");
    }
    let sound =
        "node zürich\ndb_1.example.com. dc1/rack2\n10.0.0.1\t1\n[fe80::1%2] replica1 leader, proxy";
    assert_eq!(hosts::parse(sound).unwrap().len(), 4);
}

#[test]
fn spellings_that_a_cluster_has_already_still_open_and_only_new_ones_are_refused() {
    let mut present = Layout::default().membership().unwrap();
    let mut members = present.nodes.values_mut();
    for (zone, address) in [("east", "db1:1"), ("East", "DB1:3"), ("a=\"b\"", "root@db2:1")] {
        let member = members.next().unwrap();
        (member.zone, member.address) = (zone.into(), address.into());
    }
    let config = Config::new(present.clone(), gridlog_cluster::stock::METADATA);
    assert_eq!(Config::from_toml(&config.to_toml()).unwrap(), config);

    let moved = |zone: &str, address: &str| {
        let mut next = present.clone();
        let member = next.nodes.values_mut().last().unwrap();
        (member.zone, member.address) = (zone.into(), address.into());
        hosts::check_spellings(&present, &next)
    };
    assert_eq!(moved("East", "db1:5"), Ok(()));
    assert_eq!(moved("west", "db3:5"), Ok(()));
    assert!(moved("EAST", "db1:5").unwrap_err().starts_with("zone EAST"));
    assert!(moved("east", "Db1:5").unwrap_err().starts_with("host Db1"));
}

#[test]
fn reshaping_keeps_the_seats_that_it_can_and_gives_none_to_the_dead() {
    let membership = grid("3x2").membership().unwrap();
    let old = &membership.grid.columns;
    let reshape = |shape: &str| {
        edit::reshape(&membership, shape.parse().unwrap(), |node: NodeId| node != old[0][0])
    };
    assert_eq!(reshape("3x1").unwrap(), [[old[0][1], old[0][2], old[1][0]]]);
    assert_eq!(reshape("2x2").unwrap(), [&old[0][1..], &old[1][..2]]);
    assert_eq!(reshape("3x2"), Err(edit::Shortfall(1)));
}

#[test]
fn claims_on_ports_never_overlap_even_while_nothing_listens() {
    let mut claims: Vec<_> = (0..40).map(|_| Ports::default()).collect();
    let taken = claims.iter_mut().flat_map(|ports| (0..40).map(|_| ports.take().unwrap()));
    let addresses: BTreeSet<_> = taken.collect();
    assert_eq!(addresses.len(), 40 * 40);
    TcpListener::bind(addresses.first().unwrap()).unwrap();
}

#[test]
fn a_restored_layout_is_the_originals_except_where_flags_say_otherwise() {
    let large = Layout {
        batchers: Some(3),
        leaders: Some(1),
        proxies: Some(4),
        write_quorum: Some(3),
        shards: Some(2),
        replicas: Some(5),
        unbatchers: Some(0),
        sidecars: Some(1),
        ..grid("3x2")
    };
    let (plain, none) = (Layout { plain: true, ..grid("5x1") }, Layout::default);
    let three_shards = Layout { shards: Some(3), ..none() };
    let cases = [
        (&large, none(), large.clone()),
        (&plain, none(), plain.clone()),
        (&large, three_shards.clone(), Layout { shards: Some(3), ..large.clone() }),
        (&plain, three_shards.clone(), three_shards),
        (&large, Layout { plain: true, ..none() }, Layout { plain: true, ..none() }),
        (&none(), grid("5x1"), grid("5x1")),
    ];
    for (original, flags, expected) in cases {
        let restored = flags.or_as_in(&original.membership().unwrap());
        assert_eq!(restored.membership(), expected.membership(), "{flags:?} after {original:?}");
    }
}

const THREE_ZONES: &str = "a1 a\na2 a\nb1 b\nb2 b\nc1 c\nc2 c";

/// Puts the first of these nodes in the second's zone, and on its host if that is the domain.
fn join(membership: &mut Membership, [node, other]: [&str; 2], domain: Domain) {
    let other = membership.nodes[&membership.id_of(other).unwrap()].clone();
    let id = membership.id_of(node).unwrap();
    let member = membership.nodes.get_mut(&id).unwrap();
    member.zone = other.zone.to_uppercase();
    if domain == Domain::Host {
        member.address = other.address;
    }
}

#[test]
fn putting_every_copy_of_a_write_in_one_zone_or_on_one_host_counts_as_weakening() {
    let layout = Layout { replicas: Some(2), ..Layout::default() };
    let (acceptors, replicas) = (["acceptor-0-0", "acceptor-0-1"], ["replica-0-0", "replica-0-1"]);
    let mut membership = spread(&layout, THREE_ZONES).unwrap();
    // Each step is a new risk, though the cluster runs the earlier ones.
    for domain in [Domain::Zone, Domain::Host] {
        for (nodes, copies) in
            [(acceptors, Copies::WriteQuorum(0)), (replicas, Copies::Shard(ShardId(0)))]
        {
            let before = membership.clone();
            join(&mut membership, nodes, domain);
            let Some(Weakening::Concentration(it)) = Weakening::between(&before, &membership)
            else {
                panic!("{copies} may share a {domain}")
            };
            assert_eq!((it.domain, it.copies), (domain, copies));
            assert_eq!(Weakening::between(&membership, &before), None);
        }
    }
}

#[test]
fn a_new_shard_must_be_spread_as_well_as_the_others() {
    let layout = |shards| Layout { shards: Some(shards), replicas: Some(2), ..Layout::default() };
    let [before, mut after] = [1, 2].map(|it| spread(&layout(it), THREE_ZONES).unwrap());
    assert_eq!(Weakening::between(&before, &after), None);
    join(&mut after, ["replica-1-0", "replica-1-1"], Domain::Zone);
    assert!(matches!(Weakening::between(&before, &after), Some(Weakening::Concentration(_))));
}

#[test]
fn a_column_that_shrinks_keeps_an_acceptor_of_each_zone() {
    let mut membership = spread(&grid("5x1"), THREE_ZONES).unwrap();
    membership.grid.columns[0].sort_by_key(|id| membership.nodes[id].zone.clone());
    let columns = edit::reshape(&membership, "3x1".parse().unwrap(), |_| true).unwrap();
    let zones: Vec<_> = columns[0].iter().map(|id| &membership.nodes[id].zone).collect();
    assert_eq!(zones, ["a", "b", "c"]);
}

#[test]
fn only_a_risk_that_is_new_counts_as_weakening() {
    let between = |before: &Layout, after: &Layout| {
        Weakening::between(&before.membership().unwrap(), &after.membership().unwrap())
    };
    let usual = Layout::default;
    let copies =
        |shards, replicas| Layout { shards: Some(shards), replicas: Some(replicas), ..usual() };
    assert_eq!(between(&copies(1, 4), &copies(1, 3)), None);
    assert!(matches!(
        between(&copies(1, 3), &copies(1, 2)),
        Some(Weakening::TrimmingAtRisk { .. })
    ));
    assert_eq!(between(&copies(1, 2), &copies(2, 2)), None);
    assert_eq!(between(&copies(1, 2), &copies(1, 1)), Some(Weakening::OneCopy(ShardId(0))));
    assert_eq!(between(&copies(1, 1), &copies(2, 1)), None);

    let one_leader = Layout { leaders: Some(1), ..usual() };
    assert!(matches!(between(&usual(), &one_leader), Some(Weakening::ServiceAtRisk { .. })));
    assert_eq!(between(&one_leader, &Layout { proxies: Some(3), ..one_leader.clone() }), None);
    let one_proxy_too = Layout { proxies: Some(1), ..one_leader.clone() };
    assert!(matches!(between(&one_leader, &one_proxy_too), Some(Weakening::ServiceAtRisk { .. })));
    assert!(matches!(between(&one_leader, &grid("1x1")), Some(Weakening::DataAtRisk { .. })));
}

#[test]
fn a_layout_over_three_zones_heals_and_trims_without_any_one_of_them() {
    let lines = (0..9).map(|host| format!("host-{host} zone-{}\n", host % 3));
    let hosts = gridlog_cluster::hosts::parse(&String::from_iter(lines)).unwrap();
    for (grid, copies) in [(None, None), (Some("5x1"), Some(2)), (Some("6x2"), Some(2))] {
        let grid = grid.map(|it| it.parse().unwrap());
        let layout = Layout { grid, replicas: Some(3), spares: Some(1), ..Layout::default() };
        let config = layout.config_on(&hosts, 7400).unwrap();
        let first = &config.first;
        assert_eq!((first.copies, Tolerance::of(first).zone.unwrap().0), (copies, Loss::Nothing));
        assert!(first.healing.delays.is_some());
        let blanks = first.nodes.values().filter(|it| it.is_blank()).map(|it| it.host());
        assert_eq!(Vec::from_iter(blanks), ["host-6", "host-7", "host-8"]);
        assert_eq!(Config::from_toml(&config.to_toml()).unwrap().first, *first);
    }
    assert!(Layout { spares: Some(3), ..Layout::default() }.config_on(&hosts, 7400).is_err());
}

#[test]
fn a_backup_that_was_taken_during_healing_is_restored_with_the_whole_layout() {
    use gridlog_protocol::membership::Repair;

    let layout = Layout { zones: Some(3), spares: Some(1), ..Layout::default() };
    let (config, _ports) = gridlog_cluster::LocalCluster::plan(&layout, None).unwrap();
    let id = |name| config.first.id_of(name).unwrap();
    let shrunk = Repair::Shrink(vec![id("acceptor-0-0"), id("acceptor-1-0")]).after(&config.first);
    let healing = Repair::Rebuild { old: id("replica-0-1"), spare: id("spare-1") }.after(&shrunk);
    let restored = Layout::default().or_as_in(&healing);
    assert_eq!((restored.grid, restored.replicas), ("3x2".parse().ok(), Some(3)));
}

#[test]
fn a_listed_address_may_be_that_of_a_first_member_but_not_of_another_listed_one() {
    let mut config = gridlog_cluster::LocalCluster::plan(&Layout::default(), Some(2000)).unwrap().0;
    let members = Vec::from_iter(config.first.nodes.values().cloned());
    let vacated = [members[0].address.clone(), members[0].http.clone()];
    config.addresses.insert(members[1].name.clone(), vacated.clone());
    let read = Config::from_toml(&config.to_toml()).unwrap();
    read.membership().check().unwrap();
    assert!(read.slips().concat().contains("has been removed"));

    config.addresses.insert(members[2].name.clone(), vacated);
    assert!(Config::from_toml(&config.to_toml()).unwrap_err().contains("twice"));
}
