//! Deliveries and receipts, held against what the clients sent.

use super::{Breach, Promise, Tally, agreement::Agreement, filers, kept::KeptCheck};
use crate::{
    Fate, Machine, Scenario, client::Client, client::Diary, node::Node, world::filers::Register,
};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet, Roster};
use tidewater_program::{Outcome, Status as Standing};
use tidewater_protocol::{Delivery, Statement, Status};

pub(crate) struct Results {
    /// How many results each party has shown on its present disk.
    seen: Vec<usize>,
    /// The first delivery of each result, in order.
    firsts: Vec<Delivery>,
    /// For each result that a test has had discarded, by whom.
    discarded: BTreeMap<u64, PartySet>,
}

impl Results {
    pub fn new(scenario: &Scenario) -> Self {
        Self { seen: vec![0; scenario.committee.n], firsts: Vec::new(), discarded: BTreeMap::new() }
    }

    pub fn note_loss(&mut self, party: Party) {
        self.seen[party] = 0;
    }

    pub fn note_expiry(&mut self, party: Party, sequence: u64) {
        self.discarded.entry(sequence).or_default().insert(party);
    }

    /// Checks what an honest party has delivered since the last look, and returns the names.
    pub fn inspect(
        &mut self,
        scenario: &Scenario,
        sealed: &[String],
        kept: &mut KeptCheck,
        node: &mut Node,
        status: &Status,
    ) -> Result<Vec<String>, Breach> {
        let party = node.identity.me;
        let delivered = &status.delivered;
        let seen = std::mem::replace(&mut self.seen[party], delivered.len());
        Promise::Order.require(sealed.starts_with(delivered) && seen <= delivered.len(), || {
            format!("party {party} had {seen} results and has {delivered:?}, of {sealed:?}")
        })?;
        let engine = node.process.as_ref().expect("it has a status").engine.engine();
        for (sequence, name) in delivered.iter().enumerate().skip(seen) {
            let blame = |breach: Breach| {
                breach.promise.breach(format!("{name} at party {party}: {}", breach.detail))
            };
            let delivery = engine.delivery(&mut node.disks[Machine::Engine as usize], name);
            let discarders = self.discarded.get(&(sequence as u64)).map_or(0, |by| by.len());
            if delivery.is_none() && discarders > scenario.committee.t() {
                continue;
            }
            let delivery = delivery.ok_or(blame(Promise::Order.breach("it is gone".into())))?;
            let night = (0..).find(|night| Scenario::name(*night) == *name).expect("a night");
            self.check_certificate(&node.identity.roster, sequence, &delivery).map_err(blame)?;
            if delivery.certified != Outcome::ABANDONED {
                check_outcome(scenario, kept, night, party, &delivery).map_err(blame)?;
            }
        }
        Ok(delivered[seen..].to_vec())
    }

    fn check_certificate(
        &mut self,
        roster: &Roster,
        sequence: usize,
        delivery: &Delivery,
    ) -> Result<(), Breach> {
        let verdict = &delivery.certificate.statement;
        let before = sequence.checked_sub(1).map(|before| &self.firsts[before]);
        let previous = before.map_or(roster.id(), |before| before.certificate.statement.digest());
        let holds = delivery.certificate.verify(roster).is_ok()
            && verdict.covers(&delivery.proposal, &delivery.certified)
            && (verdict.sequence, verdict.previous) == (sequence as u64, previous);
        Promise::Order.require(holds, || "its certificate does not hold".into())?;
        if sequence == self.firsts.len() {
            self.firsts.push(delivery.clone());
        }
        let same = self.firsts[sequence].certificate.statement == *verdict;
        Promise::Agreement.require(same, || "another party has another result".into())
    }

    pub fn conclude(
        &self,
        scenario: &Scenario,
        clients: &[Client],
        registers: &[Register],
        agreement: &Agreement,
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        let results: BTreeMap<_, _> = self.firsts.iter().map(|d| (&d.proposal.name, d)).collect();
        for (index, night) in scenario.nights.iter().enumerate() {
            let name = Scenario::name(index);
            filers::check_end(&name, &registers[index], results.get(&name).copied(), tally)?;
            let Some(delivery) = results.get(&name) else {
                tally.count("nights cancelled");
                let wanted = matches!(night.fate, Fate::Cancelled(by, _)
                    if (by | scenario.corrupt).len() >= scenario.committee.quorum());
                Promise::Completion.require(wanted, || format!("{name} has no result"))?;
                continue;
            };
            if delivery.certified == Outcome::ABANDONED {
                tally.count("nights abandoned");
                continue;
            }
            tally.count("nights delivered");
            if night.kept.is_query {
                continue;
            }
            if !night.filers.is_empty() {
                let books = night.banks.iter().zip(tags(delivery));
                let books = books.filter_map(|(bank, tag)| bank.books.get(tag.checked_sub(1)?));
                let sum = |lane: usize| books.clone().map(|(_, book)| book[lane + 1]).sum();
                let banks = Vec::from_iter((0..night.program.lanes).map(sum));
                filers::check_result(&night.filers, &registers[index], &banks, delivery, tally)?;
            }
            for bank in scenario.honest().iter() {
                let client = &clients[bank];
                let roster = &agreement.roster;
                let diary = &client.diaries[index];
                let tag = tags(delivery)[bank];
                tally.add("corrections counted", (tag > 1).into());
                tally.add("reruns known as repeats", diary.reruns[0]);
                tally.add("reruns refused as taken", diary.reruns[1]);
                tally
                    .add("reruns beside a lost disk", diary.reruns[1] * u64::from(client.has_lost));
                tally.add("honest banks absent", (tag == 0).into());
                // A node that has forgotten a dealing may call its second try late.
                let disowned = diary.late.contains(&tag) && !client.has_lost;
                let holds = keeps_receipts(roster, bank, diary, delivery) && !disowned;
                Promise::Acceptance.require(holds, || {
                    format!("{name} counts book {tag} of bank {bank}, whose client has {diary:?}")
                })?;
            }
        }
        Ok(())
    }
}

/// Which book of each bank the result says it counted, or 0 for none.
pub(super) fn tags(delivery: &Delivery) -> Vec<usize> {
    delivery.certified.outputs[0].values.iter().map(|tag| tag.unwrap_or(-1) as usize).collect()
}

fn keeps_receipts(roster: &Roster, bank: Party, diary: &Diary, delivery: &Delivery) -> bool {
    let verdict = &delivery.certificate.statement;
    let counted = tags(delivery)[bank];
    counted <= diary.sent
        && diary.receipts.iter().all(|(tag, receipt)| {
            let accepted = &receipt.statement;
            let is_counted = verdict.inputs[bank] == Some(accepted.input);
            receipt.verify(roster).is_ok()
                && accepted.revision.get() == *tag as u64
                && (accepted.bank, accepted.proposal) == (bank, verdict.proposal)
                && if is_counted { counted == *tag } else { counted > *tag }
        })
}

/// Computes the result again in the clear, from the books that it says it counted.
fn check_outcome(
    scenario: &Scenario,
    kept: &mut KeptCheck,
    night: usize,
    reader: Party,
    delivery: &Delivery,
) -> Result<(), Breach> {
    let require = |holds, why: String| Promise::Correctness.require(holds, || why);
    let statuses = &delivery.outcome.statuses;
    let inputs = &delivery.certificate.statement.inputs;
    require(delivery.proposal == scenario.proposal(night), "it is another proposal".into())?;
    let (name, read) =
        (Scenario::name(night), kept.outputs(scenario, night, inputs[reader].map(|_| reader)));
    let mut found = Vec::from_iter(delivery.outcome.outputs.iter().map(|out| out.values.clone()));
    if !read.is_empty() {
        // The last has the contributors of the nights that it read.
        found.pop();
        let found = found.split_off(found.len() - read.len());
        require(found == read, format!("it reads {found:?}, not {read:?}"))?;
    }
    if scenario.nights[night].kept.is_query {
        return Ok(());
    }
    let contributors = inputs.iter().flatten().count();
    require(contributors >= scenario.committee.quorum(), format!("{contributors} contributors"))?;
    let night = &scenario.nights[night];
    let mut books = Vec::new();
    for (bank, tag) in tags(delivery).into_iter().enumerate() {
        let status = statuses[bank];
        let book = night.banks[bank].books.get(tag.wrapping_sub(1));
        let plausible = match status {
            Standing::Counted => book.is_some(),
            Standing::OutOfRange => false,
            Standing::Absent => tag == 0,
        };
        let published = inputs[bank].is_some() == (status != Standing::Absent);
        require(plausible && published, format!("bank {bank} is {status} with tag {tag}"))?;
        books.push(book.map_or(vec![0; night.program.book_len()], |(_, book)| book.clone()));
    }
    let expected = night.program.outputs(&books, inputs[reader].map(|_| reader));
    // What a register adds is checked once the filers have their receipts.
    let own = if night.filers.is_empty() { usize::MAX } else { expected.len() };
    found.truncate(own);
    kept.counted
        .insert(name.clone(), (0..inputs.len()).filter(|it| inputs[*it].is_some()).collect());
    kept.arrays.insert(name, crate::keeping::arrays(&books));
    require(found == expected, format!("the outputs are {found:?}, not {expected:?}"))?;
    // A padded value is uniform in at least 32 bits, so it is nowhere near the value itself.
    let private = delivery.certified.outputs.iter().enumerate().filter(|(_, out)| out.private);
    let rows =
        private.flat_map(|(nth, out)| out.values.iter().enumerate().map(move |row| (nth, row)));
    let mut pads = Vec::new();
    for (nth, (bank, value)) in rows {
        let own = night.program.outputs(&books, Some(bank))[nth][bank].unwrap_or(0);
        let hidden = value.is_none_or(|padded| inputs[bank].is_some() && padded.abs_diff(own) > 8);
        let why = || format!("the private output of bank {bank} is certified as {value:?}");
        Promise::Privacy.require(hidden, why)?;
        pads.extend(value.map(|padded| padded.abs_diff(own)));
    }
    // One pad may be small by chance, but a quorum's all are less than once in 10^8 results.
    let is_wide = pads.iter().max().is_none_or(|widest| *widest > 1 << 22);
    Promise::Privacy.require(is_wide, || format!("the pads are {pads:?}"))?;
    Ok(())
}
