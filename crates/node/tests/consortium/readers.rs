//! Readers, among members that lie.

use crate::{
    filers::{Market, anywhere, listen},
    harness::*,
    taps::tapped,
};
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::Path,
    sync::{Arc, Mutex},
    time::Instant,
};
use tidewater_base::{Digest, Identity, PartySet, codec};
use tidewater_filer::{Carrier, Fetched, FilingError, Reader, Wishes};
use tidewater_lies::{How, Liar, Switch};
use tidewater_node::{Hooks, api::*};
use tidewater_program::library::{Disclosure, FilerReport};
use tidewater_protocol::{Attested, Effects, Statement, Verdict};
use tidewater_tables::format_decimal;

const NIGHT: &str = "monday";
const CELLS: usize = 40;

/// Members that all listen, of whom the first `liars` deal false pads, and a reader.
fn found(
    n: usize,
    liars: usize,
    tap: impl Fn(&mut Effects) + Clone + Send + 'static,
) -> (Consortium, Reader) {
    let mut consortium = Consortium::create(n);
    for (party, bank) in consortium.banks.iter_mut().enumerate() {
        listen(bank, anywhere());
        let (tap, switch) = (tap.clone(), Switch::default());
        if party < liars {
            switch.turn_on();
        }
        let conduct = move |engine, identity: &Identity| {
            let liar = Liar::new(engine, identity.clone(), How::FalsePads, switch.clone());
            tapped(liar, tap.clone())
        };
        bank.start_with(Hooks { conduct: Some(Box::new(conduct)), ..Hooks::default() });
    }
    consortium.banks.iter().for_each(Bank::ready);
    let reader = Reader::create(&consortium.root.path().join("sup"), consortium.roster.id());
    (consortium, reader.unwrap())
}

/// Runs a night at this level whose reader gets the nets, and returns those of the cells.
fn night(consortium: &Consortium, reader: &Reader, name: &str, level: Disclosure) -> Vec<i128> {
    let rows = String::from_iter((0..CELLS).map(|cell| format!("c{cell},g{},1.00\n", cell % 4)));
    let mut request = clearing(name, &format!("cell,group,limit\n{rows}"));
    let Program::Clearing { readers, disclose, .. } = &mut request.program else { unreachable!() };
    let list = format!("reader,key,gets\nsupervisor,{},nets\n", reader.key());
    (*readers, *disclose) = (Some(TextFile::new("readers.csv", list)), Some(level));
    consortium.approve(&request);
    let mut nets = vec![0; CELLS];
    for (at, bank) in consortium.running().enumerate() {
        let mut rows = String::new();
        for (cell, net) in nets.iter_mut().enumerate() {
            let bytes = Digest::of("test figure", &(name, at, cell)).0;
            let figure = i128::from(u64::from_le_bytes(bytes.as_chunks().0[0]) >> 17);
            rows += &format!("c{cell},{}\n", format_decimal(figure, 2));
            *net += figure;
        }
        bank.file(name, &rows);
    }
    consortium.finish(name);
    nets
}

fn listener(bank: &Bank) -> Carrier {
    let address = bank.node.as_ref().unwrap().filers_address().unwrap();
    Carrier::new(&format!("http://{address}"), None).unwrap()
}

fn fetch(reader: &Reader, bank: &Bank, gives_up: bool) -> Result<Fetched, FilingError> {
    let (via, start) = ([listener(bank)], Instant::now());
    let gives_up = || gives_up || start.elapsed() > WAIT;
    reader.fetch(&via, NIGHT, (true, Wishes { gives_up: Some(&gives_up), ..Wishes::default() }))
}

fn bytes_under(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| bytes_under(&entry.unwrap().path())).collect(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

/// Whether these bytes have the first nets: as text, as integers, or as the lowest digits of a column.
fn shows(bytes: &[u8], nets: &[i128]) -> bool {
    let lowest = nets[..6].iter().flat_map(|net| ((net % 65521) as u16).to_le_bytes()).collect();
    let text = format_decimal(nets[0], 2).into_bytes();
    let forms = [text, codec::encode(&nets[0]), nets[0].to_le_bytes()[..8].into(), lowest];
    forms.iter().any(|form| bytes.windows(form.len()).any(|window| window == form))
}

#[test]
fn an_offline_reader_gets_exact_nets_from_the_one_node_left_although_t_dealt_false_pads() {
    let said = Arc::new(Mutex::new(Vec::new()));
    let heard = said.clone();
    let (mut consortium, reader) = found(7, 2, move |effects| {
        heard.lock().unwrap().extend(codec::encode(&(&effects.sends, &effects.votes)));
    });
    // Without these two, every lot needs both liars.
    consortium.banks[5..].iter_mut().for_each(Bank::stop);
    let nets = night(&consortium, &reader, NIGHT, Disclosure::Groups);

    // Another reader's folder tells when the member that missed the night has the part.
    let twin = consortium.root.path().join("twin");
    copy_folder(reader.path(), &twin);
    consortium.banks[6].start();
    fetch(&Reader::open(&twin).unwrap(), &consortium.banks[6], false).unwrap();

    // The same search finds nets that are public.
    let public = night(&consortium, &reader, "tuesday", Disclosure::Cells);
    consortium.banks.iter_mut().filter(|bank| bank.node.is_some()).for_each(Bank::stop);
    let folders = consortium.banks.iter().map(|bank| bytes_under(bank.folder.path()));
    for (at, bytes) in folders.enumerate() {
        assert_eq!((shows(&bytes, &nets), shows(&bytes, &public)), (false, at != 5), "{at}");
    }
    assert!(!shows(&said.lock().unwrap(), &nets));

    consortium.banks[6].start();
    let Fetched { readout, .. } = fetch(&reader, &consortium.banks[6], false).unwrap();
    let values = |name| &readout.outcome.outputs.iter().find(|it| it.name == name).unwrap().values;
    assert_eq!(*values("nets.net"), Vec::from_iter(nets.iter().copied().map(Some)));
    let group = |group| Some(nets.iter().skip(group).step_by(4).sum());
    assert_eq!(*values("group_nets.net"), [0, 1, 2, 3].map(group));
    assert_eq!(readout.cheats, PartySet::from_iter([0, 1]));
}

#[test]
fn a_quorum_forgets_parts_that_never_come_and_the_reader_gets_the_public_result() {
    let (consortium, reader) = found(4, 0, |effects| {
        effects.votes.retain(|vote| !format!("{vote:?}").contains("Annex(Saved("));
    });
    night(&consortium, &reader, NIGHT, Disclosure::Groups);
    let (bank, clients) =
        (&consortium.banks[0], Vec::from_iter(consortium.running().map(Bank::client)));
    let votes = || {
        Vec::from_iter(clients[0].status().unwrap().owed_parts.iter().map(|it| it.forgetting.len()))
    };
    eventually("the reader is told to wait", || {
        fetch(&reader, bank, true).err().unwrap().to_string().contains("still to come")
    });
    assert_eq!(votes(), [0]);
    clients[0].forget(NIGHT, false).unwrap();
    eventually("the vote shows", || votes() == [1]);
    clients[0].forget(NIGHT, true).unwrap();
    eventually("it is withdrawn", || votes() == [0]);

    clients[1..].iter().for_each(|client| client.forget(NIGHT, false).unwrap());
    let Fetched { readout, evidence, .. } = fetch(&reader, bank, false).unwrap();
    assert!(readout.is_forgotten && readout.outcome == evidence.outcome);
    eventually("nothing is owed", || votes().is_empty());
    eventually("a repeat succeeds", || clients[1].forget(NIGHT, false).is_ok());

    consortium.night(&clearing("plain", CATALOGUE), "acme-fx,1.00\n");
    assert_eq!(code(clients[0].forget("plain", false)), Code::Conflict);
    assert_eq!(code(clients[0].forget("unknown", false)), Code::NotFound);
}

#[test]
fn only_a_filer_that_counted_gets_the_report() {
    let market = Market::open();
    let rows = market
        .filers
        .iter()
        .zip(0..)
        .map(|(it, at)| format!("f{at},{}\n", it.secrets().public_key()));
    let list = format!("filer,key\n{}", String::from_iter(rows));
    let (via, start) = (market.via(0), Instant::now());
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > 3 * WAIT), ..Wishes::default() };
    let digests = ["night-2", "night-3"].map(|name| {
        let mut request = clearing(name, CATALOGUE);
        let Program::Clearing { register, filer_report, .. } = &mut request.program else {
            unreachable!()
        };
        (*register, *filer_report) =
            (Some(TextFile::new("register.csv", &list)), FilerReport::Alerts);
        market.consortium.approve(&request);
        let filer = &market.filers[0];
        filer
            .file(&filer.await_night(&via, name, wishes).unwrap(), &via, &[1, 2, 3], wishes)
            .unwrap();
        market.consortium.night(&request, "acme-fx,30.00\n");
        let (_, book, outputs) = filer.report(&via, name, (true, wishes)).unwrap();
        assert_eq!((outputs.len(), &outputs[0].values[..]), (3, &[1, 0, 0].map(Some)[..]));
        let tidewater_filer::Evidence::Root(proof) = book.evidence else { panic!("it counted") };
        proof.root.statement.report.unwrap()
    });
    // Every filer gets the root, so equal alerts must not give equal digests.
    assert_ne!(digests[0], digests[1]);

    for (seat, path) in [(1, "/v1/seats/night-2/report"), (0, "/v1/results/night-2/outcome")] {
        let ask = || code(via[0].get(market.filers[seat].secrets(), path));
        eventually("the listener refuses", || ask() == Code::Forbidden);
    }
}

/// A listener that gives each of these answers to the paths that end so.
fn scripted(answers: Vec<(&'static str, Vec<u8>)>) -> Carrier {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let carrier = Carrier::new(&format!("http://{}", port.local_addr().unwrap()), None).unwrap();
    std::thread::spawn(move || {
        for mut stream in port.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let found = answers.iter().find(|(end, _)| head.contains(&format!("{end} HTTP/")));
            let body = found.map_or(&[][..], |(_, body)| body);
            let len = body.len();
            let head =
                format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n");
            drop(stream.write_all(&[head.as_bytes(), body].concat()));
        }
    });
    carrier
}

#[test]
fn a_retired_rosters_keys_do_not_speak_for_a_later_night() {
    let (mut consortium, reader) = found(4, 0, |_| ());
    let retired = Vec::from_iter(consortium.banks.iter().map(|it| it.folder.identity().unwrap()));
    consortium.replace(3, "elm");
    consortium.banks.iter().for_each(Bank::ready);
    night(&consortium, &reader, NIGHT, Disclosure::Groups);
    let bank = &consortium.banks[0];
    let real = fetch(&reader, bank, false).unwrap().evidence;

    let mut outcome = real.outcome.clone();
    outcome.outputs[0].values.fill(Some(0));
    let verdict = Verdict { outcome: Verdict::digest_of(&outcome), ..real.certificate.statement };
    let annex = tidewater_protocol::Annexed { verdict: verdict.digest(), parts: Vec::new() };
    let [on_verdict, on_annex] = [verdict.digest(), annex.digest()]
        .map(|digest| retired.iter().map(|by| (by.me, by.sign(digest))).collect());
    let signed = filing::Signed {
        certificate: Attested::new(&retired[0].roster, verdict, on_verdict),
        annex: Some(Attested::new(&retired[0].roster, annex, on_annex)),
    };
    let real_answer = |path| {
        let mut answer = None;
        eventually("the listener answers", || {
            answer = listener(bank).get(reader.secrets(), path).ok();
            answer.is_some()
        });
        (path, answer.unwrap())
    };
    let mut honest =
        Vec::from(["/v1/nights", "/v1/results/monday", "/v1/results/monday/part"].map(real_answer));
    honest.extend([
        ("terms", codec::encode(&real.proposal)),
        ("outcome", codec::encode(&real.outcome)),
    ]);
    let lies =
        [(NIGHT, serde_json::to_vec(&signed).unwrap()), ("outcome", codec::encode(&outcome))];
    let mut both =
        std::iter::repeat_with(|| [[&lies[..], &honest].concat(), honest.clone()].map(scripted));
    let via = both.find(|via| reader.in_own_order(via)[0].url() == via[0].url()).unwrap();
    let fetched =
        |via| reader.fetch(via, NIGHT, (false, Wishes::default())).unwrap().evidence.outcome;
    assert_eq!(fetched(&via[..1]), outcome, "the forgery is sound");
    assert_eq!(fetched(&via), real.outcome);
}
