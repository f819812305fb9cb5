//! Fetching records: each peer's new ones as it makes them, and all that it has and this party lacks.
//!
//! Peers are followed apart from each other, so a liar holds up only what is asked of itself.

use super::{
    comparison::{Claims, Comparison},
    piece::{FRAMING, Head, Kind, Name, Piece},
    signers::Signers,
    store::Store,
    wire::{Batch, Lane, NEWS_BYTES, News, Request, batch_bytes},
};
use crate::{
    Limits,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Digest, Party, PartySet, codec};

/// Room for one entry of a summary or a listing.
const ENTRY_BYTES: usize = 160;
/// What all peers together may make this party read and write a second, in each of three queues.
const BYTES_PER_S: f64 = (64 << 20) as f64;
/// What a peer that has been quiet may send at once.
const BURST_BYTES: usize = 16 << 20;
/// What an answer or a piece costs beyond its length, for the check and the commit.
const LEAST_CHARGE: usize = 16 << 10;

pub(super) struct Following {
    peers: Vec<Peer>,
    /// The peers whose records have all been compared since the start.
    compared: PartySet,
    /// What was asked on the last turn, and of whom.
    asked: BTreeMap<Request, PartySet>,
    claims: Claims,
    /// The peers of the last turn, if nothing but an answer can change what is wanted of any.
    settled: Option<PartySet>,
}

#[derive(Default)]
struct Peer {
    /// The position in its lane of books.
    books: u64,
    phase: FollowPhase,
    /// For its two lanes and for comparisons, when what it has sent is paid for.
    paid_at: [Duration; 3],
    /// When a piece was last left to it.
    claimed_at: Option<Duration>,
    /// By bank, the shortest of the pieces from it that found no room.
    refused: BTreeMap<Digest, Head>,
    /// Runs once a record of its own has passed its share of the disk. To ask for its later ones would tell it that
    /// this party has stored that one. So those come only by comparing, and its discards with them.
    withheld: Option<Timer>,
}

enum FollowPhase {
    Comparing(Box<Comparison>),
    /// All that it held has come. This is the position in its other lane.
    Following(u64),
    /// The peer gave an answer that no honest party gives.
    Shunned,
}

impl Default for FollowPhase {
    fn default() -> Self {
        Self::Comparing(Box::default())
    }
}

fn queue(request: Request) -> usize {
    if let Request::News(lane, _) = request { (lane != Lane::Books).into() } else { 2 }
}

pub(crate) fn max_len(limits: &Limits, request: Request) -> usize {
    match request {
        Request::News(..) => NEWS_BYTES + limits.tuning.piece_bytes + FRAMING,
        Request::Summary(_) | Request::Listing(..) => (limits.list_len + 1) * ENTRY_BYTES,
        Request::Pieces(..) => batch_bytes(limits) + ENTRY_BYTES,
    }
}

impl Following {
    pub fn new(n: usize) -> Self {
        let (compared, asked, claims, settled) = Default::default();
        Self { peers: (0..n).map(|_| Peer::default()).collect(), compared, asked, claims, settled }
    }

    pub fn compared(&self) -> PartySet {
        self.compared
    }

    /// The peers of which it now lacks nothing but their news.
    pub fn followed(&self) -> PartySet {
        let is_followed =
            |peer: &Party| matches!(self.peers[*peer].phase, FollowPhase::Following(_));
        (0..self.peers.len()).filter(is_followed).collect()
    }

    /// Whether a peer is being compared with.
    pub fn is_comparing(&self, peer: Party) -> bool {
        matches!(self.peers[peer].phase, FollowPhase::Comparing(_))
    }

    /// Compares with a peer afresh. While its link was down, it may have got records whose banks are gone.
    pub fn compare_again(&mut self, peer: Party) {
        self.peers[peer].phase = FollowPhase::default();
        self.peers[peer].refused.clear();
        self.peers[peer].withheld = None;
        self.settled = None;
        let stale = self.asked.iter_mut().filter(|(request, _)| queue(**request) > 0);
        stale.for_each(|(_, peers)| peers.remove(peer));
    }

    /// Compares again with the peers whose pieces would now fit. Replaced records, which a liar or a peer that was away
    /// still has, can fill a cap until their blanks or a floor come.
    fn retry_refused(&mut self, cx: &mut Cx, store: &Store) {
        for peer in self.followed().iter() {
            let own = &mut self.peers[peer];
            let is_due = |timer| cx.after(timer, cx.wait(Wait::Discarded));
            if own.has_more_for(store) || own.withheld.as_mut().is_some_and(is_due) {
                self.compare_again(peer);
            }
        }
    }

    /// Takes the answers in, and asks for more. Returns the heads of the pieces that it has stored.
    pub fn advance(&mut self, cx: &mut Cx, store: &mut Store, signers: &Signers) -> Vec<Head> {
        let mut stored = Vec::new();
        self.retry_refused(cx, store);
        if self.settled.replace(cx.others()) == Some(cx.others())
            && cx.io.asking.keep_standing(cx.io.reachable)
        {
            return stored;
        }
        let per_byte = cx.committee.n as f64 / BYTES_PER_S;
        let mut owing = std::mem::take(&mut self.asked);
        for (&request, peers) in &mut owing {
            let answers = cx.io.asking.take(&request.into());
            let asked = *peers;
            for (party, bytes) in answers.into_iter().filter(|(party, _)| asked.contains(*party)) {
                peers.remove(party);
                let peer = &mut self.peers[party];
                let pieces = peer.hear(cx, party, request, &bytes);
                let charge = bytes.len() + LEAST_CHARGE * (1 + pieces.as_ref().map_or(0, Vec::len));
                let paid_at = &mut peer.paid_at[queue(request)];
                *paid_at =
                    cx.now().max(*paid_at) + Duration::from_secs_f64(charge as f64 * per_byte);
                let Some(pieces) = pieces else {
                    tracing::warn!(party, "a peer's answer about records makes no sense");
                    peer.phase = FollowPhase::Shunned;
                    continue;
                };
                for piece in pieces {
                    if store.is_news(&piece.head)
                        && piece.body.len() <= cx.limits.tuning.piece_bytes
                        && signers.vouch_for(&piece)
                    {
                        let piece_bytes = cx.limits.tuning.piece_bytes;
                        for (head, is_stored) in store.receive(cx.disk, &piece, piece_bytes) {
                            if is_stored {
                                stored.push(head);
                            } else if store.is_news(&head) {
                                peer.note_refusal(cx, party, store, head);
                            }
                        }
                    }
                }
            }
        }
        self.claims.retain(|_, until| *until > cx.now());
        let burst = Duration::from_secs_f64(BURST_BYTES as f64 * per_byte);
        // Peers take turns, or a liar could claim a piece that it never sends again and again.
        let mut parties = Vec::from_iter(cx.others().iter());
        parties.sort_by_key(|party| self.peers[*party].claimed_at);
        for party in parties {
            let peer = &mut self.peers[party];
            let has_link = cx.io.reachable.contains(party);
            let claimed = self.claims.len();
            let requests =
                if has_link { peer.requests(cx, party, store, &mut self.claims) } else { vec![] };
            if self.claims.len() > claimed {
                peer.claimed_at = Some(cx.now());
            }
            for request in requests {
                let due = peer.paid_at[queue(request)].saturating_sub(burst);
                let is_owed = owing.get(&request).is_some_and(|peers| peers.contains(party));
                if due > cx.now() && !is_owed {
                    cx.wake_at(due);
                    self.settled = None;
                } else {
                    self.asked.entry(request).or_default().insert(party);
                }
            }
            match peer.phase {
                FollowPhase::Following(_) if peer.has_more_for(store) => cx.again(),
                FollowPhase::Following(_) => _ = self.compared.insert(party),
                FollowPhase::Comparing(_) if has_link => self.settled = None,
                FollowPhase::Comparing(_) | FollowPhase::Shunned => {}
            }
        }
        self.retry_refused(cx, store);
        for (request, peers) in &self.asked {
            cx.io.asking.want((*request).into(), *peers, max_len(cx.limits, *request));
        }
        stored
    }
}

impl Peer {
    fn note_refusal(&mut self, cx: &Cx, party: Party, store: &Store, head: Head) {
        let known = self.refused.entry(head.name.bank).or_insert(head);
        *known = std::cmp::min_by_key(*known, head, |head| head.len);
        // A bank knows its caps, and is told of copies that find no room.
        let bank = &cx.identity.roster.cards()[party].name;
        let is_untold = store.is_within_caps(&head) && !matches!(head.name.kind, Kind::Copy(_));
        if is_untold && head.name.bank == Name::of_bank(bank) && self.withheld.is_none() {
            tracing::error!(bank, "a bank's records have filled their share of this node's disk");
            self.withheld = Some(Timer::default());
        }
    }

    fn has_more_for(&self, store: &Store) -> bool {
        self.refused.values().any(|head| !store.is_news(head) || store.fits(head))
    }

    /// Follows an answer, and gives its unchecked pieces. Gives nothing if it makes no sense.
    fn hear(
        &mut self,
        cx: &Cx,
        party: Party,
        request: Request,
        bytes: &[u8],
    ) -> Option<Vec<Piece>> {
        match (request, &mut self.phase) {
            (Request::News(Lane::Books, _), _) => {
                let News { pieces, next, .. } = codec::decode(bytes)?;
                self.books = next;
                return Some(pieces);
            }
            (Request::News(..), FollowPhase::Following(_)) => {
                let News { pieces, next, has_others } = codec::decode(bytes)?;
                self.phase =
                    if has_others { FollowPhase::default() } else { FollowPhase::Following(next) };
                return Some(pieces);
            }
            (Request::Summary(_), FollowPhase::Comparing(it)) => {
                it.hear_summary(cx, party, codec::decode(bytes)?);
            }
            (Request::Listing(from, last), FollowPhase::Comparing(it)) => {
                it.hear_listing((from, last), codec::decode(bytes)?);
            }
            (Request::Pieces(first, last), FollowPhase::Comparing(it)) => {
                let Batch { mut pieces, next } = codec::decode(bytes)?;
                let mut asked = it.hear_batch((first, last), next);
                pieces.retain(|piece| asked.remove(&piece.head.spot()));
                return Some(pieces);
            }
            _ => {}
        }
        Some(Vec::new())
    }

    /// All that is wanted of it now.
    fn requests(
        &mut self,
        cx: &mut Cx,
        party: Party,
        store: &Store,
        claims: &mut Claims,
    ) -> Vec<Request> {
        let mut requests = Vec::new();
        if let FollowPhase::Comparing(comparison) = &mut self.phase {
            requests = comparison.requests(cx, store, claims);
            if let Some(position) = comparison.end() {
                self.phase = FollowPhase::Following(position);
            }
        }
        match self.phase {
            FollowPhase::Comparing(_) => {}
            FollowPhase::Following(_) if self.withheld.is_some() => {}
            FollowPhase::Following(position) => {
                let bank = Name::of_bank(&cx.identity.roster.cards()[party].name);
                let is_cramped = self.refused.contains_key(&bank);
                let lane = if is_cramped { Lane::Cramped } else { Lane::Rest };
                requests.push(Request::News(lane, position));
            }
            FollowPhase::Shunned => return Vec::new(),
        }
        requests.push(Request::News(Lane::Books, self.books));
        requests
    }
}
