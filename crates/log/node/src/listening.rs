//! Chooses where a node or a gateway listens, given the address at which others call it.
//!
//! A host's name need not stand for the same addresses on that host as elsewhere. Debian and Ubuntu
//! map a machine's own name to 127.0.1.1, which no other machine can reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use futures_util::future::join_all;
use gridlog_cluster::hosts::{names_loopback, split_address};
use gridlog_protocol::{Member, Membership};
use gridlog_transport::names::Names;

use crate::{NodeError, Options};

/// Each has at least one address.
pub struct Listening {
    pub node: Vec<SocketAddr>,
    pub http: Vec<SocketAddr>,
}

/// Where the other hosts are, as this machine sees them. The greatest that holds for any decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Peers {
    /// The name cannot be looked up, so it is not one of this machine's.
    Unknown,
    OnLoopback,
    RemoteV4,
    RemoteV6,
}

/// `may_expose` says whether the node has TLS, or has been told to do without.
pub async fn choose(
    options: &Options,
    member: &Member,
    membership: &Membership,
    may_expose: bool,
) -> Result<Listening, NodeError> {
    let node = match &options.listen {
        Some(given) => own_addresses(given).await?,
        None => match options.interface {
            Some(interface) => on_interface(interface, &member.address).await,
            None => for_peers(&member.address, membership, may_expose).await?,
        },
    };
    if let Some(&exposed) = node.iter().find(|it| !may_expose && !is_loopback(it)) {
        return Err(NodeError::Insecure(exposed));
    }
    let shares_host = host_of(&member.http) == host_of(&member.address) && options.listen.is_none();
    let http = match &options.http_listen {
        Some(given) => own_addresses(given).await?,
        None if shares_host => with_port_of(&member.http, node.clone()),
        None => own_addresses(&member.http).await?,
    };
    Ok(Listening { node, http })
}

async fn for_peers(
    address: &str,
    membership: &Membership,
    may_expose: bool,
) -> Result<Vec<SocketAddr>, NodeError> {
    let own = own_addresses(address).await?;
    if !own.iter().any(is_loopback) {
        return Ok(own);
    }
    let (host, is_deliberate) = (host_of(address), is_deliberate(address));
    let peers = locate_peers(membership, host, is_deliberate).await;
    let chosen = if is_deliberate { own } else { widen(own, peers, may_expose) };
    if chosen.iter().all(is_loopback) && (!is_deliberate || peers != Peers::OnLoopback) {
        tracing::warn!(
            "{address} is a loopback address here, so no other machine can reach this node. If one \
             should, give the node an address that it can reach, or pass --interface"
        );
    }
    Ok(chosen)
}

/// Chooses as for a node, except that only a gateway with TLS goes beyond the addresses of its name.
pub async fn choose_for_gateway(
    address: &str,
    membership: &Membership,
    has_tls: bool,
    may_expose: bool,
) -> io::Result<Vec<SocketAddr>> {
    let own = addresses_here(address).await?;
    if !own.iter().any(is_loopback) || is_deliberate(address) {
        return Ok(own);
    }
    let peers = match has_tls {
        true => locate_peers(membership, host_of(address), false).await,
        false => Peers::OnLoopback,
    };
    let chosen = widen(own, peers, may_expose);
    if chosen.iter().all(is_loopback) {
        tracing::warn!(
            "{address} is a loopback address here, so no other machine can reach this gateway. If \
             one should, give it an IP address to listen on, such as 0.0.0.0"
        );
    }
    Ok(chosen)
}

/// Whether the address means the same on every machine, so that loopback is no accident.
fn is_deliberate(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok() || names_loopback(host_of(address))
}

/// For a name that stands for loopback here. Only a member on another machine shows that the name
/// was meant for more, so a cluster that is all on loopback stays there.
fn widen(own: Vec<SocketAddr>, peers: Peers, may_expose: bool) -> Vec<SocketAddr> {
    let everywhere = |wildcard: IpAddr| vec![SocketAddr::new(wildcard, own[0].port())];
    match peers {
        Peers::RemoteV6 if is_own(Ipv6Addr::UNSPECIFIED.into()) => {
            everywhere(Ipv6Addr::UNSPECIFIED.into())
        }
        Peers::RemoteV4 | Peers::RemoteV6 => everywhere(Ipv4Addr::UNSPECIFIED.into()),
        Peers::Unknown if may_expose => everywhere(Ipv4Addr::UNSPECIFIED.into()),
        _ if may_expose => own,
        _ => own.into_iter().filter(is_loopback).collect(),
    }
}

/// With `is_quick` no name is looked up, and any name of another host counts as unknown.
async fn locate_peers(membership: &Membership, own_host: &str, is_quick: bool) -> Peers {
    let addresses = membership.nodes.values().map(|member| &member.address);
    let others = addresses.filter(|it| host_of(it) != own_host && !names_loopback(host_of(it)));
    let locate = async |address: &String| {
        if is_quick && address.parse::<SocketAddr>().is_err() {
            return Peers::Unknown;
        }
        match Names::system().resolve(address).await {
            Err(_) => Peers::Unknown,
            Ok(found) if found.iter().any(is_loopback) => Peers::OnLoopback,
            Ok(found) if found.iter().any(SocketAddr::is_ipv6) => Peers::RemoteV6,
            Ok(_) => Peers::RemoteV4,
        }
    };
    join_all(others.map(locate)).await.into_iter().max().unwrap_or(Peers::OnLoopback)
}

/// The machine's other nodes call this one by its name, so it also listens where that is loopback.
async fn on_interface(interface: IpAddr, address: &str) -> Vec<SocketAddr> {
    let mut chosen = with_port_of(address, vec![SocketAddr::new(interface, 0)]);
    if !interface.is_unspecified() {
        let named = own_addresses(address).await.unwrap_or_default();
        chosen.extend(named.into_iter().filter(|it| is_loopback(it) && it.ip() != interface));
    }
    chosen
}

async fn own_addresses(address: &str) -> Result<Vec<SocketAddr>, NodeError> {
    addresses_here(address).await.map_err(cannot_listen(address))
}

/// Those of a name's addresses that this machine has, once each.
async fn addresses_here(address: &str) -> io::Result<Vec<SocketAddr>> {
    let named = Names::system().resolve(address).await?;
    let mut own = Vec::new();
    for candidate in &named {
        if !own.contains(candidate) && is_own(candidate.ip()) {
            own.push(*candidate);
        }
    }
    // If it has none, binding the first gives the reason.
    Ok(if own.is_empty() { named[..1].into() } else { own })
}

fn is_own(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_ok()
}

fn is_loopback(address: &SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// It also takes port 0, which a gateway may be given.
fn host_of(address: &str) -> &str {
    address.rsplit_once(':').unwrap_or_default().0
}

fn with_port_of(address: &str, mut places: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let port = split_address(address).unwrap_or_default().1;
    places.iter_mut().for_each(|place| place.set_port(port));
    places
}

pub fn cannot_listen(address: impl ToString) -> impl FnOnce(io::Error) -> NodeError {
    move |cause| NodeError::Listen { address: address.to_string(), cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn widened(own: &[&str], peers: Peers, may_expose: bool) -> Vec<String> {
        let own = own.iter().map(|address| address.parse().unwrap()).collect();
        widen(own, peers, may_expose).iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_name_for_loopback_is_widened_only_for_members_elsewhere() {
        let debian = ["127.0.1.1:7400"];
        assert_eq!(widened(&debian, Peers::RemoteV4, true), ["0.0.0.0:7400"]);
        assert_eq!(widened(&debian, Peers::Unknown, true), ["0.0.0.0:7400"]);
        assert_eq!(widened(&debian, Peers::Unknown, false), debian);
        assert_eq!(widened(&debian, Peers::OnLoopback, true), debian);
    }

    #[test]
    fn a_name_with_more_addresses_than_loopback_gets_them_only_with_tls() {
        let both = ["127.0.1.1:7400", "10.0.0.1:7400"];
        assert_eq!(widened(&both, Peers::OnLoopback, true), both);
        assert_eq!(widened(&both, Peers::OnLoopback, false), both[..1]);
    }

    #[test]
    fn localhost_is_never_widened_whatever_its_port() {
        let addresses = ["localhost:0", "localhost:7400", "[::1]:0", "db1:0"];
        assert_eq!(addresses.map(is_deliberate), [true, true, true, false]);
    }

    #[tokio::test]
    async fn an_interface_leaves_the_node_reachable_at_its_own_loopback_address() {
        let on = async |ip: &str| on_interface(ip.parse().unwrap(), "127.0.1.1:7400").await;
        let address = |text: &str| text.parse::<SocketAddr>().unwrap();
        assert_eq!(on("10.0.0.1").await, ["10.0.0.1:7400", "127.0.1.1:7400"].map(address));
        assert_eq!(on("0.0.0.0").await, [address("0.0.0.0:7400")]);
    }
}
