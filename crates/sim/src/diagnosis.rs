//! Describes a world in which a promise broke, for whoever must find out why.

use crate::{Machine, World};
use tidewater_base::{Disk, Party};
use tidewater_protocol::ledger::{
    Attempt, Dealing, Filers, Lot, LotPhase, LotState, LotUse, Session,
};

pub(crate) fn diagnose(world: &mut World) -> String {
    let scenario = &world.scenario;
    let record = &world.ledger().record;
    let mut lines = vec![
        format!("at {:?}, n = {}, {:?}", world.now(), scenario.committee.n, scenario.weather),
        format!("corrupt {:?}, {:?}, silent {:?}", scenario.corrupt, scenario.lies, world.silent),
        format!("convicts {:?}, sessions {:?}", record.convicts.keys(), world.ledger().names),
    ];
    lines.extend(scenario.nights.iter().map(|night| {
        format!("{:?}, cold {}, {:?}, {:?}", night.program, night.cold, night.cutoff, night.fate)
    }));
    lines.extend(scenario.plots.iter().map(|steps| format!("plot {steps:?}")));
    lines.extend(world.plots.iter().map(|plot| format!("steps to come {:?}", plot.steps)));
    lines.extend(world.ledger().all_sessions().flat_map(session));
    lines.extend(world.ledger().kept.nights.iter().map(|night| {
        let holders = world.ledger().keepers.get(&night.name).map(|it| it.holders);
        let (name, epoch, base) = (&night.name, night.epoch, night.base);
        format!("kept {name}: epoch {epoch}, base {base:?}, holders {holders:?}")
    }));
    lines.extend((0..world.nodes.len()).map(|party| node(world, party)));
    lines.join("\n")
}

fn session(session: &Session) -> Vec<String> {
    let Session { id, terms, closing, cancels, done, .. } = session;
    let sequence = session.sequence();
    let losses = &session.online.losses;
    let Attempt { number, stock, checkpoints, tainted, stalls, setbacks, needs, .. } =
        &session.online.attempt;
    let mut lines = vec![
        format!("session {id} {}: sequence {sequence:?}, {closing:?}", terms.name),
        format!("  cancels {cancels:?}, done {done:?}, losses {losses:?}"),
        format!("  attempt {number}: stock {stock:?} of {:?}, needs {needs:?}", terms.demand),
        format!(
            "  complaints {:?}, repairs {:?}",
            session.avss.complaints.keys(),
            session.avss.repairs.asked
        ),
        format!("  tainted {tainted}, stalls {stalls:?}"),
        format!("  burnt {:?}, doubts {:?}", setbacks.burnt, setbacks.doubts),
        format!("  checkpoints at {:?}", checkpoints.iter().map(|c| c.step).collect::<Vec<_>>()),
    ];
    let inputs = session.filings.keys().flat_map(|bank| session.inputs_of(*bank)).flatten();
    lines.extend(inputs.map(|input| format!("  input {}", dealing(input))));
    if terms.filers.is_some() || terms.kept.keeps.is_some() {
        lines.extend(filers(session));
    }
    lines.extend(session.reading.iter().map(|night| format!("  reads {night:?}")));
    for lot in session.preprocessing.lots.values().filter(|lot| lot.phase() != LotPhase::Decided) {
        lines.push(format!("  {}", self::lot(session, lot)));
        let dealings = lot.dealings.values().map(|id| &session.avss.dealings[id]);
        lines.extend(dealings.map(|part| format!("    {}", dealing(part))));
    }
    lines
}

fn filers(session: &Session) -> Vec<String> {
    let Filers { seats, base, spare, cuts, refold, losses, .. } = &session.filers;
    let tranche = session.filers.tranche.as_ref().map(|it| (it.next, &it.books, it.votes.keys()));
    let mut lines = vec![
        format!("  seats {seats:?}"),
        format!("  base {base:?}, tranche {tranche:?}, spare {spare:?}, cuts {cuts:?}"),
        format!("  refold {refold:?}, filers' losses {losses:?}"),
    ];
    for id in session.filers.dealings() {
        let seat = session.filers.entry_of(id).seat;
        lines.push(format!("  book of seat {seat}: {}", dealing(&session.avss.dealings[&id])));
    }
    lines
}

fn dealing(dealing: &Dealing) -> String {
    let Dealing { id, dealer, complete, acks, dispersed, upheld, .. } = dealing;
    let version = dealing.version();
    let seeded = dealing.seeded;
    format!(
        "{id} by {dealer}: version {version}, complete {complete}, seeded {seeded:?}, acks \
         {acks:?}, dispersed {dispersed:?}, upheld {upheld}"
    )
}

fn lot(session: &Session, lot: &Lot) -> String {
    let usage = match &lot.usage {
        LotUse::Stock(items) => format!("{items:?}"),
        LotUse::Mask => "masks of a fold".to_owned(),
        LotUse::Pad(part) => format!("the pad of part {part}"),
        LotUse::Keep => "masks of the kept arrays".to_owned(),
        LotUse::Trial(_) => "a trial".to_owned(),
        LotUse::Repair(party, inputs) => format!("repair of {inputs:?} for {party}"),
    };
    let votes = match &lot.state {
        LotState::Dealing { seals } => format!("seals {seals:?}"),
        LotState::Reducing { closes, .. } => format!("closes {closes:?}"),
        LotState::Checking { grades, .. } => format!("grades {grades:?}"),
        _ => String::new(),
    };
    let products = lot.products().map(|(king, blob)| (king, session.blobs[&blob].holders));
    format!(
        "lot {}, {usage}: {:?}, {votes}, live kings {:?}, holders of products {:?}",
        lot.id,
        lot.phase(),
        lot.live_kings(),
        products.collect::<Vec<_>>()
    )
}

fn node(world: &mut World, party: Party) -> String {
    let Some((status, log)) = world.status(party).zip(world.log_status(party)) else {
        return format!("party {party} is down");
    };
    let sessions =
        status.sessions.iter().map(|session| (&session.name, session.phase, session.step));
    let liars = status.liars.iter().map(|liar| (liar.party, liar.offence));
    let books = world.clients[party].diaries.iter().map(|diary| (diary.settled, diary.sent));
    format!(
        "party {party}: round {}, log awaits {:?}, active {}, lacks {:?}, delivered {}, {:?}, \
         accuses {:?}, books (settled, sent) {:?}, {} secrets on disk",
        log.round,
        log.waiting_for,
        status.active,
        status.lacks,
        status.delivered.len(),
        sessions.collect::<Vec<_>>(),
        liars.collect::<Vec<_>>(),
        books.collect::<Vec<_>>(),
        world.nodes[party].disks[Machine::Engine as usize].keys("secret/").len()
    )
}
