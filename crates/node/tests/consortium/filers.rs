//! Filers, through real listeners.

use crate::harness::*;
use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Instant,
};
use tidewater_base::{Digest, Entropy, Party, Revision, Secrets};
use tidewater_filer::{Accepted, Carrier, Filer, FilingError, Night, Pins, Stage, Wishes};
use tidewater_node::{
    Config, FilersConfig, Hooks, Tls,
    api::{filing::State, *},
};
use tidewater_program::library::{Disclosure, clearing_source_with_filers};
use tidewater_protocol::filers::{Packet, PacketPart, Parts, Upload};
use tidewater_tables::{Readers, save};

pub const NIGHT: &str = "night-1";

/// Four banks that all listen, with an open night whose register has three filers.
pub struct Market {
    pub filers: Vec<Filer>,
    /// How many further keys the next register gets.
    pub strangers: u32,
    pub consortium: Consortium,
}

pub fn listen(bank: &Bank, config: FilersConfig) {
    bank.folder
        .set_config(&Config { filers: Some(config), ..bank.folder.config().unwrap() })
        .unwrap();
}

pub fn anywhere() -> FilersConfig {
    FilersConfig::at("127.0.0.1:0".parse().unwrap())
}

impl Market {
    pub fn open() -> Self {
        let mut consortium = Consortium::create(4);
        consortium.banks.iter().for_each(|bank| listen(bank, anywhere()));
        consortium.banks.iter_mut().for_each(|bank| bank.start_with(Hooks::default()));
        consortium.banks.iter().for_each(Bank::ready);
        let mut market = Self { filers: Vec::new(), strangers: 0, consortium };
        market.filers = (0..3).map(|seat| market.new_filer(&format!("f{seat}"))).collect();
        market.approve(NIGHT, None);
        (0..4).for_each(|bank| drop(market.night_at(bank)));
        market
    }

    pub fn approve(&self, name: &str, cutoff_unix_s: Option<u64>) {
        let row =
            |(seat, filer): (_, &Filer)| format!("f{seat},{}\n", filer.secrets().public_key());
        let key = |nth| Secrets::from_seed(Digest::of("test stranger", &nth).0).public_key();
        let strangers = (0..self.strangers).map(|nth| format!("s{nth},{}\n", key(nth)));
        let rows: String = self.filers.iter().enumerate().map(row).chain(strangers).collect();
        let program = clearing_job(CATALOGUE, Some(Disclosure::Cells), None, Some(&rows));
        self.consortium.approve(&SessionRequest { program, cutoff_unix_s, ..clearing(name, "") });
    }

    pub fn new_filer(&self, name: &str) -> Filer {
        let programs = vec![Pins::program(&clearing_source_with_filers(Disclosure::Cells, false))];
        let pins = Pins { roster: self.consortium.roster.id(), programs, prefix: "night-".into() };
        Filer::create(&self.consortium.root.path().join(name), &pins).unwrap()
    }

    pub fn address(&self, bank: Party) -> String {
        self.consortium.banks[bank].node.as_ref().unwrap().filers_address().unwrap().to_string()
    }

    pub fn via(&self, bank: Party) -> [Carrier; 1] {
        [Carrier::new(&format!("http://{}", self.address(bank)), None).unwrap()]
    }

    /// Replaces a bank with a new one that listens.
    pub fn admit(&mut self, bank: Party, name: &str) {
        self.consortium.replace(bank, name);
        let newcomer = &mut self.consortium.banks[3];
        newcomer.stop();
        listen(newcomer, anywhere());
        newcomer.start();
        newcomer.ready();
    }

    /// Starts a bank, after stopping it if it runs, so that it does no work for a night.
    pub fn hold(&mut self, bank: Party, night: &str) {
        let bank = &mut self.consortium.banks[bank];
        if bank.node.is_some() {
            bank.stop();
        }
        let config = Config { hold: [night.into()].into(), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
        bank.start();
        bank.client().wait_status(Readiness::Active, WAIT).unwrap();
    }

    /// The night, once this bank's listener has it. The last filer asks, to spare the others' rations.
    pub fn night_at(&self, bank: Party) -> Night {
        let filer = &self.filers[2];
        let via = self.via(bank);
        let kept = filer.receipt_path(NIGHT);
        drop(fs::remove_file(kept.with_file_name("opened.json")));
        eventually("the listener has the night", || filer.find(&via, NIGHT).is_ok());
        filer.kept_night(NIGHT).unwrap()
    }

    pub fn file(
        &self,
        seat: usize,
        bank: Party,
        figures: [i128; 3],
        revision: u64,
    ) -> Result<Accepted, FilingError> {
        let night = self.filers[2].kept_night(NIGHT)?;
        let start = Instant::now();
        let revision = Revision::new(revision).unwrap();
        let wishes = Wishes { revision, gives_up: Some(&|| start.elapsed() > WAIT), watches: None };
        self.filers[seat].file(&night, &self.via(bank), &figures, wishes)
    }

    fn deal(&self, seat: usize, night: &Night) -> Packet {
        let secrets = self.filers[seat].secrets();
        let entropy = Entropy::new([1; 32]);
        night
            .form()
            .deal(secrets, &entropy, Revision::FIRST, None, night.seeded(&[]), &[7, 0, 0])
            .unwrap()
    }

    fn spooled(&self, bank: Party) -> usize {
        let store = self.consortium.banks[bank]
            .folder
            .data_path()
            .join(self.consortium.roster.id().to_string());
        fs::read_dir(store.join("spool")).map_or(0, Iterator::count)
    }

    /// Has the banks file nothing, and returns the net of the first cell.
    pub fn finish(&self) -> String {
        self.consortium.running().for_each(|bank| drop(bank.file(NIGHT, "")));
        self.consortium.finish(NIGHT);
        let cells = self.consortium.banks[1].table(NIGHT, "cells");
        cells.lines().nth(1).unwrap().split(',').nth(2).unwrap().into()
    }
}

#[test]
fn a_book_is_filed_and_corrected_after_its_carrier_lost_its_disk() {
    let mut market = Market::open();
    assert_eq!(market.file(0, 0, [500, 0, 1], 1).unwrap().seat.count, 1);
    assert_eq!(market.file(0, 1, [500, 0, 1], 1).unwrap().seat.count, 1, "a repeat");
    let refused = market.file(0, 1, [300, 0, 1], 1).unwrap_err().to_string();
    assert!(refused.contains("--revision 2"), "{refused}");

    let bank = &mut market.consortium.banks[0];
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
    assert_eq!(market.file(0, 0, [300, 0, 1], 2).unwrap().seat.count, 2);
    let Progress::Running(session) = market.consortium.banks[0].client().session(NIGHT).unwrap()
    else {
        panic!("it has not been cut off");
    };
    assert_eq!(session.filers.map(|filers| (filers.registered, filers.filed)), Some((3, 1)));
    eventually("the spool is empty", || market.spooled(0) == 0);

    market.consortium.banks[0].stop();
    assert_eq!(market.finish(), "3.00");
    let filers = market.consortium.banks[2].table(NIGHT, "filers");
    assert_eq!(filers, "filer,status\nf0,counted\nf1,absent\nf2,absent\n");
    assert!(matches!(market.file(1, 2, [1, 1, 1], 1), Err(FilingError::Refused(_))));
    fs::remove_file(market.filers[0].receipt_path(NIGHT)).unwrap();
    assert_eq!(market.file(0, 3, [300, 0, 1], 2).unwrap().seat.count, 2, "from the result");
}

#[test]
fn a_packet_outlasts_its_carriers_restart_and_a_partial_one_does_not() {
    let mut market = Market::open();
    let night = market.night_at(0);
    market.consortium.banks[2..].iter_mut().for_each(Bank::stop);
    let upload = Upload { book: market.deal(0, &night), undo: None };
    market.via(0)[0].upload(market.filers[0].secrets(), &night, &upload).unwrap();
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    let store = bank.folder.data_path().join(market.consortium.roster.id().to_string());
    fs::write(store.join("spool/7.partial"), "half a packet").unwrap();
    bank.start();
    assert_eq!(market.spooled(0), 1);
    market.consortium.banks[2..].iter_mut().for_each(Bank::start);
    let has_receipt = || {
        matches!(
            market.filers[0].ask(&night, &market.via(1)[0]),
            Ok(State::Running { receipt: Some(_), .. })
        )
    };
    eventually("the book is folded", has_receipt);
    market.consortium.running().for_each(Bank::ready);
    assert_eq!(market.finish(), "0.07");
}

/// Every Δ is the first member's.
struct Swapped(Arc<dyn Parts>, Party);

impl Parts for Swapped {
    fn read(&self, part: PacketPart) -> Option<bytes::Bytes> {
        self.0.read(if let PacketPart::Delta(_) = part { PacketPart::Delta(self.1) } else { part })
    }
}

#[test]
fn the_listener_takes_only_a_registered_filers_own_whole_packet() {
    let mut market = Market::open();
    let night = market.night_at(0);
    let via = market.via(0);
    let stranger = market.new_filer("stranger");
    assert!(matches!(stranger.find(&via, NIGHT), Err(FilingError::NotYet(_))));
    assert_eq!(code(stranger.ask(&night, &via[0])), Code::Unauthorized);
    let bare =
        agent().get(format!("{}/v1/nights/{}", via[0].url(), night.proposal())).call().unwrap();
    assert_eq!(bare.status(), 401);

    let book = market.deal(0, &night);
    let unseeded = (0..4).find(|member| !night.seeded(&[]).contains(*member)).unwrap();
    let damaged = Packet { parts: Arc::new(Swapped(book.parts.clone(), unseeded)), ..book.clone() };
    let upload = |seat: usize, book: &Packet, undo: Option<&Packet>| {
        let upload = Upload { book: book.clone(), undo: undo.cloned() };
        via[0].upload(market.filers[seat].secrets(), &night, &upload)
    };
    assert!(upload(1, &book, None).is_err(), "another's packet");
    assert!(upload(0, &damaged, None).is_err());
    assert!(refusal(upload(0, &book, Some(&book))).message.contains("length"));
    eventually("nothing is left", || market.spooled(0) == 0);

    let bank = &mut market.consortium.banks[0];
    bank.stop();
    listen(bank, FilersConfig { spool_mib: 0, ..anywhere() });
    bank.start();
    market.night_at(0);
    let full =
        market.via(0)[0].upload(market.filers[0].secrets(), &night, &Upload { book, undo: None });
    assert!(refusal(full).message.contains("no room"));
}

#[test]
fn a_filer_finds_no_night_that_breaks_its_pins() {
    let market = Market::open();
    let filer = &market.filers[0];
    let via = market.via(0);
    let pins = filer.pins().unwrap();
    let groups = vec![Pins::program(&clearing_source_with_filers(Disclosure::Groups, false))];
    for (pins, cause) in [
        (Pins { roster: Default::default(), ..pins.clone() }, "pinned roster"),
        (Pins { programs: groups, ..pins.clone() }, "another program"),
        (Pins { prefix: "day-".into(), ..pins.clone() }, "files only for nights"),
    ] {
        filer.set_pins(&pins).unwrap();
        let refused = filer.find(&via, NIGHT).err().unwrap().to_string();
        assert!(refused.contains(cause), "{refused}");
    }
}

#[test]
fn stalled_connections_hold_up_neither_a_filer_nor_the_bank() {
    let market = Market::open();
    let stall = |_| {
        let mut stream = TcpStream::connect(market.address(0)).unwrap();
        drop(stream.write_all(b"PUT /v1/nights HTTP/1.1\r\ncontent-length: 99999999\r\n"));
        stream
    };
    let mut stalled: Vec<_> = (0..300).map(stall).collect();
    market.consortium.banks[0].file(NIGHT, "acme-fx,1");
    market.file(0, 0, [1, 0, 0], 1).unwrap();
    stalled[0].set_read_timeout(Some(WAIT)).unwrap();
    assert!(!stalled[0].read(&mut [0]).is_ok_and(|len| len > 0));
}

#[test]
fn beyond_loopback_the_listener_needs_tls_and_it_speaks_that() {
    let mut market = Market::open();
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    let open = FilersConfig::at("192.0.2.1:7402".parse().unwrap());
    let config = Config { filers: Some(open), ..bank.folder.config().unwrap() };
    assert!(bank.folder.set_config(&config).unwrap_err().to_string().contains("`tls`"));

    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    for (name, pem) in [("f.key", made.signing_key.serialize_pem()), ("f.crt", made.cert.pem())] {
        save(&bank.folder.path().join(name), pem.as_bytes(), Readers::Owner).unwrap();
    }
    let tls = Some(Tls { certificate: "f.crt".into(), key: "f.key".into() });
    listen(bank, FilersConfig { tls, ..anywhere() });
    bank.start();
    let url = format!("https://{}", market.address(0));
    let via = [Carrier::new(&url, Some(made.cert.pem().as_bytes())).unwrap()];
    let filer = &market.filers[0];
    eventually("the listener has the night", || filer.find(&via, NIGHT).is_ok());
    let night = filer.kept_night(NIGHT).unwrap();
    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    filer.file(&night, &via, &[1, 2, 3], wishes).unwrap();
}

#[test]
fn a_filer_deals_nothing_for_a_kept_night_once_it_knows_a_later_roster() {
    let market = Market::open();
    let filer = &market.filers[0];
    filer.set_pins(&Pins { roster: Default::default(), ..filer.pins().unwrap() }).unwrap();
    assert!(matches!(market.file(0, 0, [1, 0, 0], 1), Err(FilingError::HandedOver)));
}

/// The parts of a packet, which give no Δ until they are let go.
struct Stuck(Mutex<mpsc::Receiver<()>>);

impl Parts for Stuck {
    fn read(&self, _: PacketPart) -> Option<bytes::Bytes> {
        self.0.lock().unwrap().recv().ok().and(None)
    }
}

#[test]
fn an_upload_that_stalls_holds_up_only_its_own_filer_and_is_dropped() {
    let market = Market::open();
    let night = market.night_at(0);
    let [carrier] = market.via(0);
    let book = market.deal(0, &night);
    let upload =
        |book| carrier.upload(market.filers[0].secrets(), &night, &Upload { book, undo: None });
    thread::scope(|scope| {
        let (_let_go, stuck) = mpsc::channel();
        let stuck = Packet { parts: Arc::new(Stuck(stuck.into())), ..book.clone() };
        scope.spawn(|| upload(stuck).unwrap_err());
        eventually("it has begun", || market.spooled(0) == 1);
        assert!(refusal(upload(book.clone())).message.contains("doing that already"));
        market.consortium.banks[0].file(NIGHT, "acme-fx,1");
        market.file(1, 0, [1, 0, 0], 1).unwrap();
        eventually("it is dropped", || market.spooled(0) == 0);
        upload(book.clone()).unwrap();
    });
}

#[test]
fn a_handover_waits_for_a_filers_receipt_and_the_filer_follows_it() {
    let mut market = Market::open();
    market.file(0, 0, [500, 0, 0], 1).unwrap();
    let mut cards = market.consortium.roster.cards().to_vec();
    let rotating = &market.consortium.banks[3].folder;
    cards[3] = rotating.new_key(&cards[3].name, &cards[3].address).unwrap();
    let new = market.consortium.successor(cards);
    (0..4).for_each(|bank| market.consortium.approve_at(bank, &new));
    market.file(0, 1, [300, 0, 0], 2).unwrap();
    assert_eq!(market.finish(), "3.00");
    market.consortium.await_switch(&new);

    market.approve("night-2", None);
    let filer = &market.filers[0];
    let via = market.via(3);
    let start = Instant::now();
    eventually("the listener has the night", || filer.find(&via, "night-2").is_ok());
    assert_eq!(filer.pins().unwrap().roster, new.id());
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    let night = filer.kept_night("night-2").unwrap();
    assert_eq!(filer.file(&night, &via, &[1, 0, 0], wishes).unwrap().roster(), new.id());
}

#[test]
fn a_filer_that_has_used_up_its_burst_of_requests_still_files() {
    let market = Market::open();
    let night = market.night_at(0);
    let [carrier] = market.via(0);
    while market.filers[0].ask(&night, &carrier).is_ok() {}
    let refusals = Mutex::new(0);
    let count = |stage: Stage| {
        let is_refused = matches!(stage, Stage::Waiting(news) if news.contains("once a second"));
        *refusals.lock().unwrap() += usize::from(is_refused);
    };
    let gives_up = || *refusals.lock().unwrap() > 2;
    let wishes = Wishes { gives_up: Some(&gives_up), watches: Some(&count), ..Wishes::default() };
    market.filers[0].file(&night, &[carrier], &[1, 0, 0], wishes).unwrap();
}
