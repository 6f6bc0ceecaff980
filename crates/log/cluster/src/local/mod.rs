//! A whole cluster on this machine, a process for each node unless they share some.

mod error;
mod folder;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use gridlog_protocol::{Member, Membership, Role};
use rustix::process::Signal;

pub use self::error::LocalError;
use self::error::at;
pub use self::folder::CONFIG_FILE;
use self::folder::Folder;
use crate::hosts::split_address;
use crate::ports::{loopback, probe};
use crate::process::{POLL, Process, Processes, open_log, terminate};
use crate::{Config, ConfigError, Layout, LayoutError, Loss, Ports, certificates, resume_records};

/// Dropping it kills its nodes, and removes their [`resume_records`] if it made the cluster.
/// Methods that take a name panic on one that is not a member's.
#[derive(Debug)]
pub struct LocalCluster {
    // First, so that the nodes are gone before their ports and their folder are given up.
    running: Processes,
    /// For each member that has been started, the first of its process, whose log it writes to.
    logs: BTreeMap<String, String>,
    program: PathBuf,
    extra_args: BTreeMap<String, Vec<OsString>>,
    config: Config,
    membership: Arc<Membership>,
    ports: Ports,
    folder: Folder,
    keeps_resume_records: bool,
}

/// What [`LocalCluster::follow`] did.
#[derive(Debug, Default)]
pub struct Changes {
    pub started: Vec<String>,
    pub stopped: Vec<String>,
}

impl LocalCluster {
    /// [Opens](Self::open) a cluster on free ports and starts every node.
    pub fn launch(
        program: impl AsRef<Path>,
        dir: impl AsRef<Path>,
        layout: &Layout,
    ) -> Result<LocalCluster, LocalError> {
        let mut cluster = LocalCluster::open(program, dir, layout, None)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Formats `dir` if it is new, and otherwise takes up the cluster in it. Starts nothing.
    /// `program` is the `gridlog` executable.
    pub fn open(
        program: impl AsRef<Path>,
        dir: impl AsRef<Path>,
        layout: &Layout,
        base_port: Option<u16>,
    ) -> Result<LocalCluster, LocalError> {
        LocalCluster::open_with(program, dir, layout, base_port, |_| ())
    }

    /// As [`open`](Self::open), but `adjust` may edit a new configuration before it is written.
    pub fn open_with(
        program: impl AsRef<Path>,
        dir: impl AsRef<Path>,
        layout: &Layout,
        base_port: Option<u16>,
        adjust: impl FnOnce(&mut Config),
    ) -> Result<LocalCluster, LocalError> {
        let (program, folder) = (program.as_ref(), Folder::lock(dir.as_ref())?);
        let mut ports = Ports::default();
        folder.finish_format()?;
        let resumed = folder.config_path().exists();
        if !resumed {
            let mut config;
            (config, ports) = LocalCluster::plan(layout, base_port)?;
            config.first.nodes.values().try_for_each(check_ports_free)?;
            adjust(&mut config);
            folder.format(program, &config)?;
        }
        let config = Config::load(folder.config_path())?;
        let membership = folder.members(&config)?;
        let (running, extra_args, program) =
            (Processes::default(), BTreeMap::new(), program.into());
        let mut cluster = LocalCluster {
            running,
            logs: BTreeMap::new(),
            program,
            extra_args,
            config,
            membership,
            ports,
            folder,
            keeps_resume_records: resumed,
        };
        if resumed {
            cluster.check_resumable(layout, base_port)?;
        }
        // The nodes are about to note the same edits, and the next edit starts from these.
        if cluster.membership.epoch > cluster.config.first.epoch {
            cluster.folder.save_members(&cluster.membership, &cluster.config)?;
        }
        cluster.claim_ports();
        // A node that was added later gets its certificate when it starts, and may fail alone.
        let is_first = |name: &String| cluster.config.first.id_of(name).is_some();
        match cluster.certify(cluster.names().into_iter().filter(is_first).collect()) {
            // So may any node of a cluster that resumes. The launcher still needs its own certificate.
            Err(_) if resumed => cluster.certify(Vec::new())?,
            certified => certified?,
        }
        Ok(cluster)
    }

    /// The configuration of a new cluster on this machine, and the claim on its ports.
    pub fn plan(layout: &Layout, base_port: Option<u16>) -> Result<(Config, Ports), LocalError> {
        let mut ports = Ports::default();
        let config = match layout.loopback_hosts() {
            None => layout.config(|first| assign_ports(first, &mut ports, base_port))?,
            Some(hosts) => {
                let mut config = layout.config_on(&hosts, 1)?;
                assign_ports(Arc::make_mut(&mut config.first), &mut ports, base_port)?;
                config
            }
        };
        Ok((Config { base_port, ..config }, ports))
    }

    fn certify(&self, nodes: Vec<String>) -> Result<(), ConfigError> {
        if let Some(tls) = &self.config.tls {
            certificates::issue_missing(
                &tls.dir,
                nodes,
                certificates::days(certificates::DEFAULT_DAYS),
            )?;
        }
        Ok(())
    }

    fn check_resumable(&self, layout: &Layout, base_port: Option<u16>) -> Result<(), LocalError> {
        if layout.volumes.is_some() {
            // A file that cannot be used is reported as such, and not as another layout.
            layout.with_volumes()?;
        }
        let first =
            self.config.first.nodes.values().next().and_then(|it| split_address(&it.address));
        let same_ports = base_port.is_none_or(|port| first.is_some_and(|(_, it)| it == port));
        if !(same_ports && layout.describes(&self.config)) {
            return Err(LocalError::OtherLayout(self.folder.path.clone()));
        }
        let refusal = |name: String| Some((self.check_ports(&name).err()?, name));
        let (errors, blocked): (Vec<_>, Vec<_>) =
            self.names().into_iter().filter_map(refusal).unzip();
        match errors.into_iter().next() {
            Some(error) if !self.can_start_without(&blocked) => Err(error),
            _ => Ok(()),
        }
    }

    /// Fails if some process listens at one of the node's addresses.
    pub fn check_ports(&self, name: &str) -> Result<(), LocalError> {
        check_ports_free(self.member(name))
    }

    /// Whether the other nodes can serve if these never start.
    pub fn can_start_without(&self, names: &[String]) -> bool {
        let down = BTreeSet::from_iter(names.iter().filter_map(|it| self.membership.id_of(it)));
        // After a reboot of the machine, an election needs every acceptor.
        !self.membership.grid.acceptors().any(|it| down.contains(&it))
            && !matches!(Loss::of(&self.membership, &down), Loss::Service(_) | Loss::Data(_))
    }

    fn claim_ports(&mut self) {
        // Each port takes a socket.
        crate::raise_file_limit();
        let members = self.membership.nodes.values().filter(|member| is_local(member));
        let addresses = members.flat_map(|member| [&member.address, &member.http]);
        for (_, port) in addresses.filter_map(|address| split_address(address)) {
            self.ports.claim(port);
        }
    }

    /// Whether some launcher has the cluster in `dir` open.
    pub fn is_open(dir: &Path) -> bool {
        Folder::is_locked(dir)
    }

    /// Leaves the resume records when this is dropped, for a cluster that may be started again.
    pub fn keep_resume_records(&mut self) {
        self.keeps_resume_records = true;
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn config_path(&self) -> PathBuf {
        self.folder.config_path()
    }

    /// The first membership, or the last one [followed](Self::follow).
    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.folder.data_dir(name)
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.folder.log_path(self.log_name(name))
    }

    /// For the addresses of more nodes.
    pub fn ports(&mut self) -> &mut Ports {
        &mut self.ports
    }

    pub fn names(&self) -> Vec<String> {
        self.local_members().map(|member| member.name.clone()).collect()
    }

    pub fn names_with(&self, role: Role) -> Vec<String> {
        let members = self.local_members().filter(|member| member.roles.contains(&role));
        members.map(|member| member.name.clone()).collect()
    }

    pub fn pid(&self, name: &str) -> Option<u32> {
        self.running.get(name).map(Process::pid)
    }

    /// More arguments for `gridlog node`, whenever this node starts from now on.
    pub fn set_args(&mut self, name: &str, args: impl IntoIterator<Item: Into<OsString>>) {
        self.extra_args.insert(name.into(), args.into_iter().map(Into::into).collect());
    }

    /// Starts every node that is not running, and waits until all of them listen.
    /// Requests succeed a little later, once a leader is elected.
    pub fn start_all(&mut self) -> Result<(), LocalError> {
        self.names().iter().try_for_each(|name| self.start(name))?;
        self.names().iter().try_for_each(|name| self.wait_listening(name, Duration::from_secs(60)))
    }

    /// Starts a node unless it is running, with any others that are down and can share its process. Does not wait for it.
    pub fn start(&mut self, name: &str) -> Result<(), LocalError> {
        if self.process(name).is_some_and(|process| process.exit_status().is_none()) {
            return Ok(());
        }
        self.running.take(name);
        let names = self.process_for(name);
        self.certify(names.clone())?;
        self.logs.extend(names.iter().map(|it| (it.clone(), names[0].clone())));
        let log_path = self.log_path(name);
        let log = open_log(&log_path).map_err(at(&log_path))?;
        let mut command = self.folder.node_command(&self.program, &names);
        command.args(self.extra_args.get(name).into_iter().flatten());
        self.running.add(names, Process::spawn(command, log).map_err(at(&self.program))?);
        Ok(())
    }

    /// The members that would start in one process with this one.
    pub fn process_for(&self, name: &str) -> Vec<String> {
        let mut down = self.names();
        down.retain(|it| self.config.tuning.share_process && self.running.get(it).is_none());
        let mut processes = self.config.processes(&self.membership, &down).into_iter();
        processes.find(|all| all.iter().any(|it| it == name)).unwrap_or_else(|| vec![name.into()])
    }

    pub fn wait_listening(&mut self, name: &str, patience: Duration) -> Result<(), LocalError> {
        let (deadline, address) = (Instant::now() + patience, self.member(name).address.clone());
        while TcpStream::connect(&address).is_err() {
            if let Some(status) = self.process(name).and_then(Process::exit_status) {
                return Err(LocalError::Exited {
                    name: name.into(),
                    status,
                    said: self.last_words(name),
                });
            }
            if Instant::now() > deadline {
                return Err(LocalError::Silent { name: name.into(), log: self.log_path(name) });
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// The last lines that a node logged.
    pub fn last_words(&self, name: &str) -> String {
        self.folder.last_words(self.log_name(name))
    }

    fn log_name<'a>(&'a self, name: &'a str) -> &'a str {
        self.logs.get(name).map_or(name, |first| first)
    }

    /// SIGKILL. The process is gone when this returns.
    pub fn kill(&mut self, name: &str) {
        self.member(name);
        self.running.take(name);
    }

    /// Kills every node, as nearly at once as it can.
    pub fn kill_all(&mut self) {
        self.running.take_all().iter_mut().for_each(|process| process.signal(Signal::KILL));
    }

    pub fn restart(&mut self, name: &str) -> Result<(), LocalError> {
        self.kill(name);
        self.start(name)
    }

    pub fn pause(&mut self, name: &str) {
        self.process(name).into_iter().for_each(|process| process.signal(Signal::STOP));
    }

    pub fn resume(&mut self, name: &str) {
        self.process(name).into_iter().for_each(|process| process.signal(Signal::CONT));
    }

    /// A planned stop: SIGTERM, and SIGKILL if that takes too long.
    pub fn stop(&mut self, name: &str) {
        self.member(name);
        terminate(self.running.take(name).into_iter().collect());
    }

    pub fn stop_all(&mut self) {
        terminate(self.running.take_all());
    }

    /// The nodes that have exited by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        self.running.reap()
    }

    /// Takes up a later membership: stops the nodes that have left it or moved, and starts those
    /// that have joined it or moved, if their addresses are on this machine.
    pub fn follow(&mut self, next: &Arc<Membership>) -> Result<Changes, LocalError> {
        if next.epoch <= self.membership.epoch {
            return Ok(Changes::default());
        }
        let only_in = |one: &Membership, other: &Membership| -> Vec<String> {
            let differing =
                one.nodes.iter().filter(|&(id, node)| other.nodes.get(id) != Some(node));
            differing
                .filter(|(_, node)| is_local(node))
                .map(|(_, node)| node.name.clone())
                .collect()
        };
        let changes = Changes {
            stopped: only_in(&self.membership, next),
            started: only_in(next, &self.membership),
        };
        self.folder.save_members(next, &self.config)?;
        self.update_seeds(next)?;
        let before = std::mem::replace(&mut self.membership, next.clone());
        self.claim_ports();
        // A member that has left a shared process, or its host, ends by itself.
        let host_in =
            |it: &Membership, name: &str| Some(it.nodes[&it.id_of(name)?].host().to_owned());
        self.running.forget_where_others_stay(|name| {
            next.id_of(name) != before.id_of(name) || host_in(next, name) != host_in(&before, name)
        });
        terminate(changes.stopped.iter().filter_map(|name| self.running.take(name)).collect());
        let outcomes = Vec::from_iter(changes.started.iter().map(|name| self.start(name)));
        outcomes.into_iter().collect::<Result<(), _>>().map(|()| changes)
    }

    /// Keeps the cluster findable from its file, even once every first member has been replaced.
    /// A server that has left is no seed any more, since its key could answer at its address.
    fn update_seeds(&mut self, next: &Membership) -> Result<(), LocalError> {
        let known = self.config.seeds();
        let servers = next.nodes.values().filter(|member| member.is_trusted());
        let addresses = servers.map(|member| &member.address);
        let new: Vec<_> = addresses.filter(|&address| !known.contains(address)).cloned().collect();
        let has = |it: &Membership, seed: &String| it.nodes.values().any(|it| it.address == *seed);
        let stays = |seed: &String| has(next, seed) || !has(&self.membership, seed);
        if new.is_empty() && self.config.extra_seeds.iter().all(stays) {
            return Ok(());
        }
        // Read as written, so that relative paths stay relative.
        let path = self.config_path();
        let text = gridlog_text::read(&path).map_err(at(&path))?;
        let invalid = |fault| ConfigError::Invalid { path: path.clone(), fault };
        let mut on_disk = Config::from_toml(&text).map_err(invalid)?;
        for seeds in [&mut on_disk.extra_seeds, &mut self.config.extra_seeds] {
            seeds.retain(stays);
            seeds.extend(new.iter().cloned());
        }
        Ok(on_disk.save(&path)?)
    }

    fn local_members(&self) -> impl Iterator<Item = &Member> {
        self.membership.nodes.values().filter(|member| is_local(member))
    }

    fn member(&self, name: &str) -> &Member {
        let id = self.membership.id_of(name).unwrap_or_else(|| panic!("no node is named {name}"));
        &self.membership.nodes[&id]
    }

    fn process(&mut self, name: &str) -> Option<&mut Process> {
        self.member(name);
        self.running.get_mut(name)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
        if !self.keeps_resume_records {
            resume_records::remove(self.config.cluster);
        }
    }
}

/// Whether a launcher on this machine would run it.
pub fn is_local(member: &Member) -> bool {
    member.address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
        || member.address.starts_with("localhost:")
}

/// A member that has a zone keeps its host. No two share a port, so claims need not name hosts.
fn assign_ports(
    membership: &mut Membership,
    ports: &mut Ports,
    base_port: Option<u16>,
) -> Result<(), LocalError> {
    let mut fixed = base_port.map(|base| base..=u16::MAX);
    for member in membership.nodes.values_mut() {
        let host = (!member.zone.is_empty()).then(|| member.host().to_owned());
        for address in [&mut member.address, &mut member.http] {
            *address = match &mut fixed {
                Some(range) => loopback(range.next().ok_or(LayoutError::PortsExhausted)?),
                None => ports.take().map_err(|cause| LocalError::Port {
                    name: member.name.clone(),
                    address: "any port".into(),
                    cause,
                })?,
            };
            if let Some((host, (_, port))) = host.as_ref().zip(split_address(address)) {
                *address = format!("{host}:{port}");
            }
        }
    }
    Ok(())
}

fn check_ports_free(member: &Member) -> Result<(), LocalError> {
    [&member.address, &member.http].into_iter().try_for_each(|address| {
        probe(address).map_err(|cause| LocalError::Port {
            name: member.name.clone(),
            address: address.clone(),
            cause,
        })
    })
}
