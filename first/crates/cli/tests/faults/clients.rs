//! Clients that misbehave, which must cost the others nothing but time.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use gridlog_check::load::PATIENCE;
use gridlog_check::rig::Rig;
use gridlog_client::Namespace;
use gridlog_cluster::Layout;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::frontend::{MAX_REQUEST_FRAME_BYTES, Request, Response, Welcome};
use gridlog_protocol::{Role, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting};

use crate::trial::{status_of, trial};

fn address(rig: &Rig, name: &str) -> String {
    let membership = rig.nodes.membership();
    membership.nodes[&membership.id_of(name).unwrap()].address.clone()
}

fn connect(address: &str) -> Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    Ok(stream)
}

fn greeting() -> Vec<u8> {
    let mut bytes = Vec::new();
    Greeting::client(None, None).append(&mut bytes);
    bytes
}

fn framed(payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(payload, &mut bytes);
    bytes
}

fn hello() -> Vec<u8> {
    framed(&codec::encode(&Request::Hello { tag: Tag(1) }))
}

fn welcomed(address: &str) -> Result<(TcpStream, Welcome)> {
    let mut stream = connect(address)?;
    stream.write_all(&[greeting(), hello()].concat())?;
    let (mut reader, mut buffer, mut found) = (CallerReader::default(), [0; 1024], None);
    while found.is_none() {
        let length = stream.read(&mut buffer)?;
        ensure!(length > 0, "{address} closed a sound connection");
        reader.feed(&buffer[..length], |payload| {
            if let Some(Ok(Response::Welcome { welcome, .. })) = codec::decode_each(payload).next()
            {
                found = Some(welcome);
            }
            Ok(())
        })?;
    }
    Ok((stream, found.unwrap()))
}

fn is_hang_up(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
}

fn expect_hang_up(mut stream: TcpStream) -> Result<()> {
    match std::io::copy(&mut stream, &mut std::io::sink()) {
        Err(error) if !is_hang_up(&error) => bail!("the connection stayed open: {error}"),
        _ => Ok(()),
    }
}

#[test]
fn a_garbled_or_oversized_frame_closes_only_its_own_connection() {
    let mut garbled = hello();
    *garbled.last_mut().unwrap() ^= 1;
    let oversized = (MAX_REQUEST_FRAME_BYTES as u64 + 1).to_le_bytes().to_vec();
    let nonsense = [
        ("another protocol", b"GET / HTTP/1.1\r\n\r\n".to_vec()),
        ("a bad checksum", [greeting(), garbled].concat()),
        ("an oversized frame", [greeting(), oversized].concat()),
        ("a frame that is no request", [greeting(), framed(&[0xff; 40])].concat()),
    ];
    trial(Layout::default(), |rig| {
        for name in rig.nodes.names() {
            let (mut bystander, _) = welcomed(&address(rig, &name))?;
            for (what, bytes) in &nonsense {
                let mut stream = connect(&address(rig, &name))?;
                stream.write_all(bytes)?;
                expect_hang_up(stream).with_context(|| format!("after {what} to {name}"))?;
            }
            bystander.write_all(&hello())?;
            ensure!(bystander.read(&mut [0])? == 1, "{name} closed a bystander's connection");
        }
        Ok(())
    });
}

#[test]
fn a_client_that_never_reads_is_cut_off_while_the_others_are_served() {
    trial(Layout::default(), |rig| {
        rig.runtime.block_on(async {
            let client = Namespace::from(rig.cluster.client().with_timeout(PATIENCE));
            client.mkdir("/wide").await?;
            for number in 0..100 {
                client.create(&format!("/wide/{number:0>200}"), 0).await?;
            }
            anyhow::Ok(())
        })?;
        let (mut replies, Welcome { node, conn, .. }) = welcomed(&address(rig, "unbatcher-0"))?;
        let (mut requests, _) = welcomed(&address(rig, "batcher-0"))?;
        requests.write_all(&framed(&codec::encode(&Request::Attach { unbatcher: node, conn })))?;
        let query = &codec::encode(&Op::List { path: "/wide", after: None, limit: None });
        let read = Request::Read { tag: Tag(2), partition: partition_of("/wide"), query };
        let lists = framed(&codec::encode(&read).repeat(100));

        // Each round asks for 2 MB. Only a write can find out, without reading, that it is cut off.
        let deadline = Instant::now() + PATIENCE;
        loop {
            match requests.write_all(&lists).and_then(|()| replies.write_all(&hello())) {
                Err(error) if is_hang_up(&error) => return Ok(()),
                sent => sent?,
            }
            ensure!(Instant::now() < deadline, "replies are still being queued for it");
            rig.wait_for_progress()?;
        }
    });
}

#[test]
fn a_storm_of_reconnects_leaves_no_connection_behind() {
    const STORMERS: usize = 4;
    const ROUNDS: usize = 5;
    const HELD: usize = 100;
    trial(Layout::default(), |rig| {
        let edge = [Role::Batcher, Role::Unbatcher].map(|role| rig.nodes.names_with(role)).concat();
        let addresses: Vec<_> = edge.iter().map(|name| address(rig, name)).collect();
        let whole = [greeting(), hello()].concat();
        // Connections stop at every byte of the opening words.
        let open = |number: usize| {
            let mut stream = connect(&addresses[number % addresses.len()])?;
            stream.write_all(&whole[..(number / addresses.len() * 2).min(whole.len())])?;
            anyhow::Ok(stream)
        };
        let storm = || {
            (0..ROUNDS).try_for_each(|_| (0..HELD).map(open).collect::<Result<Vec<_>>>().map(drop))
        };
        std::thread::scope(|scope| {
            let stormers: Vec<_> = (0..STORMERS).map(|_| scope.spawn(storm)).collect();
            rig.wait_for_progress()?;
            stormers.into_iter().try_for_each(|stormer| stormer.join().unwrap())
        })?;
        rig.wait_for("the storm's connections to be forgotten", |survey| {
            let is_calm = |name: &String| {
                status_of(survey, name)
                    .is_some_and(|status| (status.process.clients as usize) < HELD / 2)
            };
            edge.iter().all(is_calm).then_some(())
        })
    });
}
