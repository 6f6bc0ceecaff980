//! The Unix socket on which a sidecar serves the clients of its own host.
//!
//! The socket is in Linux's abstract namespace, under a name made from the sidecar's address. So it
//! needs no folder, vanishes with its process, and is visible in one network namespace.
//!
//! Anybody may take such a name, and anybody may connect to it. With TLS on, the two sides therefore
//! begin with the usual mutual handshake, which tells each who the other is. They need no
//! encryption after that, provided that the kernel connects them directly and not through a relay:
//!
//! 1. The client sends the [`ListenerProcess`]: the process that its kernel says is listening. If the
//!    two have agreed on an ALPN name, its [signature](crate::tls::sign_name) follows.
//! 2. The sidecar answers with a [`Verdict`]. If it is that process, both sides go on without TLS.
//!    If the client is on another machine, something relays it, and the sidecar hangs up instead.
//!
//! Both messages travel inside TLS, and each side sends nothing more until the exchange is over.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::LazyLock;

use gridlog_protocol::codec;
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::frame;
use crate::handshake::WireError;
use crate::tls::Signature;

/// Enough for RSA with 8,192 bits, which is the largest key that TLS takes.
const MOST_SIGNATURE_BYTES: usize = 1100;
/// The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
/// A name has room for 107 bytes. The end of an address, with its port, tells a host's nodes apart.
const MOST_ADDRESS_BYTES: usize = 96;
/// The kernel reports this ID for every user that the asker's user namespace has no name for.
const UNMAPPED_USER: u32 = 65_534;

/// This process, as a client that is connected to it directly would report it.
static OWN_PROCESS: LazyLock<ListenerProcess> = LazyLock::new(|| {
    let namespace = |kind| fs::metadata(format!("/proc/self/ns/{kind}")).map_or(0, |it| it.ino());
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    ListenerProcess {
        boot_id: u128::from_str_radix(&boot.trim().replace('-', ""), 16).unwrap_or(0),
        pid_namespace: namespace("pid"),
        user_namespace: namespace("user"),
        pid: std::process::id(),
        user: rustix::process::geteuid().as_raw(),
    }
});

/// The process that listens on the socket, as the client's kernel reports it. An ID means something
/// only in one namespace of one kernel, so the client names its own. Zero stands for one that
/// cannot be found out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListenerProcess {
    /// The random number that the kernel draws each time it starts.
    pub boot_id: u128,
    pub pid_namespace: u64,
    pub user_namespace: u64,
    pub pid: u32,
    /// A process ID is used again, so another user could arrange to have had the sidecar's.
    pub user: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There may be a relay between the two, or a namespace hides that there is none.
    KeepTls = 0,
    DropTls = 1,
}

impl ListenerProcess {
    pub fn of(socket: &UnixStream) -> io::Result<ListenerProcess> {
        let peer = getsockopt(socket, PeerCredentials)?;
        Ok(ListenerProcess { pid: peer.pid() as u32, user: peer.uid(), ..*OWN_PROCESS })
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let mut bytes = self.boot_id.to_le_bytes().to_vec();
        bytes.extend([self.pid_namespace, self.user_namespace].map(u64::to_le_bytes).concat());
        bytes.extend([self.pid, self.user].map(u32::to_le_bytes).concat());
        bytes
    }

    /// Takes one from the front of `bytes`, if all of it is there.
    pub fn take(bytes: &mut &[u8]) -> Option<ListenerProcess> {
        let (&boot_id, rest) = bytes.split_first_chunk()?;
        let (&pid_namespace, rest) = rest.split_first_chunk()?;
        let (&user_namespace, rest) = rest.split_first_chunk()?;
        let (&pid, rest) = rest.split_first_chunk()?;
        let (&user, rest) = rest.split_first_chunk()?;
        *bytes = rest;
        Some(ListenerProcess {
            boot_id: u128::from_le_bytes(boot_id),
            pid_namespace: u64::from_le_bytes(pid_namespace),
            user_namespace: u64::from_le_bytes(user_namespace),
            pid: u32::from_le_bytes(pid),
            user: u32::from_le_bytes(user),
        })
    }

    /// What a sidecar in this process answers. `None` if the client is known to be on another machine.
    pub fn verdict(self) -> Option<Verdict> {
        let own = *OWN_PROCESS;
        let are_kernels_known = self.boot_id != 0 && own.boot_id != 0;
        if are_kernels_known && self.boot_id != own.boot_id {
            return None;
        }
        let are_namespaces_known = own.pid_namespace != 0 && own.user_namespace != 0;
        let is_certain = are_kernels_known && are_namespaces_known && own.user != UNMAPPED_USER;
        Some(if is_certain && self == own { Verdict::DropTls } else { Verdict::KeepTls })
    }
}

/// The client's first message.
pub fn opening(process: ListenerProcess, signature: Option<Signature>) -> Vec<u8> {
    let mut bytes = process.to_bytes();
    signature.iter().for_each(|it| frame::append(&codec::encode(it), &mut bytes));
    bytes
}

/// Takes an [`opening`] from the front of `bytes`, if all of it is there.
pub(crate) fn take_opening(
    bytes: &mut &[u8],
    is_signed: bool,
) -> Result<Option<(ListenerProcess, Option<Signature>)>, WireError> {
    let Some(process) = ListenerProcess::take(bytes) else { return Ok(None) };
    if !is_signed {
        return Ok(Some((process, None)));
    }
    let Some(signature) = frame::take(bytes, MOST_SIGNATURE_BYTES)? else { return Ok(None) };
    Ok(Some((process, Some(codec::decode(signature)?))))
}

/// Listens, without blocking, as the sidecar whose `HOST:PORT` in the membership is `address`.
pub fn listen(address: &str) -> io::Result<UnixListener> {
    let socket = new_socket()?;
    socket.bind(&name(address)?)?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Connects at once or not at all. The stream does not block.
pub fn connect(address: &str) -> io::Result<UnixStream> {
    let socket = new_socket()?;
    socket.connect(&name(address)?)?;
    Ok(socket.into())
}

/// Whether something on this host listens as that sidecar. Only TLS can tell what it is.
pub fn is_listening(address: &str) -> bool {
    connect(address).map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |_| true)
}

fn new_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}

fn name(address: &str) -> io::Result<SockAddr> {
    let start = address.ceil_char_boundary(address.len().saturating_sub(MOST_ADDRESS_BYTES));
    SockAddr::unix(format!("\0gridlog/{}", &address[start..]))
}
