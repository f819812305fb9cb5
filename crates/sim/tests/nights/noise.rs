//! What honest parties do about a flood and about garbage, as seen on the wire and in the ledger.

use crate::*;
use std::{cell::RefCell, collections::BTreeSet, rc::Rc};
use tidewater_protocol::{
    Limits, MAX_APPROVALS, Message, Request, Topic, Tuning, Vote, avss, session,
};
use tidewater_sim::{Machine, Milestone, Packet};

const LIAR: Party = 3;

/// Every packet that has arrived.
#[derive(Clone, Default)]
struct Tap(Rc<RefCell<Vec<Packet>>>);

impl Tap {
    fn messages(&self, from: Party, to: Party) -> Vec<Message> {
        let packets = self.0.borrow();
        let link =
            packets.iter().filter(|p| (p.from, p.to, p.machine) == (from, to, Machine::Engine));
        link.filter_map(|packet| Message::decode(packet.bytes.clone())).collect()
    }

    /// How many requests of a kind the liar sent to `server`, and how many of them it answered.
    fn asked_and_answered(&self, server: Party, kind: fn(&Request) -> bool) -> (usize, usize) {
        let count = |message: &Message| match message {
            Message::Ask(asks, _) => asks.iter().filter(|(_, request)| kind(request)).count(),
            _ => 0,
        };
        let packets = self.0.borrow();
        let replies = packets.iter().filter(|packet| (packet.from, packet.to) == (server, LIAR));
        (
            self.messages(LIAR, server).iter().map(count).sum(),
            replies.filter(|packet| packet.answers.as_ref().is_some_and(kind)).count(),
        )
    }

    /// The liar's requests that `server` had no room for.
    fn handed_back(&self, server: Party) -> Vec<u64> {
        let tickets = |message| match message {
            Message::HandBack(tickets) => tickets,
            _ => Vec::new(),
        };
        self.messages(server, LIAR).into_iter().flat_map(tickets).collect()
    }

    /// Every version of the liar's blocks that reached party 0 and can be decoded.
    fn blocks(&self) -> Vec<tidewater_log::wire::Body> {
        let packets = self.0.borrow();
        let link = packets.iter().filter(|p| (p.from, p.to, p.machine) == (LIAR, 0, Machine::Log));
        let body = |packet: &Packet| match tidewater_log::wire::Message::decode(&packet.bytes)? {
            tidewater_log::wire::Message::Block(hinted) => Some(hinted.block.body),
            _ => None,
        };
        link.filter_map(body).filter(|body| body.author == LIAR).collect()
    }

    /// The distinct votes in those blocks and in its parcels.
    fn votes(&self) -> BTreeSet<bytes::Bytes> {
        let packets = self.0.borrow();
        let link = packets.iter().filter(|p| (p.from, p.to, p.machine) == (LIAR, 0, Machine::Log));
        let parcels = link.filter_map(|p| match tidewater_log::wire::Message::decode(&p.bytes)? {
            tidewater_log::wire::Message::Parcel(parcel) => Some(parcel.votes),
            _ => None,
        });
        self.blocks().into_iter().map(|body| body.votes).chain(parcels).flatten().collect()
    }
}

/// A night that has just opened, in which one party will make this noise for this many seconds.
fn tapped_night(how: How, length: u64) -> Result<(World, Tap), Breach> {
    let mut world = World::new(with_liars(long_night(4, PRODUCTS, length + 5), set([LIAR]), how));
    let tap = Tap::default();
    let packets = tap.0.clone();
    world.set_snare(move |packet| {
        packets.borrow_mut().push(packet.clone());
        false
    });
    world.reach(0, Milestone::Opened)?;
    Ok((world, tap))
}

/// The same after those seconds. Inputs are still open.
fn noisy_night(how: How, length: u64) -> Result<(World, Tap), Breach> {
    let (mut world, tap) = tapped_night(how, length)?;
    world.run_until(|world| world.now() >= seconds(length))?;
    Ok((world, tap))
}

#[test]
fn a_flood_of_requests_is_handed_back_and_never_fills_more_than_its_room() -> Outcome {
    let (mut world, tap) = noisy_night(How::Flood, 15)?;
    world.take_over(LIAR);
    world.run_for(seconds(1))?;
    let before = [0, 1, 2].map(|server| tap.handed_back(server).len());
    assert!(before.iter().all(|count| *count > 0), "the flood met no limit: {before:?}");
    // Requests that wait for ever push out all that a server has kept, so that it can be counted.
    let Limits { list_len, tuning: Tuning { waiting_requests: room, .. }, .. } = Limits::tiny();
    let first = u64::MAX - room as u64;
    let probe = (first..=u64::MAX)
        .map(|ticket| (ticket, Request::Session(session::Request::Certificate(ticket))));
    for asks in probe.collect::<Vec<_>>().chunks(list_len) {
        let ask = Message::Ask(asks.to_vec(), Vec::new());
        (0..3).try_for_each(|server| world.forge(LIAR, server, &ask))?;
        world.run_for(ms(200))?;
    }
    world.run_for(seconds(1))?;
    for (server, before) in before.into_iter().enumerate() {
        let (asked, _) = tap.asked_and_answered(server, |_| true);
        let kept = tap.handed_back(server)[before..].iter().position(|ticket| *ticket == first);
        let kept = kept.expect("more requests wait than there is room for");
        assert!(asked > 8 * room && (room / 2..=room).contains(&kept), "{kept} of {asked} kept");
    }
    world.finish().map(drop)
}

#[test]
fn a_flood_gets_few_repeats_and_leaves_nothing_in_the_ledger_or_on_disk() -> Outcome {
    let (mut world, tap) = noisy_night(How::Flood, 15)?;
    let mut calm = World::new(long_night(4, PRODUCTS, 20));
    calm.run_for(seconds(15))?;
    for server in 0..3 {
        let (asked, answered) = tap.asked_and_answered(server, |request| {
            matches!(request, Request::Session(session::Request::Proposal(_)))
        });
        // A wait that doubles from 0.1 s leaves time for eight answers in 15 s.
        assert!(asked > 1000 && (2..=8).contains(&answered), "{answered} of {asked} answered");
        let unasked = |message: &Message| match message {
            Message::Part(_, body) if body.starts_with(&[0xFF; 64]) => body.len(),
            _ => 0,
        };
        let junk: usize = tap.messages(LIAR, server).iter().map(unasked).sum();
        let size = world.disk(server).size();
        let usual = calm.disk(server).size();
        assert!(junk > 20 * usual && size < 2 * usual, "{size} bytes against {usual}");
    }
    let votes: usize = tap.votes().iter().map(|vote| vote.len()).sum();
    let [size, usual] = [&world, &calm].map(|world| world.ledger().snapshot().len());
    assert!(votes > 20 * usual && size < 2 * usual, "{size} bytes against {usual}");
    world.finish()?;
    assert!(world.accused().is_empty(), "what is dropped unread proves nothing");
    Ok(())
}

#[test]
fn garbage_is_refused_and_its_votes_are_rationed() -> Outcome {
    let (mut world, tap) = tapped_night(How::Garbage, 45)?;
    // The liar withdraws approvals too, so their number rises and falls.
    let mut most_approvals = 0;
    world.run_until(|world| {
        most_approvals = world.ledger().approvals.len().max(most_approvals);
        world.now() >= seconds(45)
    })?;
    let is_anothers = |request: &Request| {
        matches!(request, Request::In(_, Topic::Avss(avss::Topic::Exposure(_))))
    };
    let versions: BTreeSet<_> = tap.blocks().iter().map(|b| (b.round, b.digest())).collect();
    let rounds: BTreeSet<_> = versions.iter().map(|(round, _)| round).collect();
    assert!(versions.len() > rounds.len() + 20, "too few damaged blocks could be decoded");
    for server in 0..3 {
        let (asked, answered) = tap.asked_and_answered(server, is_anothers);
        assert!(asked > 100 && answered == 0, "{answered} of {asked} answered");
        // A damaged block that was taken in would show as a fork.
        assert!(world.log_status(server).unwrap().forkers.is_empty());
    }
    let name = |vote: &bytes::Bytes| match Vote::decode(vote)? {
        Vote::Terms(terms) => Some(terms.name),
        _ => None,
    };
    let names = BTreeSet::from_iter(tap.votes().iter().filter_map(name));
    let ledger = world.ledger();
    assert!(names.len() > 2 * MAX_APPROVALS, "only {} approvals were tried", names.len());
    assert_eq!(most_approvals, MAX_APPROVALS);
    assert!(ledger.names.count_opened() == 1 && ledger.successor.is_none());
    world.finish().map(drop)
}
