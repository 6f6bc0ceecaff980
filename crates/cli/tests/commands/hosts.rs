//! `gridlog host` and its nodes, on machines where something else is amiss.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::sync::Arc;

use gridlog_cluster::{Config, Layout, LocalCluster, Ports};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Process, Shell, Watched, eventually, pid_of};

const HOST: &str = "host --host 127.0.0.1 --data data";

/// A shell with the configuration of a small cluster that has never run.
fn configured(adjust: impl FnOnce(&mut Config)) -> (Shell, Ports) {
    let layout = Layout { plain: true, ..Layout::default() };
    let (shell, (mut config, ports)) = (Shell::new(), LocalCluster::plan(&layout, None).unwrap());
    adjust(&mut config);
    fs::create_dir(shell.path("gridlog-data")).unwrap();
    config.save(shell.path("gridlog-data/cluster.toml")).unwrap();
    (shell, ports)
}

fn start_host(shell: &Shell, flags: &str, output: impl Fn() -> Stdio) -> Process {
    let mut command = shell.command(&format!("{HOST} --format {flags}"));
    let host = Process(command.stdout(output()).stderr(output()).spawn().unwrap());
    shell.run("mkdir /acme --timeout 60");
    host
}

fn running_pid(shell: &Shell, name: &str) -> Pid {
    let mut node = None;
    eventually("the node is up", || node.insert(shell.node(name))["up"] == true);
    pid_of(&node.unwrap())
}

fn kill_and_see_it_return(shell: &Shell, name: &str) {
    let pid = running_pid(shell, name);
    let old = Watched::new(pid);
    kill_process(pid, Signal::KILL).unwrap();
    eventually("the node has died", || !old.is_running());
    running_pid(shell, name);
}

pub fn metrics(address: &str) -> String {
    let (mut socket, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn a_host_outlasts_a_full_disk_a_hangup_and_a_log_that_cannot_be_opened() {
    let (shell, _ports) = configured(|_| ());
    let full = || File::options().write(true).open("/dev/full").unwrap().into();
    let mut host = start_host(&shell, "", full);
    let bystander = running_pid(&shell, "node-1");
    kill_process(Pid::from_child(&host.0), Signal::HUP).unwrap();
    kill_process(bystander, Signal::HUP).unwrap();

    fs::remove_file(shell.path("data/node-0.log")).unwrap();
    fs::create_dir(shell.path("data/node-0.log")).unwrap();
    kill_and_see_it_return(&shell, "node-0");
    assert_eq!(running_pid(&shell, "node-1"), bystander);
    kill_process(Pid::from_child(&host.0), Signal::TERM).unwrap();
    assert!(host.0.wait().unwrap().success());
}

#[test]
fn output_that_fails_leaves_no_command_half_done_and_stops_no_gateway() {
    let full = || File::options().write(true).open("/dev/full").unwrap();
    let shell = Shell::with_cluster("--plain");
    shell.write("hosts", "db1\ndb2\ndb3\n");
    shell.command("init --hosts hosts --tls").stdout(full()).stderr(full()).status().unwrap();
    assert!(shell.path("certs/admin.pem").exists());
    shell.run("backup --to monday");
    for line in
        ["restore --from monday --dir again --generation 1", "shard rebalance", "watch / --count 0"]
    {
        assert!(shell.command(line).stderr(full()).output().unwrap().status.success(), "{line}");
    }

    // With no node to answer, a gateway that has begun to serve says so in its log.
    let mut gateway = shell.command("gateway --listen 127.0.0.1:0 --config again/cluster.toml");
    let mut gateway = Process(gateway.stdout(full()).stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(gateway.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("cut off from the cluster")));
}

#[test]
fn a_host_restarts_a_node_while_nobody_reads_its_output() {
    let (shell, _ports) = configured(|_| ());
    let (_unread, output) = std::io::pipe().unwrap();
    let mut filler = output.try_clone().unwrap();
    let _host = start_host(&shell, "", || output.try_clone().unwrap().into());
    std::thread::spawn(move || while filler.write_all(&[0]).is_ok() {});
    kill_and_see_it_return(&shell, "node-0");
    kill_and_see_it_return(&shell, "node-0");
}

#[test]
fn a_host_gives_its_nodes_an_interface_and_never_one_port() {
    let (shell, _ports) = configured(|_| ());
    shell.fail(&format!("{HOST} -- --listen 127.0.0.1:1"), "use --interface");
    shell.fail("node --name node-0 --data exposed --interface 0.0.0.0", "--insecure");
    let _host = start_host(&shell, "--interface 127.0.78.1", Stdio::null);
    running_pid(&shell, "node-0");
    let node = shell.node("node-0");
    let moved = |key: &str| node[key].as_str().unwrap().replace("127.0.0.1", "127.0.78.1");
    TcpStream::connect(moved("address")).unwrap();
    assert!(metrics(&moved("http")).contains("gridlog_ready"));
    TcpStream::connect(moved("address").replace(".78.", ".79.")).unwrap_err();
}

#[test]
fn a_zone_with_quotation_marks_leaves_the_metrics_valid() {
    let (shell, _ports) = configured(|config| {
        let nodes = Arc::make_mut(&mut config.first).nodes.values_mut();
        nodes.for_each(|it| it.zone = r#"rack "B\""#.into());
    });
    let _host = start_host(&shell, "", Stdio::null);
    running_pid(&shell, "node-0");
    let page = metrics(shell.node("node-0")["http"].as_str().unwrap());
    assert!(page.contains(r#"zone="rack \"B\\\"""#), "{page}");
}

#[test]
fn a_link_to_a_disk_that_is_not_mounted_is_named() {
    let (shell, _ports) = configured(|_| ());
    symlink("unmounted/gridlog", shell.path("data")).unwrap();
    let lines =
        ["node --name node-0 --data data/", "format --name node-0 --data data/a", "up --dir data"];
    for line in lines.into_iter().chain([HOST]) {
        shell.fail(line, "data is a link to unmounted/gridlog");
    }
}

#[test]
fn the_service_outlasts_a_node_that_is_killed_for_its_memory() {
    let unit = include_str!("../../../../deploy/systemd/gridlog.service");
    assert!(unit.lines().any(|line| line == "OOMPolicy=continue"));
}

#[test]
fn a_host_runs_the_nodes_that_are_added_to_it_and_so_does_a_new_machine() {
    let (shell, mut ports) = configured(|_| ());
    let _first = start_host(&shell, "", Stdio::null);
    shell.run("member add proxy --name late");

    let [own, http] = [(); 2].map(|()| ports.take().unwrap().replace("127.0.0.1", "127.0.0.2"));
    shell.run(&format!("member add proxy --name far --address {own} --http {http} --no-wait"));
    let mut second = shell.command("host --host 127.0.0.2 --data data-2");
    let _second = Process(second.stdout(Stdio::null()).spawn().unwrap());
    running_pid(&shell, "far");
}

#[test]
fn a_host_runs_a_moved_node_only_at_its_new_address_even_if_no_server_answers() {
    let (shell, mut ports) = configured(|_| ());
    let log = || File::options().create(true).append(true).open(shell.path("said")).unwrap().into();
    let start = |flags: &str| {
        shell.write("said", "");
        Process(shell.command(flags).stdout(log()).stderr(log()).spawn().unwrap())
    };
    let stop = |mut host: Process| {
        kill_process(Pid::from_child(&host.0), Signal::TERM).unwrap();
        assert!(host.0.wait().unwrap().success());
    };
    let wait_for = |words: &str| eventually(words, || shell.read("said").contains(words));
    let first = start_host(&shell, "--interface 127.0.0.1", log);
    shell.run("member add proxy --name mover");
    let [own, http] = [(); 2].map(|()| ports.take().unwrap().replace("127.0.0.1", "127.0.0.2"));
    shell.run(&format!("member move mover --address {own} --http {http}"));
    wait_for("mover has left this host");
    let second_host = "host --host 127.0.0.2 --data data-2";
    let second = start(second_host);
    running_pid(&shell, "mover");
    [first, second].into_iter().for_each(stop);

    // The configuration knows nothing of the second machine.
    let second = start(second_host);
    wait_for("started mover");
    stop(second);
    let _first = start(HOST);
    wait_for("started node-2");
    assert!(!shell.read("said").contains("mover"));
}

#[test]
fn turning_tls_on_gives_a_certificate_to_a_node_that_was_added() {
    let (shell, _ports) = configured(|_| ());
    let _host = start_host(&shell, "", Stdio::null);
    shell.run("member add proxy --name late");
    shell.run("certs --dir certs");
    assert!(shell.path("certs/late.pem").exists());
}

#[test]
fn turning_tls_on_revokes_a_node_that_was_removed() {
    let (shell, _ports) = configured(|_| ());
    let _host = start_host(&shell, "", Stdio::null);
    shell.run("member add proxy --name gone");
    shell.run("member remove gone");
    shell.run("certs --dir certs");
    let authority = std::fs::read_to_string(shell.path("certs/ca.pem")).unwrap();
    assert!(authority.contains("revoked: gone"), "{authority}");
}

#[test]
fn a_node_serves_while_nobody_reads_its_log() {
    let (shell, _ports) = configured(|_| ());
    let (_unread, output) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&output, true).unwrap();
    while (&output).write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&output, false).unwrap();
    let _node =
        Process(shell.command("node --name node-0 --data data").stderr(output).spawn().unwrap());
    let answers = || shell.command("status").output().unwrap().status.success();
    eventually("the node answers", answers);
}

#[test]
fn a_mistyped_log_level_or_a_file_in_place_of_the_folder_is_named() {
    let (shell, _ports) = configured(|_| ());
    shell.write("data", "");
    shell.fail("node --name node-0 --data data --log warning", "warning is not a level");
    shell.fail("node --name node-0 --data data", "data is a file, and not a folder");
}

#[test]
fn a_host_is_found_however_its_name_is_capitalized() {
    let shell = Shell::new();
    shell.write("hosts", "LocalHost\n");
    shell.write("data", "");
    shell.run("init --hosts hosts --plain");
    // It gets as far as its folder, and so has found its nodes.
    shell.fail("--config cluster.toml host --host localhost --data data", "cannot make data");
}

#[test]
fn seeds_and_addresses_that_can_have_no_effect_are_named() {
    let (shell, _ports) = configured(|config| {
        config.extra_seeds = vec!["127.0.0.1:1,127.0.0.1:2".into()];
        config.addresses.insert("Node_0".into(), ["127.0.0.1:1", "127.0.0.1:2"].map(String::from));
    });
    for warning in ["in seeds, \"127.0.0.1:1,127.0.0.1\" is not a host", "\"Node_0\" is not node-0"]
    {
        shell.fail("certs renew", warning);
    }
}
