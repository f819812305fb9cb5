//! What a run went through, and how each promise fared.

use super::{Records, disclosure::Shown, occasions::Occasion};
use crate::{
    event::{Entry, Event, Fate, Note, Vote},
    faults::is_hold,
    night_name,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};
use tidewater_lab::fault::{DiskState, Kind};

/// The breaches of one promise that are printed.
const SHOWN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Promise {
    /// Honest banks get the same tables and the same verdict.
    Agreement,
    /// The tables are the job's result over the counted books.
    Exactness,
    /// At least n−t banks contribute, and they are the ones published.
    Contributors,
    /// A receipted book counts, unless a later one does. A late one does not, and the one
    /// that counts in its place has a receipt.
    Receipts,
    /// A repeat is the same submission, and one book of a bank counts.
    Once,
    /// No job that runs again undoes a correction, from whichever host.
    Reruns,
    /// No rerun, restore or change of roster undoes a `cancel` or a `schedule clear` that was confirmed.
    Decisions,
    /// A quorum signed each receipt and certificate, on the approved terms and the exact result.
    Certificates,
    /// Results come in the order of their seals, each certificate naming the last.
    Order,
    /// A node forgets nothing that it acknowledged or delivered, unless it loses its disk.
    Durability,
    /// A bank has the proof of its book and its positions, and `recover` brings them back.
    Recovery,
    /// Every honest bank ends with every result, and no node stops by itself.
    Completion,
    /// No honest bank is accused, or found out of range.
    Innocence,
    /// A convicted dealer's unsealed inputs do not count, and every honest bank reports it.
    Convictions,
    /// A night is sealed only once a quorum has called its cut-off, or its time has come.
    CutOff,
    /// A late night waits five minutes for the remaining books.
    Lateness,
    /// Only a quorum moves a cut-off, to the earliest time that it names.
    Extension,
    /// A quorum's votes cancel a night, and no fewer do, nor one that was taken back. It then has no result.
    Cancellation,
    /// A night without a quorum of books gives way to the next, and says so.
    Parking,
    /// Only a quorum abandons a night, which then has a certificate that says so and no tables.
    Abandonment,
    /// A roster serves only on its predecessor's signatures, and every member ends under the last.
    Handover,
    /// A name is used once, and a node vouches for just the book that counts, under any roster.
    Identity,
    /// A quorum signed a filer's receipt, and its book counts unless a later one does.
    Filers,
    /// A filer that counted gets the night's tables beside its own figures, and no other filer does.
    Reports,
    /// Every honest member gives a reader the certified result and the exact nets, and no liar gives others.
    Readers,
    /// One publication is in force, and it never goes back. Each night of the series runs, on the one that was.
    Publications,
    /// `night` and `filer submit` end with 0 for the book that counts, and with 4 for any other.
    Answers,
    /// A query is exact over the very books that its nights counted.
    Queries,
    /// A night is kept until a quorum forgets it or the members change. Then no query reads it again.
    Forgetting,
    /// A private output reaches its own bank, exactly, and no other. No node logs a figure.
    Privacy,
    /// A token works until it is ended, and never again, whatever is restored.
    Tokens,
    /// A bank gets the exact total for each of its secret keys, under that key, and only with the book that counted.
    Keys,
    /// No one person gives the bank's vote, a forbidden night gets no book, and no crash spoils the audit log.
    Control,
    /// A node without UDP of its own uses none.
    Paths,
    /// A stalled node names whom it waits for.
    Stalls,
    /// The run tested each of the others at least half as often as planned, and likewise had each kind of event.
    Coverage,
}

pub(crate) struct Report {
    summary: Vec<String>,
    /// For each promise, how often it was tested, and its breaches.
    promises: BTreeMap<Promise, (usize, Vec<String>)>,
}

impl Report {
    pub(super) fn new(records: &Records) -> Self {
        let load = records.plan.load;
        let all = || records.histories.iter().flatten();
        let first = all().map(|entry| entry.ms).min();
        let last = all().map(|entry| entry.ms).max();
        let mut summary = vec![format!(
            "{} banks on {} hosts, {} nights of {} cells, seed {}, {} s",
            load.banks,
            records.plan.hosts,
            load.nights,
            load.cells,
            load.seed,
            (last.unwrap_or(0) - first.unwrap_or(0)) / 1000
        )];
        summary.extend(tallies(records));
        let bundled = records.events(0).filter_map(|event| match event {
            Event::Note(Note::Approved { night, bundles: 1.., .. }) => Some(night),
            _ => None,
        });
        summary.push(format!(
            "nights with bundles: {:?}",
            Vec::from_iter(BTreeSet::from_iter(bundled))
        ));
        let most = most_faulty(records);
        let t = records.plan.t(0);
        summary.push(format!("lying or recovering a disk: at most {most} at once, of {t} allowed"));
        summary.extend(usage(&records.histories[0]));
        Self { summary, promises: BTreeMap::new() }
    }

    pub(super) fn expect(&mut self, promise: Promise, kept: bool, breach: impl FnOnce() -> String) {
        let (tests, breaches) = self.promises.entry(promise).or_default();
        *tests += 1;
        breaches.extend((!kept).then(breach));
    }

    /// A run that has broken a promise may have ended early, and fails anyway.
    pub(super) fn expect_coverage(
        &mut self,
        planned: BTreeMap<Promise, usize>,
        occasions: &[Occasion],
    ) {
        let counts = occasions.iter().map(|Occasion { kind, seen, .. }| format!("{seen} {kind}"));
        self.summary.push(format!("planned events: {}", Vec::from_iter(counts).join(", ")));
        if !self.is_clean() {
            return;
        }
        for Occasion { kind, seen, least } in occasions {
            self.expect(Promise::Coverage, seen >= least, || {
                format!("the run had {seen} {kind}, and needs {least}")
            });
        }
        for (promise, planned) in planned.into_iter().filter(|(_, planned)| *planned > 0) {
            let tests = self.promises.get(&promise).map_or(0, |(tests, _)| *tests);
            self.expect(Promise::Coverage, 2 * tests >= planned, || {
                format!("{promise:?} had {tests} tests, of {planned} planned")
            });
        }
    }

    /// Says how far a night tried the default level's rule.
    pub(super) fn tally_groups(&mut self, name: &str, groups: &[Shown]) {
        let nets = groups.iter().filter(|group| group.net.is_some()).count();
        let squares = groups.iter().filter(|group| group.sum_squares.is_some()).count();
        let flags = groups.iter().filter(|group| group.concentrated.is_some()).count();
        let all = groups.len();
        self.summary.push(format!(
            "{name} shows {flags} flags, {nets} nets and {squares} sums of squares, of {all}"
        ));
    }

    pub fn is_clean(&self) -> bool {
        self.promises.values().all(|(_, breaches)| breaches.is_empty())
    }
}

/// What was sent and suffered, by kind.
fn tallies(records: &Records) -> Vec<String> {
    let mut tallies = BTreeMap::<_, BTreeMap<String, usize>>::new();
    for (bank, history) in records.histories.iter().enumerate() {
        let mut lie = "";
        for (position, Entry { event, .. }) in history.iter().enumerate() {
            let (heading, kind) = match event {
                Event::Booted if position > 0 => ("faults", "client and node lost"),
                Event::Struck { fault }
                    if records
                        .plan
                        .faults
                        .get(*fault)
                        .is_some_and(|it| is_hold(it, &records.plan.calendar)) =>
                {
                    ("faults", "restarted with a hold")
                }
                Event::Struck { fault } => match records.plan.faults.get(*fault).map(|f| &f.kind) {
                    Some(Kind::Restarted(restart)) => match restart.disk {
                        DiskState::Kept => ("faults", "killed"),
                        DiskState::Empty => ("faults", "wiped"),
                        DiskState::Old => ("faults", "restored"),
                    },
                    Some(Kind::Slow(_)) => ("faults", "paused"),
                    Some(Kind::CutOff { .. }) => ("faults", "cut off"),
                    Some(Kind::Crashed) => ("faults", "away"),
                    Some(Kind::Lying { how }) => {
                        lie = how.name();
                        continue;
                    }
                    Some(Kind::BackedUp | Kind::Late) | None => continue,
                },
                Event::Lied => ("lies told", lie),
                _ if records.plan.is_liar(bank) => continue,
                Event::Accused { offence, .. } => ("accusations", offence.as_str()),
                Event::Recovered { .. } => ("records", "disks recovered"),
                Event::Owned { disk: 1.., .. } => ("records", "nights read from a later disk"),
                Event::Read { .. } | Event::SeriesRead { .. } => ("outsiders", "readings"),
                Event::JobEnded { code: Some(0), .. } => ("jobs", "succeeded"),
                Event::JobEnded { .. } => ("jobs", "failed"),
                Event::FilerReported { answer: Ok(_), .. } => ("outsiders", "filers' reports"),
                Event::FilerReported { .. } => ("outsiders", "filers' reports refused"),
                Event::Published { refusal: None, .. } => ("outsiders", "publications in force"),
                Event::Published { .. } => ("outsiders", "publications refused"),
                Event::Left => ("changes", "left"),
                Event::Switched => ("changes", "switches to the staged release"),
                Event::Serving { era: 1.., .. } => ("changes", "rosters taken up"),
                Event::ApprovedRoster { .. } => ("changes", "approvals of a roster"),
                Event::Delivered { result, .. } if result.tables.is_empty() => {
                    ("verdicts", "abandoned")
                }
                Event::Delivered { .. } => ("verdicts", "results"),
                Event::Cancelled { .. } => ("verdicts", "cancelled"),
                Event::Voted { refused: true, .. } => ("votes", "refused"),
                Event::Voted { vote: Vote::Cancel, .. } => ("votes", "to cancel"),
                Event::Voted { vote: Vote::Reprieve, .. } => ("votes", "to cancel taken back"),
                Event::Voted { vote: Vote::Extend, .. } => ("votes", "to extend"),
                Event::Voted { vote: Vote::Abandon, .. } => ("votes", "to abandon"),
                Event::Voted { vote: Vote::Forget, .. } => ("votes", "to forget"),
                Event::ApprovalReran { .. } => ("votes", "approvals run again"),
                Event::OrderReran { .. } => ("votes", "orders run again"),
                Event::Reused { answer: None, .. } => ("used names", "accepted"),
                Event::Reused { .. } => ("used names", "refused"),
                Event::FilerSent { .. } => ("filers' books", "sent"),
                Event::FilerReran { is_taken: true, .. } => ("filers' reruns", "taken"),
                Event::FilerReran { .. } => ("filers' reruns", "repeated"),
                Event::FilerReceipted { .. } => ("filers' books", "receipted"),
                Event::FilerRepeated { receipt: None, .. } => ("filers' repeats", "refused"),
                Event::FilerRepeated { night, era, .. } => {
                    let is_heirs = *era > records.plan.calendar.era(*night);
                    (
                        "filers' repeats",
                        if is_heirs { "proven under a later roster" } else { "proven" },
                    )
                }
                Event::FilerRefused { .. } => ("filers' books", "refused"),
                Event::Note(Note::Sent { .. }) => ("books", "sent"),
                Event::Note(Note::Unheard { .. }) => ("books", "replies lost"),
                Event::Note(Note::Taken { .. }) | Event::Retried { version: None, .. } => {
                    ("books", "reruns refused")
                }
                Event::Note(Note::Settled { fate: Fate::Accepted(_), .. }) => {
                    ("books", "receipted")
                }
                Event::Note(Note::Settled { fate: Fate::Replaced, .. }) => ("books", "replaced"),
                Event::Note(Note::Settled { fate: Fate::Late, .. }) => ("books", "late"),
                _ => continue,
            };
            *tallies.entry(heading).or_default().entry(kind.to_owned()).or_default() += 1;
        }
    }
    let line = |(heading, kinds): (&str, BTreeMap<String, usize>)| {
        let kinds: Vec<_> = kinds.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
        format!("{heading}: {}", kinds.join(", "))
    };
    tallies.into_iter().map(line).collect()
}

/// Past t, nothing is promised. Hosts cannot see each other's lost disks, so a run may get there.
fn most_faulty(records: &Records) -> usize {
    let mut changes = Vec::new();
    for bank in records.honest() {
        let mut lost = 0;
        for Entry { ms, event } in &records.histories[bank] {
            if records.loses_disk(event) {
                lost += 1;
                changes.push((*ms, true, bank));
            } else if matches!(event, Event::CaughtUp { disk } | Event::Recovered { disk, refusal: None } if *disk == lost)
            {
                changes.push((*ms, false, bank));
            }
        }
    }
    changes.sort_by_key(|(ms, recovering, _)| (*ms, *recovering));
    let mut faulty: BTreeSet<_> = records.plan.liars().collect();
    changes.into_iter().fold(faulty.len(), |most, (_, recovering, bank)| {
        _ = if recovering { faulty.insert(bank) } else { faulty.remove(&bank) };
        most.max(faulty.len())
    })
}

/// One bank's seconds, peak memory and disk for each night.
fn usage(history: &[Entry]) -> Vec<String> {
    let mut approved = BTreeMap::new();
    let mut rows = [const { String::new() }; 3];
    for Entry { ms, event } in history {
        match event {
            Event::Note(Note::Approved { night, .. }) => {
                _ = approved.entry(night_name(*night)).or_insert(*ms)
            }
            Event::Delivered { result, .. } => {
                let took = approved.remove(&result.session).map(|start| ms.saturating_sub(start));
                rows[0].extend(took.map(|ms| format!(" {}", ms / 1000)));
            }
            Event::Used { memory_bytes, disk_bytes, .. } => {
                rows[1] += &format!(" {}", memory_bytes >> 20);
                rows[2] += &format!(" {:.1}", *disk_bytes as f64 / f64::from(1 << 20));
            }
            _ => {}
        }
    }
    let headings = ["seconds", "peak memory, MiB", "disk, MiB"].into_iter();
    headings.zip(rows).map(|(heading, row)| format!("bank 0's nights, {heading}:{row}")).collect()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.summary.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        for (promise, (tests, breaches)) in &self.promises {
            match breaches.len() {
                0 => writeln!(f, "{promise:?}: kept in {tests} tests")?,
                broken => writeln!(f, "{promise:?}: BROKEN in {broken} of {tests} tests")?,
            }
            breaches.iter().take(SHOWN).try_for_each(|breach| writeln!(f, "    {breach}"))?;
        }
        Ok(())
    }
}
