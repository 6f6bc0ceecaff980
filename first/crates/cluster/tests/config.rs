//! Layouts, their files, and where their nodes go.

use std::collections::BTreeSet;
use std::net::TcpListener;

use gridlog_cluster::{Config, Layout, LayoutError, Loss, Ports, Tolerance, edit, hosts};
use gridlog_protocol::{Membership, NodeId, Role};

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
