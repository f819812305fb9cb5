//! Hands a book and its record to the engine.

use super::{BookReading, OwnBooks};
use crate::{
    api::{Code, Problem, Submission},
    hub::{Hub, blocking},
    results,
};
use std::sync::Arc;
use tidewater_base::{Disk, DiskError};
use tidewater_protocol::{Command, Engine, Offer, Reply, Sender};

/// Files a book or finds the one that it repeats, and saves its record.
pub(crate) async fn submit(
    hub: &Arc<Hub>,
    session: &str,
    offer: Offer,
    reading: BookReading,
) -> Result<Submission, Problem> {
    let (view, revision) = (hub.view(), offer.revision);
    let service = view.service()?;
    let (offer, same) = match view.is_sealed(session) {
        true => compare_with_counted(hub, session, offer).await?,
        false => (offer, None),
    };
    let (own, name) = (hub.clone(), session.to_owned());
    let copy = results::BookCopy::of(hub, session, &offer);
    let reply = match same.clone().filter(|same| view.has_left() && same.revision == revision) {
        // A leaver's engine takes no command, and a repeat changes nothing.
        Some(repeated) => {
            let save = move || {
                copy.map(|copy| copy.save(&own, &name, repeated.version)).transpose()?;
                own.transact(|disk| {
                    results::note_book(disk, &name, reading.into_record(&repeated))
                })?;
                Ok(Reply::Submitted(repeated.version))
            };
            blocking(save).await
        }
        None => {
            let command = Command::Submit { session: name.clone(), offer };
            let save = move |reply: &Reply, engine: &Engine, disk: &mut dyn Disk| {
                let Reply::Submitted(version) = *reply else { return };
                let mut saved = engine.books(disk, &name).submissions.into_iter();
                if let Some(book) = saved.find(|book| book.version == version) {
                    results::note_book(disk, &name, reading.into_record(&book.into()));
                }
                if let Some(Err(cause)) = copy.map(|copy| copy.save(&own, &name, version)) {
                    disk.fail(DiskError(cause.message));
                }
            };
            service.command_with(command, Box::new(save)).await
        }
    };
    // A bank that has left refuses a book for that, and not as late.
    let is_leavers_correction = view.has_left()
        && same.is_none()
        && OwnBooks::of(hub, session).await?.counting().is_some_and(|own| own.revision < revision);
    let version = match reply {
        Ok(Reply::Submitted(version)) => version,
        Ok(_) => unreachable!("the engine answers a submission with its version"),
        // The figures that count lack no correction.
        Err(closed) if closed.code == Code::Closed && same.is_some() => return Err(closed),
        Err(refusal) if refusal.code == Code::Closed || is_leavers_correction => {
            let (own, name) = (hub.clone(), session.to_owned());
            blocking(move || results::note_refused(&own, &name, revision)).await?;
            return Err(refusal);
        }
        // The night has opened on other terms than the bank's.
        Err(unknown) if unknown.code == Code::NotFound => {
            return Err(hub.view().unapproved(session));
        }
        Err(problem) => return Err(problem),
    };
    // After a lost disk, the book may come again once its result is here.
    if hub.view().result(session).is_some() {
        hub.recent.unsettled.mark(session);
    }
    tracing::info!(session, %revision, version, "book submitted");
    OwnBooks::of(hub, session).await?.take(version).ok_or_else(Problem::interrupted)
}

/// Gives the offer for a sealed session back, with the submission that counts if that has the same figures.
async fn compare_with_counted(
    hub: &Arc<Hub>,
    session: &str,
    mut offer: Offer,
) -> Result<(Offer, Option<Submission>), Problem> {
    // No other book can come to count, so one who has this one's key may compare as a reader does.
    if let Some(key) = offer.key.filter(|_| offer.sender == Sender::Blind)
        && let Some(counting) = OwnBooks::of(hub, session).await?.counting()
    {
        let (hub, session) = (hub.clone(), session.to_owned());
        if blocking(move || results::book_records(&hub, &session)).await?.came_with(&counting, key)
        {
            offer.sender = Sender::Reader;
        }
    }
    let (service, name) = (hub.view().service()?.clone(), session.to_owned());
    let compared =
        service.query(move |engine, disk| (engine.counted_with(disk, &name, &offer), offer));
    let (is_same, offer) = compared.await?;
    Ok((offer, if is_same { OwnBooks::of(hub, session).await?.counting() } else { None }))
}
