//! The Unix socket on which a sidecar serves the clients of its own host.
//!
//! The socket is in Linux's abstract namespace, under a name made from the sidecar's address. So it
//! needs no folder, vanishes with its process, and is visible in one network namespace.
//!
//! Anybody may take such a name, and anybody may connect to it. With TLS on, the two sides therefore
//! begin with the usual mutual handshake, which tells each who the other is. They need no
//! encryption after that, provided that the kernel connects them directly and not through a relay:
//!
//! 1. The client sends the [`ListenerUser`]: the user that the kernel says is listening.
//! 2. The sidecar answers with a [`Verdict`]. If that user is its own, the listener is the sidecar,
//!    or a process that could read the sidecar's key anyway. Both sides then go on without TLS.
//!
//! Both messages travel inside TLS, and each side sends nothing more until the exchange is over.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::LazyLock;

use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use socket2::{Domain, SockAddr, Socket, Type};

/// The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
/// A name has room for 107 bytes. The end of an address, with its port, tells a host's nodes apart.
const MOST_ADDRESS_BYTES: usize = 96;
/// The kernel reports this ID for every user that the asker's user namespace has no name for.
const UNMAPPED_USER: u32 = 65_534;

/// The inode of this process's user namespace, or zero if it cannot be found out.
static OWN_NAMESPACE: LazyLock<u64> =
    LazyLock::new(|| fs::metadata("/proc/self/ns/user").map_or(0, |it| it.ino()));

/// The user that listens on the socket, as the client's kernel reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListenerUser {
    pub id: u32,
    /// The client's user namespace. In another, the same ID may be another user's.
    pub namespace: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There may be a relay between the two, or a user namespace hides that there is none.
    KeepTls = 0,
    DropTls = 1,
}

impl ListenerUser {
    pub fn of(socket: &UnixStream) -> io::Result<ListenerUser> {
        let id = getsockopt(socket, PeerCredentials)?.uid();
        Ok(ListenerUser { id, namespace: *OWN_NAMESPACE })
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.id.to_le_bytes()[..], &self.namespace.to_le_bytes()].concat()
    }

    /// Takes one from the front of `bytes`, if all of it is there.
    pub fn take(bytes: &mut &[u8]) -> Option<ListenerUser> {
        let (&id, rest) = bytes.split_first_chunk()?;
        let (&namespace, rest) = rest.split_first_chunk()?;
        *bytes = rest;
        Some(ListenerUser { id: u32::from_le_bytes(id), namespace: u64::from_le_bytes(namespace) })
    }

    /// What a sidecar in this process answers.
    pub fn verdict(self) -> Verdict {
        let own =
            ListenerUser { id: rustix::process::geteuid().as_raw(), namespace: *OWN_NAMESPACE };
        let is_ours = self == own && own.id != UNMAPPED_USER && own.namespace != 0;
        if is_ours { Verdict::DropTls } else { Verdict::KeepTls }
    }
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
