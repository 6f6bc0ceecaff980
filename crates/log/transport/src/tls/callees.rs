//! The nodes that a client does not call over TCP, though their certificates are good.

use std::sync::Arc;

use gridlog_protocol::Membership;
use rustls::ClientConfig;

use super::{Rules, Tls, Unrevoked};

#[derive(Clone, Debug)]
pub(super) struct Shunned {
    membership: Arc<Membership>,
    /// A sidecar could pass the handshake off as an [introduction](super::Introduction).
    includes_sidecars: bool,
}

impl Shunned {
    pub fn contains(&self, name: &str) -> bool {
        match self.membership.id_of(name) {
            Some(node) => self.includes_sidecars && !self.membership.nodes[&node].is_trusted(),
            None => self.membership.is_former_name(name),
        }
    }
}

impl Tls {
    /// For a client that knows this membership. It ends a handshake with a removed node, before it has
    /// shown its own key. So it does with a sidecar, unless it needs every node's status.
    pub fn client_config_under(&self, membership: Arc<Membership>) -> Arc<ClientConfig> {
        let loaded = self.loaded();
        let includes_sidecars = !loaded.holder.calls_every_sidecar();
        let Unrevoked(verifier, rules) = &*loaded.of_servers;
        let rules =
            Rules { shunned: Some(Shunned { membership, includes_sidecars }), ..rules.clone() };
        let mut config = ClientConfig::clone(&loaded.client);
        config.dangerous().set_certificate_verifier(Arc::new(Unrevoked(verifier.clone(), rules)));
        Arc::new(config)
    }
}
