//! Opening sockets, and what the kernel is told about them.

use std::io::{self, IoSlice, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream, UnixStream};
use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};
use rustix::io::Errno;
use socket2::{Domain, SockRef, TcpKeepalive, Type};

/// The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
/// A client whose machine has been silent for this long, or has taken no byte, is gone.
const CLIENT_SILENCE: Duration = Duration::from_secs(60);
/// Added to the round trip before a packet is sent again. By default it is 200 ms, and when the
/// packet is a slot's, the whole log waits that long.
const RETRANSMIT_FLOOR_US: usize = 10_000;
/// Each takes eight bytes of the kernel's memory.
const MOST_RESERVED_DESCRIPTORS: usize = 100_000;
/// The most that the kernel takes for a client beyond what the client's window lets it send.
const UNSENT_BYTES: u32 = 128 << 10;
const TCP_RTO_MIN_US: i32 = 45;

sockopt_impl!(RetransmitFloor, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// A connected socket that does not block.
pub enum Socket {
    Tcp(TcpStream),
    /// From a client on this host. See [`local`](crate::local).
    Local(UnixStream),
}

impl Socket {
    pub fn is_local(&self) -> bool {
        matches!(self, Socket::Local(_))
    }

    pub fn peer_address(&self) -> Option<SocketAddr> {
        SockRef::from(self).peer_addr().ok()?.as_socket()
    }

    pub fn shut_down(&self) {
        // It fails only on a socket that has ended already.
        _ = SockRef::from(self).shutdown(Shutdown::Both);
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Socket::Tcp(socket) => socket.as_fd(),
            Socket::Local(socket) => socket.as_fd(),
        }
    }
}

impl Read for &Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*SockRef::from(*self)).read(buffer)
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        SockRef::from(*self).send_with_flags(bytes, libc::MSG_NOSIGNAL)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        SockRef::from(*self).send_vectored_with_flags(pieces, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Accepted sockets inherit the listener's options, which saves setting them on each.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    let probes =
        TcpKeepalive::new().with_time(CLIENT_SILENCE / 2).with_interval(CLIENT_SILENCE / 6);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(CLIENT_SILENCE))?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Grows the process's table of file descriptors to `count` now. Linux otherwise doubles it on
/// demand, and each time stops the accepting thread for tens of milliseconds.
pub fn reserve_descriptors(any: &TcpListener, count: usize) {
    // It fails only beyond the process's limit, and then the table just grows later.
    _ = rustix::io::fcntl_dupfd_cloexec(any, count.min(MOST_RESERVED_DESCRIPTORS) as i32);
}

/// A node with a loopback address of its own calls from it, as it would from a machine of its own.
/// So a firewall or a relay can tell apart the nodes of one machine.
pub fn connect(own: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let is_local = |ip: IpAddr| ip.is_ipv4() && ip.is_loopback();
    if own == Ipv4Addr::LOCALHOST || !is_local(own) || !is_local(to.ip()) {
        return TcpStream::connect(to);
    }
    let socket = socket2::Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.bind(&SocketAddr::new(own, 0).into())?;
    match socket.connect(&to.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Linux would take megabytes for each client that does not read, which no limit here could count.
/// Bytes that are in flight are not limited, so a distant client loses no speed.
pub fn limit_unsent_bytes(socket: &Socket) {
    // It fails on a broken socket, which its next use shows, and on a local one, which holds little.
    _ = SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES);
}

/// It fails on a local socket, which is only for clients.
pub fn tune_link(socket: &Socket, stall: Duration) -> io::Result<()> {
    // Linux before 6.15 lacks the option, and then a lost packet only costs more.
    _ = setsockopt(socket, RetransmitFloor, &RETRANSMIT_FLOOR_US);
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    // Under so short a timeout, one lost probe would end a healthy idle link.
    socket.set_keepalive(false)?;
    socket.set_tcp_user_timeout(Some(stall))
}
