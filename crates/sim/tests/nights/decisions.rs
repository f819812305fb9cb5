//! Approvals and withdrawals that meet a restored disk.

use crate::*;
use tidewater_protocol::{Command, MAX_IDLE_DECISIONS, Proposal, Refusal, decisions::Subject};
use tidewater_sim::Traffic;

/// The banks' clients do nothing. Party 0 has approved the night and filed for it, and has a backup.
fn approved_by_one() -> Result<(World, Proposal), Breach> {
    let mut scenario = long_night(4, SUMS, 3000);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.approves = None);
    let proposal = scenario.proposal(0);
    let figures = scenario.nights[0].banks[0].books[0].1.clone();
    let mut world = World::new(scenario);
    world.play([Step::Joined(0)])?;
    world.command(0, Command::Approve(proposal.clone(), Revision::FIRST)).unwrap();
    world.submit(0, 0, 1, figures).unwrap();
    world.play([Step::Wait(seconds(5)), Step::Backup(0)])?;
    assert_eq!(approvers(&world, &proposal), set([0]));
    Ok((world, proposal))
}

fn approvers(world: &World, proposal: &Proposal) -> PartySet {
    let mut approvals = world.ledger().approvals.iter();
    let same = approvals.find(|(terms, _)| terms.proposal == proposal.digest());
    same.map(|(_, by)| *by).unwrap_or_default()
}

fn tell(world: &mut World, parties: PartySet, command: impl Fn() -> Command) -> Outcome {
    parties.iter().for_each(|party| _ = world.command(party, command()).unwrap());
    world.run_for(seconds(10))
}

fn restore(world: &mut World, loss: Loss) -> Outcome {
    world.play(replace(0, loss).into_iter().chain([Step::CaughtUp(0), Step::Wait(seconds(30))]))
}

fn cancel_second() -> Command {
    let approval = tidewater_protocol::decisions::Subject::Approval(Scenario::name(0));
    tidewater_protocol::decisions::Command::EndRevision(approval, Revision::SECOND).into()
}

fn cancel() -> Command {
    Command::cancel(Scenario::name(0))
}

#[test]
fn a_backup_does_not_approve_again_what_the_bank_has_withdrawn() -> Outcome {
    let (mut world, proposal) = approved_by_one()?;
    tell(&mut world, set([0]), cancel)?;
    tell(&mut world, set(1..3), || Command::Approve(proposal.clone(), Revision::FIRST))?;
    restore(&mut world, Loss::Old)?;
    assert_eq!(approvers(&world, &proposal), set(1..3));
    let rerun = world.command(0, Command::Approve(proposal.clone(), Revision::FIRST));
    assert!(matches!(rerun, Err(Refusal::Overruled(_, standing)) if standing.ended));

    // The bank can still change its mind, and the book that it withdrew stays out.
    tell(&mut world, set([0]), || Command::Approve(proposal.clone(), Revision::SECOND))?;
    assert!(world.session(0).expect("it has opened").filings.is_empty());
    Ok(())
}

#[test]
fn a_backup_does_not_deal_a_withdrawn_book_to_a_night_that_the_others_have_opened() -> Outcome {
    for approves_again in [false, true] {
        let (mut world, proposal) = approved_by_one()?;
        tell(&mut world, set([0]), cancel)?;
        tell(&mut world, set(usize::from(!approves_again)..4), || {
            Command::Approve(proposal.clone(), Revision::SECOND)
        })?;
        restore(&mut world, Loss::Old)?;
        let session = world.session(0).expect("it has opened");
        assert!(session.filings.is_empty());
        assert_eq!(session.cancels.contains(0), !approves_again);
    }
    Ok(())
}

#[test]
fn a_backup_does_not_go_back_to_terms_that_the_bank_has_replaced() -> Outcome {
    let (mut world, first) = approved_by_one()?;
    let second = Proposal { cutoff: Cutoff::Manual, ..first.clone() };
    tell(&mut world, set([0]), || Command::Approve(second.clone(), Revision::SECOND))?;
    restore(&mut world, Loss::Old)?;
    assert_eq!([&first, &second].map(|it| approvers(&world, it)), [set([]), set([0])]);
    Ok(())
}

#[test]
fn a_withdrawal_stands_although_the_ledger_has_dropped_it_for_room() -> Outcome {
    let (mut world, _) = approved_by_one()?;
    tell(&mut world, set([0]), cancel)?;
    for other in 0..MAX_IDLE_DECISIONS {
        assert!(world.decision(0, 0, Subject::Approval).is_some());
        world.command(0, Command::cancel(format!("other-{other}"))).unwrap();
        world.run_for(ms(100))?;
    }
    world.run_for(seconds(60))?;
    assert_eq!(world.decision(0, 0, Subject::Approval), None);
    restore(&mut world, Loss::Old)?;
    assert!(world.ledger().approvals.is_empty());
    assert!(world.status(0).unwrap().sessions.is_empty());
    Ok(())
}

#[test]
fn a_backup_keeps_an_approval_that_stands_and_an_empty_disk_can_withdraw_it() -> Outcome {
    let (mut world, proposal) = approved_by_one()?;
    restore(&mut world, Loss::Old)?;
    assert!(world.status(0).unwrap().sessions[0].approved);
    restore(&mut world, Loss::Empty)?;
    assert_eq!(approvers(&world, &proposal), set([0]));
    tell(&mut world, set([0]), cancel)?;
    assert_eq!(approvers(&world, &proposal), set([]));
    Ok(())
}

/// The node has read none of its own log when it is told, and stops again before it has caught up.
#[test]
fn an_ending_just_after_a_start_outlasts_the_next_restart() -> Outcome {
    let (mut world, proposal) = approved_by_one()?;
    let own = set([0]);
    tell(&mut world, own, || Command::Approve(proposal.clone(), Revision::SECOND))?;
    let restart = [Step::Crash(own), Step::Restart(own)];
    world.play([Step::Starve(own, Traffic::All)].into_iter().chain(restart))?;
    assert_eq!(world.command(0, cancel_second()), Err(Refusal::CatchingUp));
    world.run_for(seconds(5))?;
    world.play(restart.into_iter().chain([Step::Feed(own), Step::Joined(0)]))?;
    world.run_for(seconds(10))?;
    assert!(approvers(&world, &proposal).is_empty());
    Ok(())
}

/// The disk is the same in both halves, so no rule could end revision 2 in one and spare 3 in the other.
#[test]
fn an_unconfirmed_ending_that_outlasts_its_run_spares_the_revisions_that_it_never_read() -> Outcome
{
    let (mut world, proposal) = approved_by_one()?;
    let own = set([0]);
    let approve = |revision| Command::Approve(proposal.clone(), Revision::new(revision).unwrap());
    tell(&mut world, own, || approve(2))?;
    world.play([Step::Starve(own, Traffic::All)].into_iter().chain(replace(0, Loss::Empty)))?;
    assert_eq!(world.command(0, cancel()), Err(Refusal::CatchingUp));
    world.play([Step::Crash(own), Step::Backup(0), Step::Restart(own), Step::Feed(own)])?;
    world.play([Step::CaughtUp(0), Step::Wait(seconds(10))])?;
    assert_eq!(approvers(&world, &proposal), own);
    tell(&mut world, own, cancel_second)?;
    assert_eq!(approvers(&world, &proposal), set([]));

    tell(&mut world, own, || approve(3))?;
    restore(&mut world, Loss::Old)?;
    assert_eq!(approvers(&world, &proposal), own);
    Ok(())
}

#[test]
fn jobs_go_on_deciding_while_a_restored_node_stops_again_and_again() -> Outcome {
    let (own, mut endings) = (set([0]), 0);
    for seed in 0..16 {
        let mut scenario = Scenario { seed, decides: true, ..long_night(4, SUMS, 60) };
        let mut plot = vec![Step::Wait(seconds(2)), Step::Backup(0), Step::Wait(seconds(6))];
        plot.extend(replace(0, [Loss::Empty, Loss::Old][seed as usize % 2]));
        for fed in [0, 20 * seed] {
            plot.extend([Step::Starve(own, Traffic::All), Step::Wait(seconds(6)), Step::Feed(own)]);
            plot.extend([Step::Wait(ms(fed)), Step::Crash(own), Step::Restart(own)]);
        }
        plot.push(Step::CaughtUp(0));
        scenario.plots.push(plot);
        endings += World::new(scenario).finish()?.tally.of("endings before catching up");
    }
    assert!(endings >= 16, "{endings}");
    Ok(())
}
