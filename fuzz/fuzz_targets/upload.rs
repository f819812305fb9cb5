//! What a filer sends a listener: its pass, its docket and its parts.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::{io::Read, sync::LazyLock};
use tidewater_api::filing::{Asked, Layout, PacketFile, Pass, check_head, encode};
use tidewater_base::{Entropy, Identity, Secrets, codec};
use tidewater_fuzz::{PARTIES, Script};
use tidewater_program::{Encryption, Filer, Job};
use tidewater_protocol::{
    Attested, Cutoff, Limits, Proposal, Statement,
    filers::{Docket, FilerTerms, Form, Opened, Packet, Parts},
};

const ASKED: Asked = Asked { address: "alder.example:7402", method: "PUT", path: "/" };
const NOW: u64 = 1000;

/// An open night, and its one filer's honest packet.
struct Night {
    form: Form,
    packet: Packet,
    bytes: Vec<u8>,
}

fn secrets() -> Secrets {
    Secrets::from_seed([1; 32])
}

static NIGHTS: LazyLock<[Night; 2]> =
    LazyLock::new(|| [Encryption::Never, Encryption::Always].map(night));

fn night(encryption: Encryption) -> Night {
    let source = "axis filer  axis k = 3  input a: integer in 0 .. 1
                  input b[k] from filer: integer in 0 .. 9
                  output o[k]: integer = sum(b, filer)";
    let filer = Filer { name: "fund".into(), key: secrets().public_key() };
    let axes = [("filer".into(), vec![filer.to_string()])].into();
    let job = Job { source: source.into(), axes, ..Job::default() }.into();
    let proposal = Proposal { name: "night".into(), job, cutoff: Cutoff::Manual, cold: false };
    let mut limits = Limits::default();
    limits.bundles.encryption = encryption;
    let terms = FilerTerms::of(&limits.compile(&proposal, PARTIES).unwrap()).unwrap();
    let method = terms.signed_method();
    let opened = Opened { session: "night".into(), proposal: proposal.digest(), id: 0, method };
    let members = Identity::for_tests(PARTIES, 0);
    let signatures = members.iter().map(|it| (it.me, it.sign(opened.digest()))).collect();
    let opened = Attested::new(&members[0].roster, opened, signatures);
    let form = Form::verify(members[0].roster.clone(), &limits, &opened, &proposal).unwrap();
    let seeded = (0..1).collect();
    let entropy = Entropy::new([0; 32]);
    let packet =
        form.deal(&secrets(), &entropy, Default::default(), None, seeded, &[1; 3]).unwrap();
    let mut bytes = Vec::new();
    encode(&form, &packet).read_to_end(&mut bytes).unwrap();
    Night { form, packet, bytes }
}

/// The docket of an upload that the listener would take, under whatever name suits it.
fn take(form: &Form, named: &Docket, bytes: &[u8]) -> Option<Docket> {
    let layout = Layout::of(form);
    let (head, mut rest) = bytes.split_at(layout.head_len());
    let docket = check_head(form, secrets().public_key(), named.digest(), head).ok()?;
    let is_whole = (layout.parts(docket.header.seeded))
        .all(|(part, len)| form.is_committed(&docket, part, rest.split_off(..len).unwrap()));
    assert!(!is_whole || rest.is_empty());
    is_whole.then_some(docket)
}

/// Reads a file as the spool does at a start, and returns its docket and each part.
fn read_back(form: &Form, bytes: &[u8]) -> Option<(Docket, Vec<u8>)> {
    let path = std::env::temp_dir().join(format!("tidewater-fuzz-{}", std::process::id()));
    std::fs::write(&path, bytes).unwrap();
    let read = PacketFile::open(&path, 0).map(|(docket, file)| {
        assert!(file.end() <= bytes.len() as u64);
        let parts = Layout::of(form).parts(docket.header.seeded);
        (docket, parts.flat_map(|(part, _)| file.read(part)).flatten().collect())
    });
    std::fs::remove_file(path).unwrap();
    read
}

fuzz_target!(|data: &[u8]| {
    let mut script = Script(data);
    let Night { form, packet, bytes: honest } = &NIGHTS[script.below(2)];
    let head_len = Layout::of(form).head_len();
    match script.below(4) {
        0 => {
            let honest = Pass::header(&secrets(), ASKED, NOW);
            let edited = String::from_utf8_lossy(&script.edit(honest.as_bytes())).into_owned();
            let is_own = |pass: &Pass| pass.key == secrets().public_key();
            if let Some(pass) = Pass::parse(&edited).filter(is_own) {
                let original = Pass::parse(&honest).unwrap();
                assert_eq!(
                    pass.is_for(ASKED, NOW),
                    codec::encode(&pass) == codec::encode(&original)
                );
            }
        }
        1 => drop(read_back(form, &script.edit(honest))),
        // Anyone's edits. The listener takes only the right length.
        2 => {
            let mut bytes = script.edit(honest).to_vec();
            bytes.resize(honest.len(), 0);
            if let Some(docket) = take(form, &packet.docket, &bytes) {
                assert_eq!(
                    read_back(form, &bytes),
                    Some((docket.clone(), honest[head_len..].to_vec()))
                );
                assert_eq!(docket, packet.docket);
            }
        }
        // The filer's own, which it signs.
        _ => {
            let edited = codec::decode::<Docket>(&script.edit(&codec::encode(&packet.docket)));
            let Some(Docket { header, entry, label, .. }) = edited else { return };
            let docket = form.docket(&secrets(), entry, header, label);
            let mut bytes = [&honest[..Layout::BYTES], &codec::encode(&docket)].concat();
            bytes.resize(head_len, 0);
            bytes.extend(&honest[head_len..]);
            if let Some(taken) = take(form, &docket, &bytes) {
                assert_eq!(read_back(form, &bytes), Some((taken, honest[head_len..].to_vec())));
            }
        }
    }
});
