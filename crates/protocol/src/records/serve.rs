//! What a party tells its peers of the records that it holds, and of its own new ones.

use super::{
    piece::{Bucket, FRAMING, Spot},
    store::Store,
    wire::{Batch, Lane, Listing, NEWS_BYTES, News, Request, Summary, batch_bytes},
};
use crate::{Limits, context::serving::Serve};
use serde::Serialize;
use std::collections::BTreeMap;
use tidewater_base::{Disk, Party, PartySet, codec};

/// Finding a piece on the disk costs about as much as reading this many bytes.
const READ_BYTES: usize = 16 << 10;

/// This bank's pieces of this run, in the order in which peers take them.
pub(super) struct Lanes {
    /// The first position of both. It is random, so that one from an earlier run is in neither.
    start: u64,
    books: Vec<Spot>,
    /// A gap tells peers to compare all records.
    rest: Vec<Option<Spot>>,
    /// How many of those each peer has stored, with all that this party held before.
    stored: BTreeMap<Party, usize>,
    /// The peers that have left some copies out of that.
    pub cramped: PartySet,
}

fn now(answer: &impl Serialize) -> Serve {
    Serve::Now(codec::encode(answer).into())
}

/// Answers from a store alone, whose bank's [`Lane::Rest`] ends at `position`. `paid` is the view's.
pub(crate) fn answer_from(
    store: &Store,
    disk: &mut dyn Disk,
    limits: &Limits,
    (request, paid): (Request, bool),
    position: u64,
) -> Serve {
    match request {
        Request::Summary(from) => {
            let mut all = store.buckets(from);
            let page = all.by_ref().take(limits.list_len);
            let buckets = page.filter_map(|it| Some((it, store.digest(it)?))).collect();
            now(&Summary { buckets, next: all.next(), position })
        }
        Request::Listing(from, last) => {
            let mut all = store.spots(from).take_while(|(spot, _)| spot.bucket <= last);
            let page = Vec::from_iter(all.by_ref().take(limits.list_len));
            let buckets = page.chunk_by(|a, b| a.0.bucket == b.0.bucket).map(|own| {
                (own[0].0.bucket, own.iter().map(|(at, held)| ((at.id, at.index), *held)).collect())
            });
            now(&Listing { buckets: buckets.collect(), next: all.next().map(|(next, _)| next) })
        }
        Request::Pieces(first, last) => {
            let (mut spots, mut bytes, mut next) = (Vec::new(), 0, None);
            for (spot, (_, len)) in store.spots(first).take_while(|(spot, _)| *spot <= last) {
                let more = bytes + len as usize + FRAMING;
                if !spots.is_empty()
                    && (more > batch_bytes(limits) || spots.len() >= limits.list_len)
                {
                    next = Some(spot);
                    break;
                }
                bytes = more;
                spots.push(spot);
            }
            // Endless spans have the same pieces, so a liar's requests need never be repeats.
            if !paid {
                return Serve::Dear(bytes + spots.len() * READ_BYTES);
            }
            let pieces = spots.into_iter().filter_map(|spot| store.read(disk, spot)).collect();
            now(&Batch { pieces, next })
        }
        Request::News(..) => Serve::Never,
    }
}

impl Lanes {
    pub fn new(start: u64) -> Self {
        let (books, rest, stored, cramped) = Default::default();
        Self { start, books, rest, stored, cramped }
    }

    pub fn position(&self) -> u64 {
        self.start + self.rest.len() as u64
    }

    pub fn push(&mut self, lane: Lane, spot: Spot) {
        match lane {
            Lane::Books => self.books.push(spot),
            Lane::Rest | Lane::Cramped => self.rest.push(Some(spot)),
        }
    }

    /// Has every peer compare all its records with this party's.
    pub fn invite_all(&mut self) {
        self.rest.push(None);
    }

    /// The peer may have lost its disk.
    pub fn link_reset(&mut self, peer: Party) {
        self.stored.remove(&peer);
    }

    /// How many peers have stored the record at this spot, which no ack waited for.
    pub fn holders(&self, spot: Spot) -> usize {
        let last = self.rest.iter().rposition(|it| it.is_none_or(|it| it.id == spot.id));
        self.stored.values().filter(|count| last.is_none_or(|last| **count > last)).count()
    }

    /// How many peers have stored all such records before this position.
    pub fn holders_up_to(&self, position: u64) -> usize {
        self.stored.values().filter(|count| self.start + **count as u64 >= position).count()
    }

    /// How many peers have stored all of them, and every copy.
    pub fn holders_of_copies(&self) -> usize {
        let with_room = self.stored.iter().filter(|(peer, _)| !self.cramped.contains(**peer));
        with_room.filter(|(_, count)| **count == self.rest.len()).count()
    }

    pub fn serve(
        &mut self,
        store: &Store,
        disk: &mut dyn Disk,
        (asker, lane, position): (Party, Lane, u64),
        is_open: impl Fn(Bucket) -> bool,
    ) -> Serve {
        let len = if lane == Lane::Books { self.books.len() } else { self.rest.len() };
        let known = position.checked_sub(self.start).filter(|from| *from <= len as u64);
        let Some(mut at) = known.map(|from| from as usize) else {
            // It gets the books of nights that have ended by comparing.
            let open = self.books.iter().position(|spot| is_open(spot.bucket));
            let next = self.start + open.unwrap_or(self.books.len()) as u64;
            return now(&News { pieces: Vec::new(), next, has_others: true });
        };
        if lane != Lane::Books {
            self.stored.insert(asker, at);
            self.cramped.remove(asker);
        }
        if lane == Lane::Cramped {
            self.cramped.insert(asker);
        }
        if at == len {
            return if lane == Lane::Books { Serve::Later } else { Serve::Noted };
        }
        let (mut pieces, mut bytes, mut has_others) = (Vec::new(), 0, false);
        while at < len && bytes < NEWS_BYTES && !has_others {
            let spot = if lane == Lane::Books { Some(self.books[at]) } else { self.rest[at] };
            has_others = spot.is_none();
            if let Some(piece) = spot.and_then(|spot| store.read(disk, spot)) {
                bytes += piece.body.len() + FRAMING;
                pieces.push(piece);
            }
            at += 1;
        }
        now(&News { pieces, next: self.start + at as u64, has_others })
    }
}
