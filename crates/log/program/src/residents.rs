//! Finds the nodes that the present membership puts on one machine.
//!
//! The configuration has only the first membership. A later one comes from the nodes' folders, which
//! are all that there is after a power cut, or from any server that answers.

use std::cell::RefCell;
use std::cmp::max_by_key;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gridlog_cluster::hosts::{check_name, host_key};
use gridlog_cluster::{Config, Tls};
use gridlog_log_client::{Cluster, admin};
use gridlog_node::saved_membership;
use gridlog_protocol::Membership;
use tokio::time::timeout;

/// How often the cluster is asked for nodes that have been added, and how long it has to answer.
pub const MEMBERSHIP_POLL: Duration = Duration::from_secs(3);

pub struct Residents<'a> {
    config: &'a Config,
    host: &'a str,
    data: &'a Path,
    /// The latest that has been seen in any folder.
    saved: RefCell<Arc<Membership>>,
    /// The later of that and the last answer. An answer does not outlast the next, since it may be forged.
    present: RefCell<Arc<Membership>>,
}

impl<'a> Residents<'a> {
    /// `data` is the folder for the nodes' folders.
    pub fn new(config: &'a Config, host: &'a str, data: &'a Path) -> Self {
        let folders = fs::read_dir(data).into_iter().flatten().flatten();
        let saved =
            folders.filter_map(|it| Some((saved_membership(config, &it.path())?, it.file_name())));
        // New addresses raise no epoch, and the folder of a node that has left never gets them.
        let is_here = |(saved, name): &(Arc<Membership>, OsString)| {
            saved
                .nodes
                .values()
                .any(|it| *name == *it.name && host_key(it.host()) == host_key(host))
        };
        let saved = saved.max_by_key(|it| (it.0.epoch, is_here(it)));
        let saved = saved.map_or_else(|| config.membership(), |(saved, _)| saved);
        Residents { config, host, data, present: saved.clone().into(), saved: saved.into() }
    }

    pub fn names(&self) -> Vec<String> {
        self.names_in(&self.present.borrow())
    }

    /// Divides some of them into processes.
    pub fn processes(&self, names: &[String]) -> Vec<Vec<String>> {
        self.config.processes(&self.present.borrow(), names)
    }

    /// Whether the node may be started. It may itself have saved a later membership than any other here.
    pub fn has(&self, name: &str) -> bool {
        if let Some(own) = saved_membership(self.config, &self.data.join(name)) {
            self.saved.replace_with(|saved| max_by_key(own.clone(), saved.clone(), |it| it.epoch));
            self.present.replace_with(|present| later(own, present.clone()));
        }
        self.names().iter().any(|it| it == name)
    }

    /// Asks the cluster. A machine has no client's certificate, so with TLS this tries those of its nodes.
    pub async fn refresh(&self) {
        let mut config = self.config.clone();
        for known in [self.saved.borrow(), self.present.borrow()] {
            let servers = known.nodes.values().filter(|member| member.is_trusted());
            config.extra_seeds.extend(servers.map(|member| member.address.clone()));
        }
        for tls in certificates(self.config) {
            config.tls = tls;
            let Ok(cluster) = Cluster::new(&config) else { continue };
            if let Ok(Ok(answer)) = timeout(MEMBERSHIP_POLL, admin::membership(&cluster)).await {
                self.present.replace(later(self.saved.borrow().clone(), answer));
                return;
            }
        }
    }

    fn names_in(&self, membership: &Membership) -> Vec<String> {
        let here =
            membership.nodes.values().filter(|it| host_key(it.host()) == host_key(self.host));
        // A name becomes a path.
        here.map(|member| member.name.clone()).filter(|name| check_name(name).is_ok()).collect()
    }
}

/// The epochs of two logs cannot be compared, and the one that is `heard` of is the one that runs.
fn later(saved: Arc<Membership>, heard: Arc<Membership>) -> Arc<Membership> {
    let is_same_log = heard.log.is_none() || heard.log == saved.log;
    if is_same_log && saved.epoch >= heard.epoch { saved } else { heard }
}

fn certificates(config: &Config) -> Vec<Option<Tls>> {
    let Some(tls) = &config.tls else { return vec![None] };
    let files = fs::read_dir(&tls.dir).into_iter().flatten().flatten();
    let holders =
        files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".pem")?.to_owned()));
    holders.map(|holder| Some(Tls { client: Some(holder), ..tls.clone() })).collect()
}
