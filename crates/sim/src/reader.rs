//! Simulated readers: what they add to a program, and how they read their parts.

use tidewater_base::{Digest, Disk, PartySet, Roster, Secrets, codec};
use tidewater_program::{Job, PartLayout, Reader, ReaderKey, name_readers};
use tidewater_protocol::{
    NamedPart, Statement,
    archive::{self, CERTIFICATES, Place},
};
use tidewater_sharing::pad::Part;

/// Each reader's lines. Their first outputs are close to each other, so a pad that served both would
/// show. The second is a run of values that nothing else has. It rests on two secrets, as one time in 65,521 a
/// member's share of one has its lowest digit. The third is under a secret condition.
const SOURCE: &str = "reader r#
    output near#[lane]: integer = a * 1_000_000_000 + # to r#
    output mark#[mark]: integer = (sum(a, lane) + 9001 + #) * (index(mark) * index(mark) + 77) + sum(tag, bank) * index(mark) to r#
    output some#[bank]: integer = sum(x, lane) when tag == 1 to r#\n";
/// The entries of the second output.
const MARKS: i128 = 12;

pub(crate) fn secrets(reader: usize) -> Secrets {
    Secrets::from_seed(Digest::of("tidewater 1 simulated reader", &reader).0)
}

pub(crate) fn with_readers(mut job: Job, count: usize) -> Job {
    let reader = |at| Reader { name: format!("r{at}"), key: ReaderKey::of(&secrets(at)) };
    name_readers(&mut job, &Vec::from_iter((0..count).map(reader)));
    job.source.extend((count > 0).then(|| format!("axis mark = {MARKS}\n")));
    // Only the second needs stock.
    let lines = |at: usize| {
        SOURCE.split_inclusive('\n').take(3 + at).map(move |it| it.replace('#', &at.to_string()))
    };
    job.source.extend((0..count).flat_map(lines));
    job
}

/// A reader's outputs. A bank that is not counted has a book of zeros.
pub(crate) fn outputs(reader: usize, books: &[Vec<i128>]) -> Vec<Vec<Option<i128>>> {
    let a =
        Vec::from_iter((1..books[0].len()).map(|at| books.iter().map(|it| it[at]).sum::<i128>()));
    let (own, total) = (reader as i128, a.iter().sum::<i128>());
    let tags: i128 = books.iter().map(|book| book[0]).sum();
    let all = [
        a.iter().map(|a| Some(a * 1_000_000_000 + own)).collect(),
        (0..MARKS).map(|at| Some((total + 9001 + own) * (at * at + 77) + tags * at)).collect(),
        books.iter().map(|book| (book[0] == 1).then(|| book[1..].iter().sum())).collect(),
    ];
    all.into_iter().take(2 + reader).collect()
}

/// What a reader gets from one member.
#[derive(Debug, PartialEq)]
pub enum Fetched {
    /// The member has no annex of that result, or one that does not hold.
    Nothing,
    /// Proof that a quorum forgot it.
    Forgotten,
    /// The reader's outputs, and the dealers that cheated it.
    Outputs(Vec<Vec<Option<i128>>>, PartySet),
}

/// Checks and reads a reader's part from a member's archive, with no compiler.
pub(crate) fn fetch(disk: &mut dyn Disk, roster: &Roster, sequence: u64, reader: usize) -> Fetched {
    let (place, secrets) = (Place { roster: roster.id(), sequence }, secrets(reader));
    let mut read = || {
        let verdict = CERTIFICATES.get(disk, &place)?.statement.digest();
        let annex = archive::annex(disk, place).filter(|it| it.verify_witnessed(roster).is_ok());
        let annex = annex.map(|it| it.statement).filter(|it| it.verdict == verdict)?;
        let Some(named) = annex.part_for(ReaderKey::of(&secrets).exchange) else {
            return annex.parts.is_empty().then_some(Fetched::Forgotten);
        };
        let bytes = archive::part(disk, place, named.digest)?;
        let part = Part::decode(&bytes).filter(|_| NamedPart::of(named.reader, &bytes) == named)?;
        let reading = part.read(&part.stream_keys(&secrets))?;
        let outputs = codec::decode::<PartLayout>(&part.layout)?.read(&reading.columns)?;
        Some(Fetched::Outputs(outputs.into_iter().map(|it| it.values).collect(), reading.cheats))
    };
    read().unwrap_or(Fetched::Nothing)
}
