//! What `gridlog health` says of faults in the network.

use gridlog_check::rig::Rig;
use gridlog_check::rig::network::End;
use gridlog_cluster::Layout;

use crate::trial::{gridlog, relayed_trial};

/// Neither of these two pings the other, and an acceptor's votes go only one way.
#[test]
fn a_link_that_is_cut_one_way_is_named_until_it_heals() {
    relayed_trial(Layout { tls: true, ..Layout::default() }, |rig| {
        let end = |name| End::Node(rig.nodes.membership().id_of(name).unwrap());
        rig.network.cut(end("acceptor-0-1"), end("replica-0-2"));
        let health = |rig: &Rig| gridlog(rig, &["health"]).unwrap();
        rig.wait_until("the link to be named", |rig| {
            let (output, line) =
                (health(rig), "replica-0-2: a link is cut: nothing arrives from acceptor-0-1\n");
            output.status.code() == Some(1)
                && String::from_utf8_lossy(&output.stdout).contains(line)
        })?;
        rig.heal()?;
        rig.wait_until("all to be well", |rig| health(rig).status.success())
    });
}
