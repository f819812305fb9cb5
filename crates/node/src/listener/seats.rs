//! Tells a filer where it stands in the night of a name.

use super::{ended::fetching, reception::Guest};
use crate::{
    api::{Code, Problem},
    books::check_may_still_open,
    filing::{Offered, Standing, State, Wanted},
    service::Service,
};
use axum::{
    Extension, Json,
    extract::{Path, Query},
};
use serde::Deserialize;
use std::time::Duration;
use tidewater_base::{Digest, Disk, PublicKey, Release};
use tidewater_protocol::{
    Attested, Engine, Input, Usage,
    filers::{Barred, Confirmed, FilerReceipt, FoldedBook, SeatProof},
};

/// How long a request waits for a quorum's signatures.
const GATHERING: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
pub(super) struct About {
    book: Option<Digest>,
    /// Whether the answer may wait a little for that book's receipt.
    #[serde(default)]
    waits: bool,
    challenge: Option<Digest>,
    /// The digests of the books that the filer's folder has for this night, with dots between.
    knows: Option<String>,
}

/// What the engine has under a name.
enum SeatsLookup {
    /// A signed root.
    Root,
    /// The promise of one.
    Promise,
    /// A session in the ledger, with this proposal.
    Running(Digest),
    Otherwise(State),
}

pub(super) async fn seat(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
    Query(about): Query<About>,
) -> Result<Json<Standing>, Problem> {
    let hub = &guest.desk.hub;
    let view = hub.view();
    let service = view.service()?.clone();
    let own = name.clone();
    let state = match service.query(move |engine, _| find(engine, &own)).await? {
        SeatsLookup::Root => {
            let night = guest.desk.ended.night(hub, &name).await?;
            let proof = night.prover.prove(guest.key);
            match view.release_of(proof.root.roster) {
                Some(release) if release > Release::FIRST_TO_STAGE => State::Ended(proof.into()),
                _ => guarding_label(proof, about.knows.as_deref()),
            }
        }
        // These may last for days, so no filer is to wait for it as for one that is busy.
        _ if view.has_left() => {
            let cause = "this member has left the roster; add another to --via";
            return Err(Problem::new(Code::Pending, cause));
        }
        _ if view.release.needed.is_some() => {
            let cause =
                "this member has yet to follow the others to a new release; add another to --via";
            return Err(Problem::new(Code::Pending, cause));
        }
        // A ledger that is behind may lack a night, or still have one that is cancelled.
        _ if !view.engine.active => return Err(Problem::interrupted()),
        SeatsLookup::Promise => return Err(fetching()),
        SeatsLookup::Running(proposal) => running(&guest, &service, proposal, about).await?,
        SeatsLookup::Otherwise(State::Unopened) => {
            check_may_still_open(&guest.desk.hub, &name).await?;
            State::Unopened
        }
        SeatsLookup::Otherwise(state) => state,
    };
    Ok(Json(Standing { roster: service.identity.roster.id(), state }))
}

/// The end of a night whose labels the filer's key alone has salted. Only the folder that dealt a book has its digest.
fn guarding_label(proof: SeatProof, known: Option<&str>) -> State {
    let book = proof.leaf.and_then(|leaf| leaf.seat).map(|seat| seat.book.to_string());
    match book.is_none_or(|book| known.unwrap_or_default().split('.').any(|it| it == book)) {
        true => State::Ended(proof.into()),
        // Without a result, the root says all.
        false if proof.book().is_none() => {
            State::Ended(SeatProof { leaf: None, path: Vec::new(), ..proof }.into())
        }
        false if known.is_some() => State::Withheld,
        // A filer of that release must parse the answer to learn that it is outdated. It takes any other for a
        // lie or a refusal.
        false => without_a_seat(None),
    }
}

/// A standing that shows no book, and asks for none.
fn without_a_seat(barred: Option<Barred>) -> State {
    State::Running {
        receipt: None,
        confirmation: None,
        barred: barred.map(|cause| cause.to_string()),
        is_held: false,
        has_queue: false,
        wanted: Wanted::default(),
    }
}

/// The filer's standing in those nights where it has no book, and one would neither wait nor be refused.
pub(super) async fn invitations(
    guest: &Guest,
    nights: &[Offered],
) -> Option<Vec<(String, Standing)>> {
    let (key, view) = (guest.key, guest.desk.hub.view());
    let known = guest.desk.nights.borrow().clone();
    let open = Vec::from_iter(nights.iter().filter(|it| it.is_open).filter_map(|offered| {
        let night = known.all.get(&offered.opened.statement.proposal)?;
        let hint = night.unfinished.as_ref()?.counter.hint;
        Some((offered.opened.statement.clone(), *night.seats.get(&key)?, hint))
    }));
    let has_room = !open.is_empty() && view.engine.active && guest.desk.uploads.is_quiet();
    let service = view.service().ok().filter(|_| has_room)?.clone();
    let roster = service.identity.roster.id();
    let read = move |engine: &Engine, _: &mut dyn Disk| {
        Vec::from_iter(open.into_iter().filter_map(|(night, position, hint)| {
            let SeatView { seat: None, barred: None, has_queue: false, .. } =
                read_seat(engine, night.proposal, position, key, None)?
            else {
                return None;
            };
            let wanted = Wanted { hint: hint.iter().collect(), ..Wanted::default() };
            let (receipt, barred, is_held, has_queue) = (None, None, false, false);
            let state =
                State::Running { receipt, confirmation: None, barred, is_held, has_queue, wanted };
            Some((night.session, Standing { roster, state }))
        }))
    };
    service.query(read).await.ok()
}

fn find(engine: &Engine, name: &str) -> SeatsLookup {
    let ledger = engine.ledger();
    match ledger.session_named(name).filter(|session| !session.is_abandoned()) {
        _ if engine.has_seats(name) => SeatsLookup::Root,
        Some(session) => SeatsLookup::Running(session.terms.proposal),
        None if ledger.seats_roots.contains_key(name) => SeatsLookup::Promise,
        None if ledger.names.contains(name) => {
            let is_void = ledger.names.earlier().usage(name).is_some_and(|it| it != Usage::Sealed)
                || ledger.names.ending(name).is_some()
                || engine.listing().iter().any(|it| it.abandoned && it.name == name);
            SeatsLookup::Otherwise(State::Unproven { has_result: !is_void })
        }
        None => SeatsLookup::Otherwise(State::Unopened),
    }
}

async fn running(
    guest: &Guest,
    service: &Service,
    proposal: Digest,
    About { book, waits, challenge, .. }: About,
) -> Result<State, Problem> {
    let key = guest.key;
    let night = guest.desk.nights.borrow().all.get(&proposal).cloned();
    let new = || Problem::new(Code::Unavailable, "this member has yet to read that night's terms");
    let night = night.ok_or_else(new)?;
    let Some(&position) = night.seats.get(&key) else {
        return Ok(without_a_seat(Some(Barred::NoSeat)));
    };
    // A packet goes only after its fold, so if it is gone here, the seat below shows that.
    let is_held = book.is_some_and(|book| service.spool.holds(book));
    let read =
        move |engine: &Engine, _: &mut dyn Disk| read_seat(engine, proposal, position, key, book);
    let SeatView { seat, barred, is_complete, has_queue, usual } =
        service.query(read).await?.ok_or_else(fetching)?;
    let mut receipt = match seat {
        Some(seat) => {
            let awaits_another = (is_held || is_complete) && book != Some(seat.book);
            let may_be_old = awaits_another || challenge.is_some();
            Some(receipt(service, (proposal, position), seat.count, may_be_old).await?.into())
        }
        None => None,
    };
    // A carrier gathers the receipts of its own packets unasked.
    if let Some(_place) = guest.desk.waiters.try_acquire().ok().filter(|_| waits && is_held) {
        let next = seat.map_or(1, |seat| seat.count + 1);
        receipt = service
            .receipts
            .take_fresh((proposal, position), next, GATHERING)
            .await
            .map(Box::new)
            .or(receipt);
    }
    let confirmation = match receipt.as_ref().zip(challenge) {
        Some((it, challenge)) => {
            Some(confirm(service, Confirmed::of(&it.statement, challenge)).await?.into())
        }
        None => None,
    };
    let barred = barred.map(|cause| cause.to_string());
    let hint = night.unfinished.iter().flat_map(|it| it.counter.hint.iter()).collect();
    let usual_ms = usual.as_millis().try_into().unwrap_or(u32::MAX);
    let wanted = Wanted { hint, usual_ms, ..Wanted::default() };
    Ok(State::Running {
        receipt,
        confirmation,
        barred,
        is_held: is_held || is_complete,
        has_queue,
        wanted,
    })
}

/// What the ledger has for one filer.
struct SeatView {
    seat: Option<FoldedBook>,
    /// Why no other book can follow that.
    barred: Option<Barred>,
    /// Whether the book that it asks about needs no carrier any more.
    is_complete: bool,
    has_queue: bool,
    /// How long the books that this member carries take to complete.
    usual: Duration,
}

/// There is none if the session has just left the ledger.
fn read_seat(
    engine: &Engine,
    proposal: Digest,
    position: u32,
    key: PublicKey,
    book: Option<Digest>,
) -> Option<SeatView> {
    let ledger = engine.ledger();
    let session = ledger.sessions.values().find(|it| it.terms.proposal == proposal)?;
    let barred = session.takes_from(&ledger.record, engine.limits(), position, key).err();
    let complete = session.filers.complete.get(&position);
    Some(SeatView {
        seat: session.filers.seats.get(&position).copied(),
        barred,
        is_complete: complete.is_some_and(|id| Some(session.avss.dealings[id].digest) == book),
        has_queue: engine.places(session) == 0,
        usual: engine.time_to_complete(session.id),
    })
}

/// A member that is cut off hears of no correction or cancellation. Its peers sign only the newest book of
/// a live night, so they sign anew for each answer, unless the filer will not take this for a success.
async fn receipt(
    service: &Service,
    at @ (proposal, seat): (Digest, u32),
    count: u8,
    may_be_old: bool,
) -> Result<FilerReceipt, Problem> {
    let receipts = &service.receipts;
    let kept = match may_be_old {
        true => receipts.of_any_age(at, count),
        false => receipts.take_fresh(at, count, Duration::ZERO).await,
    };
    if let Some(receipt) = kept {
        return Ok(receipt);
    }
    service.tell(Input::SeekReceipt { proposal, seat });
    receipts.take_fresh(at, count, GATHERING).await.ok_or_else(unsigned)
}

async fn confirm(service: &Service, claim: Confirmed) -> Result<Attested<Confirmed>, Problem> {
    if let Some(signed) = service.receipts.confirmation(claim, Duration::ZERO).await {
        return Ok(signed);
    }
    let Confirmed { proposal, position: seat, challenge, .. } = claim;
    service.tell(Input::ConfirmReceipt { proposal, seat, challenge });
    service.receipts.confirmation(claim, GATHERING).await.ok_or_else(unsigned)
}

fn unsigned() -> Problem {
    Problem::new(Code::Unavailable, "the members are still signing the receipt")
}
