//! A bank's records: stored before each ack, held by everyone in the end, and no longer than they are of use.

use super::{Breach, Checkers, Promise, Tally};
use crate::{Machine, Scenario, epochs::Epoch, node::Node, seal::Seal};
use tidewater_base::{Digest, Party, PartySet, Roster};
use tidewater_protocol::{
    Clock, Engine, Input, Motion, Purpose, Vote,
    archive::{self, CERTIFICATES, EXPIRED, OPENINGS},
    avss,
    records::{Bucket, Content, Kind, Name},
};

fn name(roster: &Roster, session: &str, bank: Party, kind: Kind) -> Name {
    let bank = Name::of_bank(&roster.cards()[bank].name);
    Name { bucket: Bucket::of(roster.id(), session), bank, kind }
}

fn engine(node: &Node) -> &Engine {
    node.process.as_ref().expect("it is up").engine.engine()
}

/// Whether a bank has signed so many records that one of these nodes may take no more.
fn is_at_cap<'a>(mut nodes: impl Iterator<Item = &'a Node>, bank: Digest) -> bool {
    nodes.any(|node| {
        let tuning = &node.limits.tuning;
        engine(node).records().used_by(bank) + tuning.piece_bytes as u64 > tuning.record_bytes
    })
}

impl Checkers {
    /// An honest party that helps an honest input to its quorum of acks has that input's opening.
    pub fn voted_with(
        &mut self,
        s: &Scenario,
        nodes: &[Node],
        me: Party,
        vote: &Vote,
    ) -> Result<(), Breach> {
        let Vote::In(id, Motion::Avss(avss::Motion::Ack(dealing))) = vote else { return Ok(()) };
        // The bank may have discarded the record of an input that is gone from the newest ledger.
        let Some(session) = self.agreement.ledger.sessions.get(id) else { return Ok(()) };
        let Some(input) = session.avss.dealings.get(dealing) else { return Ok(()) };
        let node = &nodes[me];
        if !matches!(input.purpose, Purpose::Input { .. })
            || input.complete
            || input.acks.len() >= s.committee.quorum()
            || ![me, input.dealer].iter().all(|party| self.honest.contains(*party))
        {
            return Ok(());
        }
        self.tally.count("acks with a record");
        let kind = Kind::Opening(input.digest);
        let record = name(&node.identity.roster, &session.terms.name, input.dealer, kind);
        let why =
            || format!("party {me} acks an input of bank {} without its record", input.dealer);
        Promise::Records.require(engine(node).records().holds(&record), why)
    }
}

/// Looks at the honest parties that are `present` once they have nothing left to do.
pub(crate) fn close(
    nodes: &mut [Node],
    present: PartySet,
    epoch: &Epoch,
    seals_results: bool,
    tally: &mut Tally,
) -> Result<(), Breach> {
    for bank in present.iter() {
        let own_name = Name::of_bank(&nodes[bank].identity.roster.cards()[bank].name);
        if is_at_cap(present.iter().map(|holder| &nodes[holder]), own_name) {
            let why = || format!("bank {bank} is at its cap, and has never flooded its peers");
            Promise::Records.require(epoch.has_flooded(bank), why)?;
            tally.count("banks at their cap");
            continue;
        }
        let counted = counted(&mut nodes[bank], epoch);
        let own = engine(&nodes[bank]).records().sealed();
        for (session, opening) in &counted {
            let why = || format!("bank {bank} lacks its record of {session}");
            Promise::Records.require(own.iter().any(|head| head.name == *opening), why)?;
        }
        for Name { bucket, kind, .. } in own.iter().map(|head| head.name) {
            // A bank that missed the end of an epoch cannot know what became of its last books there.
            let is_of_use = bucket.roster != nodes[bank].identity.roster.id()
                || counted
                    .iter()
                    .any(|(_, it)| it.bucket == bucket && kind.input() == it.kind.input())
                || kind.input().is_none();
            let why = || format!("bank {bank} keeps {kind:?} of a book that does not count");
            Promise::Records.require(is_of_use, why)?;
        }
        for (head, holder) in own.iter().flat_map(|head| present.iter().map(move |it| (head, it))) {
            let why = || format!("party {holder} lacks {:?} of bank {bank}", head.name.kind);
            Promise::Records.require(engine(&nodes[holder]).records().holds(&head.name), why)?;
            let is_old = head.name.bucket.roster != nodes[bank].identity.roster.id();
            tally.add("records of earlier rosters", is_old.into());
        }
        if seals_results {
            let roster = nodes[bank].identity.roster.id();
            let listing = archive::listing(&mut nodes[bank].disks[Machine::Engine as usize]);
            for listed in listing.iter().filter(|listed| listed.place.roster == roster) {
                let sealed =
                    (Bucket::of(roster, &listed.name), Kind::Result(listed.place.sequence));
                let why = || format!("bank {bank} has not sealed the result of {}", listed.name);
                let is_sealed = own.iter().any(|head| (head.name.bucket, head.name.kind) == sealed);
                Promise::Records.require(is_sealed, why)?;
                tally.count("results sealed");
            }
        }
        recover(&mut nodes[bank], &counted, tally)?;
    }
    Ok(())
}

/// The sessions whose results a party keeps, each with the name of the opening of its bank's input.
fn counted(node: &mut Node, epoch: &Epoch) -> Vec<(String, Name)> {
    let (own, disk) = (&node.identity, &mut node.disks[Machine::Engine as usize]);
    let rosters = || epoch.past.iter().map(|(roster, _)| roster).chain([&own.roster]);
    let kept = archive::listing(disk).into_iter().filter(|listed| !listed.abandoned);
    let opening = |listed: archive::Listed| {
        let roster = rosters().find(|roster| roster.id() == listed.place.roster)?;
        let me = roster.cards().iter().position(|it| it.name == own.roster.cards()[own.me].name)?;
        // A forged input has no opening.
        epoch.liars.get(&roster.id()).is_none_or(|liars| !liars.contains(me)).then_some(())?;
        let input = CERTIFICATES.get(disk, &listed.place)?.statement.inputs[me]?;
        let opening = name(roster, &listed.name, me, Kind::Opening(input));
        (!EXPIRED.contains(disk, &listed.place)).then_some((listed.name, opening))
    };
    kept.filter_map(opening).collect()
}

/// Does as `recover` would. The bank must then be able to prove every book that counts.
fn recover(node: &mut Node, counted: &[(String, Name)], tally: &mut Tally) -> Result<(), Breach> {
    let (me, disk) = (node.identity.me, &mut node.disks[Machine::Engine as usize]);
    let engine = &mut node.process.as_mut().expect("it is up").engine;
    for head in engine.engine().records().sealed() {
        let sealed = engine.engine().records().read(disk, head.name.id()).flatten();
        let why = || Promise::Records.breach(format!("bank {me} cannot open {:?}", head.name.kind));
        let content = sealed.and_then(|sealed| Seal::open(&sealed)).ok_or_else(why)?;
        if let (Content::Opening(_), Kind::Opening(input)) = (&content, head.name.kind) {
            tally.add("proofs recovered", (!OPENINGS.contains(disk, &input)).into());
        }
        engine.handle(Clock::default(), disk, Input::Recovered(content.into()));
    }
    for (session, opening) in counted {
        let input = &opening.kind.input().expect("it is an opening");
        let proves = OPENINGS.salvage(disk, input).is_some_and(|it| it.posting.digest() == *input);
        Promise::Records
            .require(proves, || format!("bank {me} cannot prove its book for {session}"))?;
    }
    Ok(())
}
