//! Putting opened records back after a lost disk, and the order in which that is done.

use super::orders;
use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView, blocking},
    results::{self, positions, sealed_books},
    service::Service,
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_protocol::{
    Input,
    archive::{CERTIFICATES, EXPIRED, Place, is_absent},
    decisions::{OwnDecisions, Subject},
    orders::date_in,
    records::{Bucket, Content, Head, Kind},
};

/// The last results of each order's series that a job may still be waiting for, or that its report rests on.
const RECENT_NIGHTS: usize = 32;

/// Sorts the records as they are to be put back.
///
/// The bank approves no night without its order, so that waits for no old night. But a job goes on as soon as its
/// order is back, and must then find all of its report. A book is compared as soon as its proof is back, and must
/// be read with the layout in the notes.
pub(crate) fn sort_for_restoring<T>(view: &NodeView, own: &OwnDecisions, heads: &mut [(Head, T)]) {
    let sealed = view.in_seal_order();
    let mut old = BTreeSet::from_iter(sealed.iter().map(|it| Bucket::of(it.roster, &it.name)));
    for (subject, _) in own.all() {
        if let Subject::Order(prefix) = subject {
            let nights = sealed.iter().rev().filter(|it| date_in(&it.name, prefix).is_some());
            for night in nights.take(RECENT_NIGHTS) {
                old.remove(&Bucket::of(night.roster, &night.name));
            }
        }
    }
    heads.sort_by_key(|(head, _)| {
        let is_old = old.contains(&head.name.bucket);
        match head.name.kind {
            // Each rests on the one before, and an order must find the nights that have run.
            Kind::Result(_) => (false, 1),
            Kind::Note(_) => (is_old, 0),
            Kind::Order(_) => (false, 2),
            _ => (is_old, 1),
        }
    });
}

/// What one commit puts back.
#[derive(PartialEq)]
enum Group {
    Positions,
    Notes,
    Engine,
}

fn group(content: &Content) -> Option<Group> {
    match content {
        Content::Groups { .. } | Content::BreachedGroups { .. } | Content::Cells { .. } => {
            Some(Group::Positions)
        }
        Content::Note(_) => Some(Group::Notes),
        Content::Opening(_) | Content::Rows(..) | Content::Terms(_) => Some(Group::Engine),
        Content::Book(..)
        | Content::LinkKey(..)
        | Content::Order(_)
        | Content::BareOrder(..)
        | Content::Result(_) => None,
    }
}

/// Puts back what opened records hold, in their order and up to the first that it refuses. All is durable if
/// this succeeds.
pub(crate) async fn restore(
    hub: &Arc<Hub>,
    service: &Service,
    contents: Vec<Content>,
) -> Result<(), Problem> {
    let mut contents = contents.into_iter().peekable();
    while let Some(first) = contents.next() {
        let own = group(&first);
        let rest = std::iter::from_fn(|| contents.next_if(|it| own.is_some() && group(it) == own));
        let alike = Vec::from_iter([first].into_iter().chain(rest));
        restore_alike(hub, service, alike).await?;
        hub.recent.unsettled.mark_all();
    }
    Ok(())
}

/// Puts back one record, or several of one [`Group`].
async fn restore_alike(
    hub: &Arc<Hub>,
    service: &Service,
    contents: Vec<Content>,
) -> Result<(), Problem> {
    let own = hub.clone();
    match contents[0].clone() {
        Content::Groups { .. }
        | Content::BreachedGroups { .. }
        | Content::Cells { .. }
        | Content::Book(..)
            if !hub.config.keep_positions =>
        {
            Err(Problem::new(Code::Closed, "this node keeps no positions"))
        }
        Content::Book(key, figures) => {
            blocking(move || sealed_books::put_back(&own, key, &figures)).await
        }
        Content::Groups { .. } | Content::BreachedGroups { .. } | Content::Cells { .. } => {
            let save = move |disk: &mut dyn tidewater_base::Disk| {
                contents.iter().for_each(|content| positions::recover(disk, content))
            };
            blocking(move || own.transact(save)).await
        }
        Content::Note(_) => {
            let note = |it| if let Content::Note(encoded) = it { Some(encoded) } else { None };
            let notes = Vec::from_iter(contents.into_iter().filter_map(note));
            blocking(move || results::recover_notes(&own, &notes)).await
        }
        Content::LinkKey(roster, me, key) => {
            hub.with_archive(move |hub| hub.archive.set_link_key(roster, me, key)).await?;
            hub.update(|view| view.regained_link_keys += 1);
            Ok(())
        }
        Content::Order(encoded) => orders::restore(hub, encoded, None).await,
        Content::BareOrder(deposit, encoded) => orders::restore(hub, encoded, Some(deposit)).await,
        Content::Result(result) => {
            let place = result.place();
            service.tell(Input::Recovered(Content::Result(result).into()));
            check_result(service, place).await
        }
        Content::Opening(_) | Content::Rows(..) | Content::Terms(_) => {
            contents.into_iter().for_each(|it| service.tell(Input::Recovered(it.into())));
            service.query(|_, _| ()).await
        }
    }
}

/// Succeeds if the result at a record's place is on this disk.
async fn check_result(service: &Service, place: Option<Place>) -> Result<(), Problem> {
    let spent = || Problem::new(Code::Closed, "only the certificate of that result is kept");
    let place = place.ok_or_else(spent)?;
    let checked = service.query(move |_, disk| {
        if EXPIRED.contains(disk, &place) {
            return Err(spent());
        }
        let is_here = CERTIFICATES.contains(disk, &place) && !is_absent(disk, place);
        let cause = "that result rests on an earlier one's record, which has not been put back";
        is_here.then_some(()).ok_or(Problem::new(Code::Conflict, cause))
    });
    checked.await?
}
