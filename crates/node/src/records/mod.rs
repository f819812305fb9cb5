//! The records that the node makes, where the engine makes the others: positions, notes, link keys, terms and standing orders.

mod orders;
mod restoring;
mod settled;
mod terms;

use orders::{PAUSE, POLL};
pub(crate) use orders::{admit_order, regain_tables, secure_order};
pub(crate) use restoring::{restore, sort_for_restoring};
pub(crate) use settled::Unsettled;
use settled::{Obstacles, Settled};
pub(crate) use terms::secure_terms;

use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, NodeView, blocking},
    known_readers,
    results::{
        self,
        positions::{self, Clearing},
    },
    service::Service,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_protocol::{
    Engine, Input, Phase,
    archive::PASSED_OVER,
    decisions::Subject,
    records::{Bucket, Content, Head, Kind, Tagged},
};
use tokio::time::{Instant, sleep};

/// How long an answer waits for a quorum to store a record.
const BRIEFLY: Duration = Duration::from_secs(2);

/// As many results as can come at once.
const LAST_RESULTS: u64 = 8;

/// Leaves all that the node knows with its peers, for as long as it runs.
pub(crate) async fn keep(hub: Arc<Hub>) {
    // A changed order waits for its record, so that must not wait for a long report.
    tokio::spawn(orders::keep(hub.clone()));
    let mut settled = Settled::default();
    loop {
        settled.take(&hub.recent.unsettled, || hub.view().results);
        let view = hub.view();
        // What fails now is tried again at the next turn.
        drop(tend(&hub, &view, &mut settled).await);
        let state = |view: &NodeView| {
            let open = view.engine.sessions.iter().filter(|it| it.phase != Phase::Approving);
            (view.results.len(), open.count(), view.engine.caught_up)
        };
        let has_news = |now: &NodeView| {
            state(now) != state(&view) || now.engine.decisions != view.engine.decisions
        };
        hub.view_when(PAUSE, has_news).await;
    }
}

async fn tend(hub: &Arc<Hub>, view: &NodeView, settled: &mut Settled) -> Result<(), Problem> {
    let service = view.service()?;
    settled.follow(service);
    let standing = service.query(|engine, disk| {
        let (own, passed_over) = (engine.records(), PASSED_OVER.keys(disk));
        (own.is_current(), Obstacles { changes: own.changes(), passed_over })
    });
    let (is_current, obstacles) = standing.await?;
    // A leaver may never hear a quorum again.
    if is_current || service.has_left {
        tend_positions(hub, service, settled, obstacles.changes).await?;
    }
    settled.meet(obstacles);
    if !is_current {
        return Ok(());
    } else if service.has_left {
        return tend_results(hub, view, settled).await;
    }
    let former = hub.with_archive(|hub| hub.archive.transact(known_readers::former)).await?;
    let readers = &former.unwrap_or_default() | &known_readers::expected(view);
    if !readers.is_empty() {
        service.tell(Input::FormerReaders(readers));
    }
    terms::tend(hub).await?;
    seal_link_keys(hub, service).await?;
    for session in &view.engine.sessions {
        seal_notes(hub, &session.name).await?;
    }
    tend_results(hub, view, settled).await?;
    seal_recovered(hub, service).await
}

/// Makes the records of the results that are not settled.
async fn tend_results(
    hub: &Arc<Hub>,
    view: &NodeView,
    settled: &mut Settled,
) -> Result<(), Problem> {
    let service = view.service()?;
    // Only then does the engine know which blanks are due again.
    let is_final = service.has_left || service.query(|engine, _| engine.has_made_records()).await?;
    // The newest come first, as their books are about to be erased.
    for index in settled.open(view.results.len()) {
        match seal_result(hub, service, &view.results[index]).await {
            Ok(true) if is_final => settled.settle(index),
            Ok(false) if is_final => settled.park(index),
            _ => {}
        }
    }
    Ok(())
}

/// Seals what the disk has of a result, and says whether the engine then has all its records. It may have stopped
/// meanwhile, or refused one for lack of room.
async fn seal_result(
    hub: &Arc<Hub>,
    service: &Service,
    result: &ResultSummary,
) -> Result<bool, Problem> {
    let positions = seal_positions(hub, service, result).await;
    // After a lost disk, only a record that came after the result shows that it was due to be discarded.
    if matches!(&positions, Ok(Some(none)) if none.is_empty()) && hub.config.retention().is_some() {
        let (own, result) = (hub.clone(), result.clone());
        blocking(move || results::note_delivery(&own, &result)).await?;
    }
    let notes = if service.has_left { Vec::new() } else { seal_notes(hub, &result.name).await? };
    let Some(positions) = positions? else { return Ok(false) };
    let records = [notes, positions].concat();
    service.query(move |engine, _| !records.iter().any(|it| engine.records().is_due(*it))).await
}

/// Erases the recovered positions whose records are gone, and discards the records of those that the bank does not keep.
async fn tend_positions(
    hub: &Arc<Hub>,
    service: &Service,
    settled: &mut Settled,
    changes: u64,
) -> Result<(), Problem> {
    let now = Some(changes);
    let discards = !hub.config.keep_positions && !service.has_left;
    let own = hub.clone();
    if settled.positions != now
        && (discards || blocking(move || positions::has_recovered(&own)).await?)
    {
        let sealed = service.query(|engine, _| engine.records().sealed()).await?;
        let inputs = BTreeSet::from_iter(sealed.iter().filter_map(|head| head.name.kind.input()));
        let own = hub.clone();
        blocking(move || positions::retain_recovered(&own, &inputs)).await?;
        for name in sealed.iter().map(|head| head.name).filter(|_| discards) {
            if let Kind::Groups(input) | Kind::Cells(input) = name.kind {
                service.tell(Input::Keep((name.bucket, name.kind, input), None));
            }
        }
    }
    settled.positions = now;
    Ok(())
}

/// Without these, a member that was away or has left finds nobody to ask under its own roster.
async fn seal_link_keys(hub: &Arc<Hub>, service: &Service) -> Result<(), Problem> {
    let record = |roster| (Bucket::ORDERS, Kind::LinkKey(roster), roster);
    let rosters = hub.with_archive(|hub| hub.archive.link_keyed()).await?;
    let due = service.query(move |engine, _| {
        Vec::from_iter(rosters.into_iter().filter(|it| engine.records().is_due(record(*it))))
    });
    for roster in due.await? {
        if let Some((me, key)) = hub.with_archive(move |hub| hub.archive.link_key(roster)).await? {
            service
                .tell(Input::Keep(record(roster), Some(Content::LinkKey(roster, me, key).into())));
        }
    }
    Ok(())
}

/// Seals the positions again that are under another key, and that no result has taken yet.
async fn seal_recovered(hub: &Arc<Hub>, service: &Service) -> Result<(), Problem> {
    let due = service.query(|engine, _| {
        let own = engine.records();
        if own.doubts_key() { Vec::new() } else { own.sealed_to_other_keys() }
    });
    for name in due.await?.into_iter().map(|head| head.name) {
        let (Kind::Groups(input) | Kind::Cells(input)) = name.kind else { continue };
        let (own, of_cells) = (hub.clone(), name.kind == Kind::Cells(input));
        let content = blocking(move || match positions::recovered(&own, input, of_cells)? {
            None if !of_cells => positions::of_open_night(&own, name.bucket, input),
            content => Ok(content),
        });
        if let Some(content) = content.await? {
            service.tell(Input::Keep((name.bucket, name.kind, input), Some(content.into())));
        }
    }
    Ok(())
}

/// Seals the bank's positions in a result's report, and names the records that have them. It gives nothing while
/// no member has served the result.
async fn seal_positions(
    hub: &Arc<Hub>,
    service: &Service,
    result: &ResultSummary,
) -> Result<Option<Vec<Tagged>>, Problem> {
    let (own, summary) = (hub.clone(), result.clone());
    let input = match blocking(move || positions::clearing_input(&own, &summary)).await? {
        Clearing::Input(input) => input,
        Clearing::NoPositions => return Ok(Some(Vec::new())),
        Clearing::NotYetKnown => return Ok(None),
    };
    let bucket = Bucket::of(result.roster, &result.name);
    let [groups, cells, last] =
        [Kind::Groups, Kind::Cells, Kind::LastCells].map(|kind| (bucket, kind(input), input));
    let has_left = service.has_left;
    // The roster may have ended before any peer had the records of its last results.
    let is_old = result.index + LAST_RESULTS < hub.view().results.len() as u64;
    let wanted = service.query(move |engine, _| {
        let own = engine.records();
        let records = match has_left {
            false => vec![groups, cells],
            true if is_old && own.has(groups) && own.has(cells) => Vec::new(),
            true => vec![last],
        };
        (records.iter().any(|it| own.is_due(*it)), records)
    });
    if let (false, records) = wanted.await? {
        return Ok(Some(records));
    }
    let (own, summary) = (hub.clone(), result.clone());
    let [of_groups, of_cells] = blocking(move || positions::to_seal(&own, &summary, input)).await?;
    if has_left {
        // Members take one record of a night from a leaver. A short catalogue's groups came with the book.
        let breached = of_groups.filter(|it| matches!(it, Content::BreachedGroups { .. }));
        let Some(of_cells) = of_cells else { return Ok(Some(Vec::new())) };
        let contents = [of_cells].into_iter().chain(breached).collect();
        service.tell(Input::KeepTogether(last, contents));
        return Ok(Some(vec![last]));
    }
    let keep = |(record, content): (Tagged, Option<Content>)| {
        service.tell(Input::Keep(record, Some(content?.into())));
        Some(record)
    };
    Ok(Some([(groups, of_groups), (cells, of_cells)].into_iter().filter_map(keep).collect()))
}

/// Seals those notes on a night that have no record yet, and discards those that they replace. It names the records of all.
pub(crate) async fn seal_notes(hub: &Arc<Hub>, name: &str) -> Result<Vec<Tagged>, Problem> {
    let view = hub.view();
    let service = view.service()?;
    // The records of a night that never opens stay until the roster changes. So only a book is worth them, since
    // its job sends it again after a lost disk, and must then find its layout.
    let has_book = view.engine.decisions.latest(&Subject::Book(name.to_owned())).is_some();
    let open = view.session(name).filter(|session| has_book || session.phase != Phase::Approving);
    let roster = view.result(name).map(|result| result.roster);
    let Some(roster) = roster.or(open.map(|_| service.identity.roster.id())) else {
        return Ok(Vec::new());
    };
    let (bucket, own, session) = (Bucket::of(roster, name), hub.clone(), name.to_owned());
    let (notes, replaced) = blocking(move || {
        Ok((results::notes_to_seal(&own, &session)?, results::replaced_notes(&own, &session)?))
    })
    .await?;
    // Peers see a tag, and could guess a note from its digest.
    let record = move |serial| (bucket, Kind::Note(serial), Default::default());
    let all = notes.iter().map(|(serial, _)| record(*serial)).collect();
    let due = service.query(move |engine, _| {
        Vec::from_iter(notes.into_iter().filter(|note| engine.records().is_due(record(note.0))))
    });
    for (serial, note) in due.await? {
        service.tell(Input::Keep(record(serial), Some(Content::Note(note.into()).into())));
    }
    if !replaced.is_empty() {
        replaced.iter().for_each(|serial| service.tell(Input::Keep(record(*serial), None)));
        // The engine answers once it has saved the above.
        let discarded = service.query(move |engine, _| {
            let own = engine.records();
            let is_discarded = |serial: &u64| own.is_current() && !own.has(record(*serial));
            Vec::from_iter(replaced.into_iter().filter(is_discarded))
        });
        let (own, session, discarded) = (hub.clone(), name.to_owned(), discarded.await?);
        blocking(move || results::forget_replaced(&own, &session, &discarded)).await?;
    }
    Ok(all)
}

/// Waits a little for a quorum to store a night's notes.
pub(crate) async fn secure_notes(hub: &Arc<Hub>, name: &str) {
    let view = hub.view();
    if let (Ok(service), Ok(records)) = (view.service(), seal_notes(hub, name).await) {
        for record in records {
            // A new engine seals nothing at first, so the result is looked over again.
            if is_kept_within(service, record, BRIEFLY).await != Ok(true) {
                return hub.recent.unsettled.mark(name);
            }
        }
    }
}

/// As [`secure_notes`], and says whether a longer wait may get more of them stored. It does not at a bank that has
/// left, doubts its recovery key or has no room for them, since that one may need a discard to go on.
pub(crate) async fn awaits_quorum(hub: &Arc<Hub>, name: &str) -> bool {
    secure_notes(hub, name).await;
    let (view, records) = (hub.view(), seal_notes(hub, name).await);
    let (Ok(service), Ok(records)) = (view.service(), records) else { return true };
    let is_on_its_way = service.query(move |engine, _| {
        let own = engine.records();
        !own.is_current()
            || records
                .into_iter()
                .any(|note| own.has(note) && !own.is_due(note) && !own.is_kept(note))
    });
    !service.has_left && is_on_its_way.await.unwrap_or(true)
}

/// Whether a running night's receipt must wait, since its book's record is still on its way to a quorum after a short
/// while. A node that has heard no quorum since its start cannot tell, and keeps no receipt back.
pub(crate) async fn holds_receipt_back(
    hub: &Arc<Hub>,
    name: &str,
    book: Option<String>,
) -> Result<bool, Problem> {
    let view = hub.view();
    let is_running = view.session(name).is_some() && !view.has_left();
    let Some(service) = view.service.as_ref().filter(|_| is_running) else { return Ok(false) };
    let (own, session) = (hub.clone(), name.to_owned());
    let serials = blocking(move || results::serials_of_book(&own, &session, &book)).await?;
    let is_its = |note: &Tagged| matches!(note.1, Kind::Note(it) if serials.contains(&it));
    for note in seal_notes(hub, name).await?.into_iter().filter(is_its) {
        let needs_no_wait = move |engine: &Engine| {
            let own = engine.records();
            own.is_kept(note) || !own.is_current() || !own.has(note) || own.is_due(note)
        };
        if !holds_within(service, BRIEFLY, needs_no_wait).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Waits a little for a quorum to store the positions of a result that has just come. Whoever has read
/// a report can then count on them.
pub(crate) async fn secure_positions(hub: &Arc<Hub>, name: &str) {
    const FRESH_MS: u64 = 60_000;
    let view = hub.view();
    let is_fresh =
        |it: &&ResultSummary| crate::hub::unix_ms().abs_diff(it.delivered_unix_ms) < FRESH_MS;
    if let Some(result) = view.result_or_latest(name).ok().flatten().filter(is_fresh)
        && let Ok(service) = view.service()
        && view.engine.caught_up
        && let Ok(Some(records)) = seal_positions(hub, service, result).await
    {
        let cells = records.into_iter().filter(|(_, kind, _)| matches!(kind, Kind::Cells(_)));
        for record in cells {
            drop(is_kept_within(service, record, BRIEFLY).await);
        }
    }
}

/// Whether a quorum stores a record before the wait is over.
async fn is_kept_within(
    service: &Service,
    record: Tagged,
    wait: Duration,
) -> Result<bool, Problem> {
    holds_within(service, wait, move |engine| engine.records().is_kept(record)).await
}

/// Whether something comes to hold of the engine before the wait is over.
async fn holds_within(
    service: &Service,
    wait: Duration,
    holds: impl Fn(&Engine) -> bool + Copy + Send + 'static,
) -> Result<bool, Problem> {
    let start = Instant::now();
    while !service.query(move |engine, _| holds(engine)).await? {
        if start.elapsed() >= wait {
            return Ok(false);
        }
        sleep(POLL).await;
    }
    Ok(true)
}

/// Seals all that the disk has to the present recovery keys, and waits for a quorum to store it.
pub(crate) async fn reseal(
    hub: &Arc<Hub>,
    service: &Service,
    wait: Duration,
) -> Result<(), Problem> {
    let own = hub.clone();
    service.tell(Input::Sealer(blocking(move || own.read_sealer()).await?));
    service.tell(Input::Reseal);
    service.query(|engine, _| engine.records().check_key()).await??;
    // If this request is broken off, the node goes on by itself.
    hub.recent.unsettled.mark_all();
    let end = Instant::now() + wait;
    let is_final = holds_within(service, wait, Engine::has_made_records).await?;
    orders::tend(hub).await?;
    tend(hub, &hub.view(), &mut Settled::default()).await?;
    orders::discard_forgotten(hub).await?;
    let is_done = |engine: &Engine| engine.has_made_records() && engine.records().are_all_kept();
    let cause = "a quorum has yet to store the records under the new keys, so keep the old key. This \
                 node goes on trying; repeat the request to be sure of it";
    let wait = end.saturating_duration_since(Instant::now());
    (is_final && holds_within(service, wait, is_done).await?)
        .then_some(())
        .ok_or(Problem::new(Code::Pending, cause))
}

/// Discards the records that are still sealed to other keys after a [`reseal`], and waits for a quorum to store that.
pub(crate) async fn give_up(service: &Service, wait: Duration) -> Result<(), Problem> {
    let names = service.query(|engine, _| {
        let (own, all) = (engine.records(), engine.records().sealed());
        let nights = all.iter().filter(|it| own.has_other_key(it)).map(|it| it.name.bucket);
        let nights = BTreeSet::from_iter(nights);
        // What a leaver has sealed does not show its key, which is that of its night's other records.
        let is_closed = |it: &Head| match it.name.kind {
            Kind::LastCells(_) => nights.contains(&it.name.bucket),
            _ => own.has_other_key(it),
        };
        Vec::from_iter(all.into_iter().filter(is_closed).map(|it| it.name))
    });
    for name in names.await? {
        service.tell(Input::Keep((name.bucket, name.kind, Default::default()), None));
    }
    let cause = "a quorum has yet to discard those records; repeat the request to be sure of it";
    let is_done = holds_within(service, wait, |engine| engine.records().are_all_kept()).await?;
    is_done.then_some(()).ok_or(Problem::new(Code::Pending, cause))
}
