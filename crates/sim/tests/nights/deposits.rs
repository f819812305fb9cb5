//! The long tables of standing orders, beside restores, changes of roster and liars.

use crate::*;
use std::sync::Arc;
use tidewater_program::Job;
use tidewater_protocol::{
    MAX_TABLES, MIN_DEPOSIT, Request, Vote,
    decisions::{Decision, Subject, Value},
    series::{self, DOCUMENTS, Document, StandingTerms},
};
use tidewater_sim::orders::{PREFIX, daily};

/// Long enough for any fetch that nothing holds back.
const A_WHILE: Duration = ms(120_000);

/// Four banks, of which none files.
fn quiet() -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &[SUMS]);
    scenario.nights[0].banks.fill(Default::default());
    scenario
}

/// Terms whose tables are long, and have this label.
fn long_terms(label: &str) -> StandingTerms {
    let axes = [("cell".into(), vec![label.repeat(MIN_DEPOSIT)])].into();
    let job = Arc::new(Job { axes, ..SUMS.job() });
    StandingTerms { prefix: PREFIX.into(), job, cold: false, publishing: None }
}

/// Has a bank set an order, and give its engine the tables as its node does.
fn set_order(world: &mut World, bank: Party, terms: &StandingTerms, revision: u64) -> Outcome {
    let order = daily(terms, 0);
    world.run_until(|world| world.set_order(bank, &order, revision))?;
    world.command(bank, series::Command::Keep(Document::of(terms)).into()).unwrap();
    Ok(())
}

/// Whether bank 0's deposit of these is.
fn is_secure(world: &World, terms: &StandingTerms) -> bool {
    let owner = &world.identity(0).roster.cards()[0].name;
    world.ledger().deposits.of(owner, PREFIX, terms.id().digest).is_some_and(|it| it.is_secure)
}

fn has(world: &mut World, party: Party, terms: &StandingTerms) -> bool {
    DOCUMENTS.contains(world.disk(party), &terms.id().digest)
}

fn is_caught_up(world: &World, party: Party) -> bool {
    world.status(party).is_some_and(|status| status.caught_up)
}

fn is_tables(packet: &tidewater_sim::Packet) -> bool {
    matches!(packet.answers, Some(Request::Deposit(..)))
}

fn is_vouching(vote: &Vote) -> bool {
    matches!(vote, Vote::Series(_, series::Vote::HoldsDeposit(_)))
}

#[test]
fn restores_in_turn_just_after_a_change_of_roster_lose_no_secure_tables() -> Outcome {
    let (mut world, terms) = (World::new(quiet()), long_terms("a"));
    world.begin_day(0);
    set_order(&mut world, 0, &terms, 1)?;
    world.run_for(A_WHILE)?;
    assert!(is_secure(&world, &terms));
    world.renew(everyone(4), |_| false)?;

    let mut world = world.renewed(quiet());
    world.delay_votes(is_vouching);
    world.run_until(|world| (0..4).all(|party| is_caught_up(world, party)))?;
    for party in [1, 2, 3, 0] {
        world.set_snare(is_tables);
        world.play(replace(party, Loss::Empty))?;
        world.run_for(A_WHILE)?;
        assert!(!has(&mut world, party, &terms) && !is_caught_up(&world, party));
        world.set_snare(|_| false);
        world.run_until(|world| is_caught_up(world, party))?;
        assert!(has(&mut world, party, &terms));
    }
    Ok(())
}

/// A world in which the last bank's engine says nothing, and the test casts its votes.
fn with_a_liar() -> World {
    let mut world = World::new(Scenario { corrupt: set([3]), ..quiet() });
    world.begin_day(0);
    world.take_over(3);
    world
}

/// Has the liar order these terms and state a length, and waits for the deposit.
fn order_falsely(world: &mut World, terms: &StandingTerms, len: usize) -> Outcome {
    let order = Value::Order(daily(terms, 0).named);
    let decision = Decision::start(Revision::FIRST, order);
    let digest = terms.id().digest;
    world.run_for(seconds(10))?;
    for vote in [
        Vote::decide(Subject::Order(PREFIX.into()), decision),
        Vote::Series(PREFIX.into(), series::Vote::Deposit(digest, len)),
        Vote::Series(PREFIX.into(), series::Vote::HoldsDeposit(1)),
    ] {
        world.cast(3, &vote);
        world.run_for(seconds(10))?;
    }
    let liar = &world.identity(3).roster.cards()[3].name;
    assert_eq!(world.ledger().deposits.of(liar, PREFIX, digest).unwrap().holders.len(), 1);
    Ok(())
}

#[test]
fn a_liars_false_length_and_word_keep_no_honest_tables_from_being_secure() -> Outcome {
    for len in [MIN_DEPOSIT, MAX_TABLES] {
        let (mut world, terms) = (with_a_liar(), long_terms("a"));
        order_falsely(&mut world, &terms, len)?;
        set_order(&mut world, 0, &terms, 1)?;
        world.run_until(|world| is_secure(world, &terms))?;
        world.cast(3, &Vote::Series(PREFIX.into(), series::Vote::HoldsDeposit(2)));
        world.run_for(A_WHILE)?;
        assert!((0..3).all(|party| has(&mut world, party, &terms) && is_caught_up(&world, party)));
        assert!(world.accused().iter().all(|(party, _)| *party == 3));
    }
    Ok(())
}

#[test]
fn tables_that_only_a_liar_holds_keep_nobody_waiting_in_either_roster() -> Outcome {
    let (mut world, terms) = (with_a_liar(), long_terms("a"));
    order_falsely(&mut world, &terms, MAX_TABLES)?;
    world.run_until(|world| (0..3).all(|party| is_caught_up(world, party)))?;
    world.renew(set(0..3), |_| false)?;

    let mut world = world.renewed(quiet());
    world.play(replace(0, Loss::Empty))?;
    world.run_until(|world| (0..3).all(|party| is_caught_up(world, party)))?;
    let liar = &world.identity(3).roster.cards()[3].name;
    assert!(world.ledger().deposits.of(liar, PREFIX, terms.id().digest).is_some());
    Ok(())
}

#[test]
fn a_member_that_gets_no_tables_catches_up_once_their_bank_has_changed_them() -> Outcome {
    let mut world = World::new(quiet());
    world.begin_day(0);
    world.set_snare(|packet| packet.to == 3 && is_tables(packet));
    for (revision, label) in (1..).zip(["a", "b", "c"]) {
        let terms = long_terms(label);
        set_order(&mut world, 0, &terms, revision)?;
        world.run_until(|world| is_secure(world, &terms))?;
        if revision == 1 {
            world.play(replace(3, Loss::Empty))?;
        }
        world.run_for(A_WHILE)?;
        assert!(!has(&mut world, 3, &terms));
        assert_eq!(is_caught_up(&world, 3), revision > 1);
    }
    Ok(())
}
