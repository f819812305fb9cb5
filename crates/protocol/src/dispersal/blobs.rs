//! Blobs: keeping this party's fragment of each, and fetching whole ones.

use super::{Motion, Topic};
use crate::{
    BlobId, Offence, SessionId,
    context::{
        canvass::Canvass,
        cx::{Cx, one},
        serving::Serve,
        storage::{PUBLIC, Shelf},
        view::View,
        waits::Wait,
    },
    ledger::{Blob, BlobKind, Session},
    require,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Disk, Party};
use tidewater_sharing::blob;

/// One spare holder is asked for each this many that are needed.
const SPARE_EVERY: usize = 8;

/// Whether a whole blob is here.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wholeness {
    Here,
    Sought,
    /// The blob's fragments are no encoding of anything, which every party finds alike.
    Corrupt,
}

/// The rebuilding of one blob from its fragments.
#[derive(Default)]
struct Rebuild {
    len: u64,
    is_wanted: bool,
    holders: Canvass,
    fragments: BTreeMap<Party, Bytes>,
}

pub(crate) struct Blobs {
    pub fragments: Shelf<BlobId>,
    pub wholes: Shelf<BlobId>,
    /// Only available blobs are rebuilt, so each gives up its place in the end.
    rebuilds: BTreeMap<BlobId, Rebuild>,
    corrupt: BTreeSet<BlobId>,
    /// Blobs whose fragment this party vouched for and has lost.
    lost: Vec<BlobId>,
    /// Every blob below this id was available at the last scan. Zero asks for a full one.
    unavailable_from: BlobId,
}

impl Blobs {
    pub fn open(disk: &mut dyn Disk, session: SessionId) -> Self {
        Self {
            fragments: Shelf::open(disk, PUBLIC, session, "fragment"),
            wholes: Shelf::open(disk, PUBLIC, session, "blob"),
            rebuilds: BTreeMap::new(),
            corrupt: BTreeSet::new(),
            lost: Vec::new(),
            unavailable_from: BlobId(0),
        }
    }

    pub fn has_loss(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Whether it has lost a fragment of anything but a bank's input.
    pub fn has_lost_of_attempt(&self, session: &Session) -> bool {
        let is_of_input = |id| match session.blobs.get(id).map(|blob| blob.kind) {
            Some(BlobKind::Delta(dealing, _)) => session.input_ids().any(|input| input == dealing),
            _ => false,
        };
        !self.lost.iter().all(is_of_input)
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session) {
        if cx.thorough {
            self.tidy(cx, session);
            self.unavailable_from = BlobId(0);
        }
        if cx.changed || self.unavailable_from == BlobId(0) {
            self.scan(cx, session);
        }
        self.rebuilds.retain(|_, rebuild| std::mem::take(&mut rebuild.is_wanted));
        self.lost.retain(|id| !self.fragments.has(*id) && !self.corrupt.contains(id));
        for id in
            self.lost.iter().take(cx.limits.tuning.regained_at_once).copied().collect::<Vec<_>>()
        {
            self.regain(cx, session, id);
        }
    }

    /// Seeks a lost fragment. It saves no other party's Δ, as a book may have t of those, and the disk
    /// has room only for their fragments.
    fn regain(&mut self, cx: &mut Cx, session: &Session, id: BlobId) {
        if !matches!(session.blobs[&id].kind, BlobKind::Delta(_, owner) if owner != cx.me) {
            self.obtain(cx, session, id);
        } else if let Some((.., fragment)) = self.rebuild(cx, session, vec![id]).pop() {
            self.fragments.put(cx.disk, id, fragment);
        }
    }

    fn tidy(&mut self, cx: &mut Cx, session: &Session) {
        let next_id = cx.ledger.record.next_id;
        let checkpoints = session.online.attempt.replayable_blobs();
        let live = |id| {
            id >= next_id
                || session.blobs.contains_key(&id)
                || checkpoints.contains(&id)
                || session.filers.foretells(id)
        };
        self.fragments.retain(cx.disk, live);
        self.wholes.retain(cx.disk, live);
        self.corrupt.retain(|id| live(*id));
    }

    fn scan(&mut self, cx: &mut Cx, session: &Session) {
        let from = std::mem::replace(&mut self.unavailable_from, cx.ledger.record.next_id.id());
        self.lost.retain(|id| *id < from && session.blobs.contains_key(id));
        for (id, blob) in session.blobs.range(from..) {
            if !blob.is_available(cx.committee) {
                self.unavailable_from = self.unavailable_from.min(*id);
            }
            // Until a Δ is available, its fragments come from its dealer.
            if matches!(blob.kind, BlobKind::Delta(..)) && !blob.is_available(cx.committee) {
                continue;
            }
            if self.fragments.has(*id) {
                vouch(cx, session, *id, blob);
            } else if blob.holders.contains(cx.me) {
                self.lost.push(*id);
            }
        }
    }

    /// Saves each whole blob and this party's fragment, if the bytes are that blob.
    pub fn adopt(&mut self, cx: &mut Cx, session: &Session, offers: Vec<(BlobId, Bytes)>) {
        let committee = cx.committee;
        let me = cx.me;
        let encoded = offers
            .into_par_iter()
            .map(|(id, bytes)| (id, blob::encode_for(committee, &bytes, me), bytes));
        for (id, (root, fragment), bytes) in encoded.collect::<Vec<_>>() {
            if root == session.blobs[&id].root {
                self.keep(cx, session, id, bytes, fragment);
            }
        }
    }

    fn keep(&mut self, cx: &mut Cx, session: &Session, id: BlobId, bytes: Bytes, fragment: Bytes) {
        self.wholes.put(cx.disk, id, bytes);
        self.fragments.put(cx.disk, id, fragment);
        self.rebuilds.remove(&id);
        vouch(cx, session, id, &session.blobs[&id]);
    }

    /// Seeks a whole blob from its fragments.
    pub fn obtain(&mut self, cx: &mut Cx, session: &Session, id: BlobId) -> Wholeness {
        self.obtain_each(cx, session, [id]);
        match (self.wholes.has(id), self.corrupt.contains(&id)) {
            (true, _) => Wholeness::Here,
            (false, true) => Wholeness::Corrupt,
            (false, false) => Wholeness::Sought,
        }
    }

    /// Seeks several, and decodes side by side those whose fragments have come.
    pub fn obtain_each(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        ids: impl IntoIterator<Item = BlobId>,
    ) {
        let lacking = Vec::from_iter(ids.into_iter().filter(|id| !self.wholes.has(*id)));
        for (id, bytes, fragment) in self.rebuild(cx, session, lacking) {
            self.keep(cx, session, id, bytes, fragment);
        }
    }

    /// The same, but it saves nothing, and gives the bytes once. A corrupt blob has none.
    pub fn take(&mut self, cx: &mut Cx, session: &Session, id: BlobId) -> Option<Bytes> {
        let saved = self.wholes.get(cx.disk, id);
        let bytes = saved.or_else(|| Some(self.rebuild(cx, session, vec![id]).pop()?.1));
        bytes.or_else(|| self.corrupt.contains(&id).then(Bytes::new))
    }

    /// Seeks these blobs, and returns those that it could rebuild now, each with this party's fragment.
    fn rebuild(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        ids: Vec<BlobId>,
    ) -> Vec<(BlobId, Bytes, Bytes)> {
        let (committee, me) = (cx.committee, cx.me);
        let gathered = ids.into_iter().filter_map(|id| Some((id, self.gather(cx, session, id)?)));
        let decode = |(id, fragments)| {
            let rebuilt = blob::rebuild(committee, &session.blobs[&id].root, &fragments);
            rebuilt.map(|(bytes, encoded)| (id, bytes, encoded.fragment(me))).ok_or(id)
        };
        let decoded: Vec<_> = Vec::from_iter(gathered).into_par_iter().map(decode).collect();
        self.corrupt.extend(decoded.iter().filter_map(|it| it.as_ref().err()));
        decoded.into_iter().flatten().collect()
    }

    /// Seeks fragments of a blob, and hands them over once there are enough.
    fn gather(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        id: BlobId,
    ) -> Option<BTreeMap<Party, Bytes>> {
        require(!self.corrupt.contains(&id))?;
        let blob = &session.blobs[&id];
        require(blob.is_available(cx.committee))?;
        let under_way: u64 = self.rebuilds.values().map(|rebuild| rebuild.len).sum();
        if !self.rebuilds.contains_key(&id) && under_way >= cx.limits.tuning.rebuilt_bytes {
            // One that nobody wants any more gives up its place on the next turn.
            if self.rebuilds.values().any(|rebuild| !rebuild.is_wanted) {
                cx.wake_at(cx.now() + cx.wait(Wait::Room));
            }
            return None;
        }
        let Rebuild { len, is_wanted, holders, fragments: found } =
            self.rebuilds.entry(id).or_default();
        *len = blob.root.len;
        *is_wanted = true;
        let t = cx.committee.t();
        // Any t+1 fragments give the blob.
        let asked = holders.peers(cx, blob.holders, t + 1 + t.div_ceil(SPARE_EVERY));
        let max_len = blob::fragment_len(cx.committee, blob.root.len);
        for (holder, fragment) in
            cx.gather_in(session, Topic::Fragment(id), asked | one(cx.me), max_len)
        {
            holders.heard(holder);
            if blob::verify(cx.committee, &blob.root, holder, &fragment) {
                found.insert(holder, fragment);
            } else {
                cx.accuse(
                    holder,
                    Offence::WrongData,
                    format_args!("it served a fragment that is not under {}", blob.root.digest),
                );
            }
        }
        require(found.len() > t)?;
        cx.again();
        Some(self.rebuilds.remove(&id)?.fragments)
    }

    pub fn serve_fragment(&self, view: &mut View, session: &Session, id: BlobId) -> Serve {
        match self.fragments.get(view.disk, id) {
            Some(fragment) => Serve::Now(fragment),
            None if session.blobs.contains_key(&id)
                || session.filers.foretells(id)
                || session.online.attempt.replayable_blobs().contains(&id) =>
            {
                Serve::Later
            }
            None => view.absent(id),
        }
    }
}

fn vouch(cx: &mut Cx, session: &Session, id: BlobId, blob: &Blob) {
    if !blob.is_available(cx.committee) && !blob.holders.contains(cx.me) {
        cx.motion(session, Motion::Hold(id));
    }
}
