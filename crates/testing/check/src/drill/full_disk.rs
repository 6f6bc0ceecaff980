//! Gives nodes small file systems of their own, and fills them.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, ensure};
use gridlog_client::Options;
use gridlog_protocol::Role;

use super::probes::{Kind, Probes};
use super::{Stage, Traffic, ms};
use crate::rig::{Rig, disks};

const PROBES: usize = 8;
const DISK_MIB: u32 = 1024;
const BALLAST: &str = "ballast";
const AFTER: Duration = Duration::from_secs(3);

/// Fill the disk of one acceptor, of all acceptors, of one replica and of all replicas
///
/// Whatever a node frees is taken from it at once. This mounts a tmpfs for each node, so run it as
/// root, or as `unshare -rm gridlog drill full-disk`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Operations a second: enough to use up the room that the nodes have set aside
    #[arg(long, value_name = "OPS", default_value_t = 300_000, value_parser = 1..)]
    rate: i64,
    /// How long each disk stays full
    #[arg(long, value_name = "S", default_value_t = 12, value_parser = 1..)]
    seconds: i64,
    #[command(flatten)]
    stage: Stage,
}

impl Args {
    pub(super) fn run(&self, program: &Path) -> Result<()> {
        self.stage.perform(program, false, |rig, traffic| {
            let mut mounts = Vec::new();
            let groups = [Role::Acceptor, Role::Replica].map(|role| rig.nodes.names_with(role));
            for name in groups.iter().flatten() {
                mounts.push(Mount::under(name, rig)?);
                rig.recover()?;
            }
            for names in groups.iter().flat_map(|all| [&all[..1], all]) {
                self.episode(names, rig, traffic)?;
            }
            // What is read back must have survived on these disks, not only in memory.
            rig.nodes.kill_all();
            mounts.into_iter().try_for_each(|mount| mount.remove(rig))
        })
    }

    fn episode(&self, names: &[String], rig: &mut Rig, traffic: &mut Traffic) -> Result<()> {
        println!("\nFull: {}", names.join(", "));
        let ballast: Vec<_> = names.iter().map(|it| rig.nodes.data_dir(it).join(BALLAST)).collect();
        let timeout = Duration::from_secs(2);
        let probes = Probes::start(rig, PROBES, &Options { timeout, ..Options::default() })?;
        let full = Duration::from_secs(self.seconds as u64);
        let (_, span) = traffic.offer(rig, (self.rate as f64, full + AFTER), |rig| {
            let filled = Instant::now();
            while filled.elapsed() < full {
                ballast.iter().try_for_each(|path| fill(path))?;
                sleep(Duration::from_millis(1));
            }
            for (_, member, status) in rig.survey()?.up() {
                status.waiting.iter().for_each(|why| println!("  {}: {why}", member.name));
            }
            ballast.iter().try_for_each(fs::remove_file)?;
            Ok(filled..Instant::now())
        })?;
        let timings = probes.stop(rig);
        for (kind, name) in [(Kind::Write, "writes"), (Kind::Read, "reads")] {
            for (error, count) in timings.outcomes(kind, &span) {
                println!("  {count} {name}: {}", error.as_deref().unwrap_or("answered"));
            }
            println!(
                "  longest gap in {name}: {:.0} ms, and {:.0} ms once there was room",
                ms(timings.longest_gap(kind, &span)),
                ms(timings.longest_gap_within(kind, &(span.end..Instant::now()))),
            );
        }
        rig.recover()
    }
}

fn fill(path: &Path) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    loop {
        match file.write_all(&[0; 1 << 16]) {
            Ok(()) => {}
            Err(error) if error.kind() == std::io::ErrorKind::StorageFull => return Ok(()),
            Err(error) => return Err(error.into()),
        }
    }
}

/// A small file system, until it is dropped.
struct Mount {
    name: String,
    disk: PathBuf,
}

impl Mount {
    /// Stops a node, and moves its data.
    fn under(name: &str, rig: &mut Rig) -> Result<Mount> {
        rig.nodes.stop(name);
        let (disk, copy) = (rig.nodes.data_dir(name), rig.old_disk(name));
        disks::copy(&disk, &copy)?;
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", &format!("size={DISK_MIB}m"), "tmpfs"]).arg(&disk);
        let mounted = mount.status().context("cannot run `mount`")?;
        ensure!(mounted.success(), "cannot mount a tmpfs; run this under `unshare -rm`");
        let mount = Mount { name: name.into(), disk };
        disks::copy_into(&copy, &mount.disk)?;
        Ok(mount)
    }

    /// Moves the data of a stopped node back.
    fn remove(self, rig: &Rig) -> Result<()> {
        let (disk, copy) = (self.disk.clone(), rig.old_disk(&self.name));
        disks::copy(&disk, &copy)?;
        drop(self);
        Ok(disks::copy(&copy, &disk)?)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.disk).status();
    }
}
