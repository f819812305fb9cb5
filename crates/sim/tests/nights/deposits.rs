//! The long tables of standing orders, beside restores, changes of roster and liars.

use crate::*;
use std::sync::Arc;
use tidewater_program::Job;
use tidewater_protocol::{
    Request, Vote,
    series::{self, DOCUMENTS, Document, MIN_DEPOSIT, StandingTerms},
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

fn is_secure(world: &World, terms: &StandingTerms) -> bool {
    world.ledger().deposits.is_secure(&terms.prefix, terms.id().digest)
}

fn has(world: &mut World, party: Party, terms: &StandingTerms) -> bool {
    DOCUMENTS.contains(world.disk(party), &terms.id().digest)
}

fn is_caught_up(world: &World, party: Party) -> bool {
    world.status(party).is_some_and(|status| status.caught_up)
}

fn is_tables(packet: &tidewater_sim::Packet) -> bool {
    matches!(packet.answers, Some(Request::Series(_)))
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
