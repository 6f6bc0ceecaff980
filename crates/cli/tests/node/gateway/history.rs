//! What callers of two gateways see, while gateways and nodes are killed, is linearizable.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use gridlog_check::generator::Generator;
use gridlog_check::history::{Record, Reply};
use gridlog_check::judge::judge;
use gridlog_client::admin;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::{ClientId, Seq};
use tokio::time::sleep;

use super::translation::attempt;
use super::*;

const CALLERS: u32 = 6;
/// Each group is judged alone, so these keep the search short.
const RECORDS_PER_GROUP: usize = 300;
const UNKNOWNS_PER_GROUP: usize = 2;

struct Recording {
    began: Instant,
    is_over: AtomicBool,
    gateways: Mutex<[Files; 2]>,
    book: Mutex<Book>,
}

struct Book {
    records: Vec<Record>,
    /// The group in use is named for the number of records before it.
    group_start: usize,
    generator: Generator,
}

impl Book {
    fn new() -> Book {
        Book { records: Vec::new(), group_start: 0, generator: Generator::new("g0-", 0) }
    }

    fn group(&self) -> String {
        format!("g{}-", self.group_start)
    }

    fn enter(&mut self, record: Record) {
        if let Reply::Answered(outcome) = &record.reply
            && record.group == self.group()
        {
            self.generator.learn(record.op.get(), outcome);
        }
        self.records.push(record);
        let recent = &self.records[self.group_start..];
        let unknowns = recent.iter().filter(|it| matches!(it.reply, Reply::Unknown(_))).count();
        if recent.len() >= RECORDS_PER_GROUP || unknowns >= UNKNOWNS_PER_GROUP {
            self.group_start = self.records.len();
            self.generator = Generator::new(&self.group(), self.group_start as u64);
        }
    }
}

impl Recording {
    /// With an identity, it sends each write through both gateways, until two have answered.
    async fn call(&self, caller: u32, mut session: Option<pb::Identity>) {
        let now_us = || self.began.elapsed().as_micros() as u64;
        let mut turn = caller as usize;
        while !self.is_over.load(Relaxed) {
            let (group, op) = {
                let mut book = self.book.lock().unwrap();
                (book.group(), book.generator.next_op())
            };
            let named = session.filter(|_| !op.get().is_read());
            session.iter_mut().for_each(|next| next.seq += u64::from(named.is_some()));
            let mut answers = 0;
            while answers < 2 {
                turn += 1;
                let mut files = self.gateways.lock().unwrap()[turn % 2].clone();
                let (invoked_us, reply) = (now_us(), attempt(&mut files, named, op.get()).await);
                let (returned_us, is_answered) = (now_us(), matches!(reply, Reply::Answered(_)));
                let identity = named.map(|it| (ClientId(it.client), Seq(it.seq)));
                let (group, op) = (group.clone(), op.clone());
                let record = Record {
                    format: Some(gridlog_protocol::LogFormat::LATEST),
                    group,
                    caller,
                    invoked_us,
                    returned_us,
                    op,
                    identity,
                    reply,
                };
                self.book.lock().unwrap().enter(record);
                answers += if named.is_some() { u32::from(is_answered) } else { 2 };
                if !is_answered {
                    sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    async fn wait_for_more_answers(&self) {
        let answers = || {
            let book = self.book.lock().unwrap();
            book.records.iter().filter(|it| matches!(it.reply, Reply::Answered(_))).count()
        };
        let (goal, deadline) = (answers() + 400, Instant::now() + LONG);
        while answers() < goal {
            assert!(Instant::now() < deadline, "the callers are getting no answers");
            sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn wait_until_all_vote(site: &Site) {
    let deadline = Instant::now() + LONG;
    loop {
        let survey = admin::status(&site.cluster()).await.unwrap();
        let acceptors = survey.up().filter_map(|(_, _, status)| status.acceptor.as_ref());
        if acceptors.filter(|it| it.standing == Standing::Voter).count() == survey.nodes.len() {
            return;
        }
        assert!(Instant::now() < deadline, "an acceptor never rejoined");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_history_through_two_gateways_is_linearizable_though_they_and_the_nodes_are_killed() {
    let mut site = Site::serving(&small()).await;
    let mut gateways = [Gateway::start(&site), Gateway::start(&site)];
    let recording = Recording {
        began: Instant::now(),
        is_over: AtomicBool::new(false),
        gateways: Mutex::new(gateways.each_ref().map(Gateway::files)),
        book: Mutex::new(Book::new()),
    };
    let mut callers = Vec::new();
    for caller in 0..CALLERS {
        let session = first_identity(&mut gateways[0].files()).await;
        callers.push(recording.call(caller, Some(session).filter(|_| caller % 2 == 0)));
    }
    let faults = async {
        for (round, name) in site.nodes.names().iter().enumerate() {
            recording.wait_for_more_answers().await;
            site.nodes.kill(name);
            recording.wait_for_more_answers().await;
            site.nodes.start(name).unwrap();
            gateways[round % 2].process.kill().unwrap();
            recording.wait_for_more_answers().await;
            gateways[round % 2] = Gateway::start(&site);
            *recording.gateways.lock().unwrap() = gateways.each_ref().map(Gateway::files);
            wait_until_all_vote(&site).await;
        }
        recording.is_over.store(true, Relaxed);
    };
    tokio::join!(join_all(callers), faults);

    let summary = judge(&recording.book.into_inner().unwrap().records);
    let summary = summary.unwrap_or_else(|violation| panic!("{violation}"));
    assert!(summary.reads > 0 && summary.unknown > 0, "{summary}");
    println!("{summary}");
}
