//! No node's traffic grows with the cluster.

use gridlog_sim::census;

#[test]
fn twice_the_nodes_do_not_make_any_role_much_busier() {
    let [small, large] = [100, 200].map(|nodes| census(nodes, true).expect("no promise is broken"));
    for (role, before) in small.roles {
        let (before, after) = (before.messages_per_second, large.roles[&role].messages_per_second);
        assert!(after < before * 5 / 4, "a {role} went from {before} to {after} messages a second");
    }
}
