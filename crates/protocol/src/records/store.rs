//! Every bank's records on this party's disk.

use super::{
    arriving::Arriving,
    piece::{Bucket, Head, Kind, Name, Piece, Spot, Version},
    room::{MAX_CAPS, RecordsRoom},
    usage::{MAX_COPIES, Usage},
};
use crate::{
    Resources, Tuning,
    archive::{EXPIRED, Place},
};
use bytes::Bytes;
use std::{
    cell::{OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Disk, Mendable, Table};

/// By bank, record and index. A start reads these, and no bodies.
const HEADS: Table<(Digest, (Digest, u64)), Head, Mendable> =
    Table::public("archive/record-head", 1);
/// By record and index.
const PIECES: Table<(Digest, u64), Piece, Mendable> = Table::public("archive/record-piece", 1);

/// How many readers one bank's word lets ask for copies. A night can have as many.
const MAX_READERS: usize = 256;

/// No holder has more of one bank's copies.
const MAX_UNHELD: usize = (MAX_COPIES * MAX_CAPS) as usize;

/// A piece's version, and the length of its body.
pub type Held = (Version, u32);

/// By record, the roster of its result if it is a copy. That never changes.
pub(crate) type CopyIndex = BTreeMap<Digest, Option<Digest>>;

#[derive(Default)]
struct MemberPieces {
    pieces: BTreeMap<(Digest, u32), Held>,
    digest: OnceCell<Digest>,
}

pub(crate) struct Store {
    /// The bank whose records are this party's own.
    bank: Digest,
    cap: u64,
    pub room: RecordsRoom,
    shelves: BTreeMap<Bucket, MemberPieces>,
    /// What counts towards each bank's cap.
    used: BTreeMap<Digest, Usage>,
    /// By bank, each piece's serial, record and index.
    serials: BTreeMap<Digest, BTreeSet<(u64, Digest, u32)>>,
    /// Each own record's head with the greatest version.
    own: BTreeMap<(Bucket, Kind), Head>,
    /// The keys of the own records, by the ids of their names.
    own_ids: BTreeMap<Digest, (Bucket, Kind)>,
    /// A head of each of this bank's copies that a peer has offered, and that found no room.
    unheld: BTreeMap<(Bucket, Kind), Head>,
    /// A head of each copy, of any bank.
    copies: BTreeMap<Name, Head>,
    /// The ids of those that have only their heads here.
    hollow: BTreeSet<Digest>,
    /// By bank, how many readers it has named.
    readers: BTreeMap<Digest, usize>,
    /// The marks of the readers that banks have named.
    pub reader_marks: Arc<BTreeSet<Digest>>,
    /// This bank's highest serial when a piece was last dropped as damaged.
    highest_damaged: u64,
    /// The pieces that a read has found damaged, until they are dropped.
    damaged: RefCell<BTreeSet<Spot>>,
    pub(super) arriving: Arriving,
}

/// A record's bytes straight from the disk, if all of that version are there.
pub fn read_whole(disk: &mut dyn Disk, head: &Head) -> Option<Bytes> {
    join(head, |index| PIECES.salvage(disk, &(head.name.id(), index.into())))
}

fn join(head: &Head, mut piece: impl FnMut(u32) -> Option<Piece>) -> Option<Bytes> {
    let body =
        |index| Some(piece(index).filter(|it| it.head.version.digest == head.version.digest)?.body);
    Some((0..head.count).map(body).collect::<Option<Vec<_>>>()?.concat().into())
}

fn save(disk: &mut dyn Disk, piece: &Piece) {
    let key = (piece.head.name.id(), piece.head.index.into());
    HEADS.put(disk, &(piece.head.name.bank, key), &piece.head);
    PIECES.put(disk, &key, piece);
}

impl Store {
    /// All records, as `bank` holds them.
    pub fn load(disk: &mut dyn Disk, bank: Digest, tuning: &Tuning) -> Self {
        Arriving::clear(disk);
        let keys = HEADS.keys(disk);
        Self::of(disk, bank, tuning, keys)
    }

    /// Only the records of `bank`, and all banks' copies of the results of the rosters that it was in.
    pub fn load_for_leaver(
        disk: &mut dyn Disk,
        bank: Digest,
        tuning: &Tuning,
        index: &mut CopyIndex,
        was_in: impl Fn(Digest) -> bool,
    ) -> Self {
        let mut keys = HEADS.keys(disk);
        keys.retain(|key @ (maker, (id, _))| {
            if !index.contains_key(id)
                && let Some(Head { name, .. }) = HEADS.salvage(disk, key)
            {
                index.insert(*id, matches!(name.kind, Kind::Copy(_)).then_some(name.bucket.roster));
            }
            *maker == bank || index.get(id).copied().flatten().is_some_and(&was_in)
        });
        Self::of(disk, bank, tuning, keys)
    }

    fn of(
        disk: &mut dyn Disk,
        bank: Digest,
        tuning: &Tuning,
        keys: Vec<(Digest, (Digest, u64))>,
    ) -> Self {
        let (shelves, used, serials, own, copies, hollow, readers, reader_marks, damaged) =
            Default::default();
        let mut store = Self {
            bank,
            cap: tuning.record_bytes,
            room: RecordsRoom::new(tuning.record_bytes),
            shelves,
            used,
            serials,
            own,
            own_ids: BTreeMap::new(),
            unheld: BTreeMap::new(),
            copies,
            hollow,
            readers,
            reader_marks,
            highest_damaged: 0,
            damaged,
            arriving: Arriving::default(),
        };
        for key in keys {
            match HEADS.salvage(disk, &key) {
                Some(head) if store.is_news(&head) => store.note(disk, &head),
                // Removals are committed last, so a crash can leave pieces of a replaced version.
                _ => erase(disk, key.0, key.1),
            }
        }
        for name in Vec::from_iter(store.copies.keys().copied()) {
            store.follow_discard(disk, name);
        }
        store
    }

    /// Erases another bank's copy of a result that this one has discarded, since the node's key opens it.
    /// Its heads stay, so that it is not fetched again.
    pub fn follow_discard(&mut self, disk: &mut dyn Disk, name: Name) {
        if let Kind::Copy(sequence) = name.kind
            && name.bank != self.bank
            && EXPIRED.contains(disk, &Place { roster: name.bucket.roster, sequence })
        {
            for (index, _) in self.record(name.spot(0)) {
                PIECES.remove(disk, &(name.id(), index.into()));
            }
            self.hollow.insert(name.id());
        }
    }

    pub fn name(&self, bucket: Bucket, kind: Kind) -> Name {
        Name { bucket, bank: self.bank, kind }
    }

    /// The pieces that it has of a spot's record, by index.
    pub(super) fn record(&self, spot: Spot) -> impl Iterator<Item = (u32, Held)> {
        let shelf = self.shelves.get(&spot.bucket).into_iter();
        let pieces = shelf.flat_map(move |it| it.pieces.range((spot.id, 0)..=(spot.id, u32::MAX)));
        pieces.map(|((_, index), held)| (*index, *held))
    }

    pub fn held(&self, spot: Spot) -> Option<Held> {
        self.shelves.get(&spot.bucket)?.pieces.get(&(spot.id, spot.index)).copied()
    }

    /// Whether a piece of this version would be news, but for its bank's floor.
    ///
    /// Versions with one digest have the same bytes, so their pieces replace each other one by one. A record
    /// thus stays whole if its bank loses its disk while it signs that again.
    pub fn lacks(&self, spot: Spot, version: Version) -> bool {
        !self.arriving.has(spot, version)
            && self.record(spot).map(|(_, (known, _))| known).max().is_none_or(|known| {
                known < version
                    || known.digest == version.digest
                        && self.held(spot).is_none_or(|(held, _)| held < version)
            })
    }

    pub fn is_news(&self, head: &Head) -> bool {
        self.lacks(head.spot(), head.version)
            && head.version.serial >= self.floor(head.name.bank, head.name.kind.floor())
    }

    fn floor(&self, bank: Digest, kind: Kind) -> u64 {
        let held = self.held(Name { bucket: Bucket::ORDERS, bank, kind }.spot(0));
        held.map_or(0, |(version, _)| version.serial)
    }

    pub fn own_floor(&self, kind: Kind) -> u64 {
        self.own(Bucket::ORDERS, kind).map_or(0, |head| head.version.serial)
    }

    pub fn highest_own_serial(&self) -> u64 {
        let held = self.serials.get(&self.bank).and_then(BTreeSet::last);
        held.map_or(0, |(serial, ..)| *serial).max(self.highest_damaged)
    }

    /// Drops each bank's pieces whose serials are above the last that its keys may sign.
    pub fn drop_above(&mut self, disk: &mut dyn Disk, last: impl Fn(Digest) -> u64) {
        for bank in Vec::from_iter(self.serials.keys().copied()) {
            let above = self.serials[&bank].iter().rev().take_while(|it| it.0 > last(bank));
            self.drop_all(disk, bank, above.copied().collect(), |_| true);
        }
    }

    fn drop_all(
        &mut self,
        disk: &mut dyn Disk,
        bank: Digest,
        pieces: Vec<(u64, Digest, u32)>,
        is_meant: impl Fn(Kind) -> bool,
    ) {
        for (_, id, index) in pieces {
            let head = HEADS.salvage(disk, &(bank, (id, index.into())));
            let Some(Head { name, .. }) = head.filter(|it| is_meant(it.name.kind)) else {
                continue;
            };
            self.remove(disk, &name, index);
            if self.record(name.spot(0)).next().is_none() {
                self.copies.remove(&name);
                self.hollow.remove(&id);
                if bank == self.bank {
                    self.own.remove(&(name.bucket, name.kind));
                    self.own_ids.remove(&id);
                }
            }
        }
    }

    /// What a bank's records take of its caps.
    pub fn usage(&self, bank: Digest) -> Usage {
        let usage = self.used.get(&bank).copied().unwrap_or(Usage::under(self.cap));
        usage.with_copies_cap(self.room.cap)
    }

    /// Fits the room for copies to the host. Says whether there is more of it.
    pub fn follow_host(&mut self, host: &Resources, members: usize) -> bool {
        let held = [Usage::of_copies, |it: Usage| it.bytes];
        self.room.follow(host, held.map(|of| self.used.values().copied().map(of).sum()), members)
    }

    /// The same for this bank.
    pub fn own_usage(&self) -> Usage {
        self.usage(self.bank)
    }

    /// The same with pieces of these lengths, in place of a bank's record of this name.
    pub fn usage_with(&self, name: &Name, lens: impl IntoIterator<Item = u32>) -> Usage {
        let held = self.record(name.spot(0)).map(|(_, (_, len))| len);
        let freed = held.fold(self.usage(name.bank), |usage, len| usage.without(name.kind, len));
        lens.into_iter().fold(freed, |usage, len| usage.with(name.kind, len))
    }

    /// Whether its caps have room for that.
    pub fn has_room(&self, name: &Name, lens: impl IntoIterator<Item = u32>) -> bool {
        self.usage(name.bank).may_become(self.usage_with(name, lens))
    }

    /// Whether they have room for one more piece of a record, and so has its bank's share of the disk.
    pub fn fits(&self, head: &Head) -> bool {
        let (Name { bank, kind, .. }, next) = (head.name, self.usage_with_piece(head));
        self.is_within_caps(head)
            && (bank == self.bank
                || self.usage(bank).may_become_within(next, kind, self.room.share))
    }

    /// Whether a bank's caps and its share of the disk hold so many more bytes.
    pub(super) fn has_room_beside(&self, bank: Digest, bytes: u64) -> bool {
        let usage = self.usage(bank);
        usage.has_room_for(bytes) && (bank == self.bank || usage.bytes + bytes <= self.room.share)
    }

    /// Whether any holder with the disk for it would take a piece.
    pub fn is_within_caps(&self, head: &Head) -> bool {
        self.usage(head.name.bank).may_become(self.usage_with_piece(head))
    }

    fn usage_with_piece(&self, head: &Head) -> Usage {
        let siblings = self.record(head.spot()).filter(|(index, (known, _))| {
            *index != head.index && known.digest == head.version.digest
        });
        self.usage_with(&head.name, siblings.map(|(_, (_, len))| len).chain([head.len]))
    }

    /// Saves a piece that is known to be its bank's, if it is news and fits. Says whether it did.
    pub fn put(&mut self, disk: &mut dyn Disk, piece: &Piece) -> bool {
        let is_taken = self.is_news(&piece.head) && self.fits(&piece.head);
        if is_taken {
            self.note(disk, &piece.head);
            save(disk, piece);
            self.follow_discard(disk, piece.head.name);
            if let (Kind::LastCells(_), 1..) = (piece.head.name.kind, piece.head.len) {
                tracing::info!("stored a record of a bank that has left");
            }
        }
        self.note_unheld(&piece.head);
        is_taken
    }

    fn note_unheld(&mut self, head: &Head) {
        let Name { bucket, bank, kind } = head.name;
        if bank == self.bank
            && matches!(kind, Kind::Copy(_))
            && self.is_news(head)
            && self.unheld.len() < MAX_UNHELD
        {
            let known = self.unheld.entry((bucket, kind)).or_insert(*head);
            *known = std::cmp::max_by_key(*known, *head, |it| it.version);
        }
    }

    /// Whether peers hold some of this bank's copies that have found no room here.
    pub fn lacks_own_copies(&self) -> bool {
        self.unheld.values().any(|head| self.is_news(head))
    }

    /// A head of the newest version of one of this bank's copies, even if only peers hold that.
    pub fn own_copy(&self, bucket: Bucket, kind: Kind) -> Option<&Head> {
        let unheld = self.unheld.get(&(bucket, kind)).filter(|head| self.is_news(head));
        self.own(bucket, kind).into_iter().chain(unheld).max_by_key(|head| head.version)
    }

    /// Enters a piece that is news, and erases what it replaces.
    fn note(&mut self, disk: &mut dyn Disk, head: &Head) {
        let (spot, bank) = (head.spot(), head.name.bank);
        let replaced = self.record(spot).filter(|(index, (known, _))| {
            *index == spot.index || known.digest != head.version.digest
        });
        for (index, _) in Vec::from_iter(replaced) {
            self.remove(disk, &head.name, index);
        }
        let is_greatest = self.record(spot).all(|(_, (known, _))| known <= head.version);
        self.used.insert(bank, self.usage(bank).with(head.name.kind, head.len));
        let shelf = self.shelves.entry(spot.bucket).or_default();
        shelf.pieces.insert((spot.id, spot.index), (head.version, head.len));
        shelf.digest.take();
        if bank == self.bank && is_greatest {
            self.own.insert((spot.bucket, head.name.kind), *head);
            self.own_ids.insert(spot.id, (spot.bucket, head.name.kind));
        }
        match head.name.kind {
            Kind::Copy(_) if !is_greatest => {}
            Kind::Copy(_) if head.len > 0 => _ = self.copies.insert(head.name, *head),
            Kind::Copy(_) => _ = self.copies.remove(&head.name),
            Kind::Reader(key) => {
                let named = self.readers.entry(bank).or_default();
                if *named < MAX_READERS && !self.reader_marks.contains(&key) {
                    *named += 1;
                    Arc::make_mut(&mut self.reader_marks).insert(key);
                }
            }
            _ => {}
        }
        let serials = self.serials.entry(bank).or_default();
        serials.insert((head.version.serial, spot.id, spot.index));
        let floor = head.name.kind.floor();
        if (spot.bucket, head.name.kind, spot.index) == (Bucket::ORDERS, floor, 0) {
            let below =
                serials.iter().take_while(|it| it.0 < head.version.serial).copied().collect();
            self.drop_all(disk, bank, below, |kind| kind.floor() == floor);
        }
    }

    fn remove(&mut self, disk: &mut dyn Disk, name: &Name, index: u32) {
        let (spot, bank) = (name.spot(index), name.bank);
        let shelf = self.shelves.get_mut(&spot.bucket).expect("it holds the piece");
        let (version, len) =
            shelf.pieces.remove(&(spot.id, spot.index)).expect("it holds the piece");
        shelf.digest.take();
        if shelf.pieces.is_empty() {
            self.shelves.remove(&spot.bucket);
        }
        self.serials.entry(bank).or_default().remove(&(version.serial, spot.id, index));
        self.used.insert(bank, self.usage(bank).without(name.kind, len));
        erase(disk, bank, (spot.id, spot.index.into()));
    }

    /// The piece at a spot, unless the disk has damaged it.
    pub fn read(&self, disk: &mut dyn Disk, spot: Spot) -> Option<Piece> {
        self.held(spot).filter(|_| !self.hollow.contains(&spot.id))?;
        let piece = PIECES.salvage(disk, &(spot.id, spot.index.into()));
        self.damaged.borrow_mut().extend(piece.is_none().then_some(spot));
        piece
    }

    /// Forgets the pieces that reads have found damaged, so that they are fetched again. Says whether
    /// there were any.
    pub fn drop_damaged(&mut self, disk: &mut dyn Disk) -> bool {
        let damaged = self.damaged.take();
        for spot in &damaged {
            let key = (spot.id, spot.index.into());
            let head = self.used.keys().find_map(|bank| HEADS.salvage(disk, &(*bank, key)));
            // A new version may have taken its place since.
            if let Some(head) = head.filter(|_| !PIECES.contains(disk, &key)) {
                self.highest_damaged = self.highest_own_serial();
                self.remove(disk, &head.name, spot.index);
            }
        }
        !damaged.is_empty()
    }

    /// The spots of all pieces from this one on, in order.
    pub fn spots(&self, from: Spot) -> impl Iterator<Item = (Spot, Held)> {
        self.shelves.range(from.bucket..).flat_map(move |(bucket, shelf)| {
            let first =
                if *bucket == from.bucket { (from.id, from.index) } else { Default::default() };
            let pieces = shelf.pieces.range(first..);
            pieces.map(|(&(id, index), held)| (Spot { bucket: *bucket, id, index }, *held))
        })
    }

    /// The buckets from this one on.
    pub fn buckets(&self, from: Bucket) -> impl Iterator<Item = Bucket> {
        self.shelves.range(from..).map(|(bucket, _)| *bucket)
    }

    /// Parties with the same digest of a bucket hold the same of it.
    pub fn digest(&self, bucket: Bucket) -> Option<Digest> {
        let shelf = self.shelves.get(&bucket)?;
        Some(*shelf.digest.get_or_init(|| Digest::of("tidewater 1 records' bucket", &shelf.pieces)))
    }

    /// A head of each of this bank's records, from a bucket on.
    pub fn own_from(&self, bucket: Bucket) -> impl Iterator<Item = &Head> {
        self.own.range((bucket, Kind::Opening(Digest::default()))..).map(|(_, head)| head)
    }

    /// A head of each of this bank's records in a bucket.
    pub fn own_in(&self, bucket: Bucket) -> impl Iterator<Item = &Head> {
        self.own_from(bucket).take_while(move |head| head.name.bucket == bucket)
    }

    /// A head of one of this bank's records.
    pub fn own(&self, bucket: Bucket, kind: Kind) -> Option<&Head> {
        self.own.get(&(bucket, kind))
    }

    /// The same, by the id of its name.
    pub fn own_with_id(&self, id: Digest) -> Option<&Head> {
        self.own.get(self.own_ids.get(&id)?)
    }

    /// Whether every piece of a record is here.
    pub fn is_whole(&self, head: &Head) -> bool {
        self.record(head.spot()).filter(|(index, _)| *index < head.count).count()
            == head.count as usize
    }

    /// Whether a piece is of one of this bank's sealed records.
    pub(super) fn is_own_secret(&self, head: &Head) -> bool {
        head.name.bank == self.bank && head.is_sealed()
    }

    /// Whether all of another version of this piece's record is here.
    pub(super) fn has_other_whole(&self, disk: &mut dyn Disk, head: &Head) -> bool {
        let (first, bank) = (head.name.spot(0), head.name.bank);
        self.held(first).is_some_and(|(known, len)| len > 0 && known.digest != head.version.digest)
            && HEADS.salvage(disk, &(bank, (first.id, 0))).is_some_and(|old| self.is_whole(&old))
    }

    /// A record's bytes, if all are here.
    pub fn whole(&self, disk: &mut dyn Disk, head: &Head) -> Option<Bytes> {
        join(head, |index| self.read(disk, head.name.spot(index)))
    }

    /// The names of all banks' copies, from a bucket on.
    pub fn copies_from(&self, bucket: Bucket) -> impl Iterator<Item = &Name> {
        let first = Name { bucket, bank: Digest::default(), kind: Kind::Copy(0) };
        self.copies.range(first..).map(|(name, _)| name)
    }

    /// A head of a copy, if that is here, whole and short enough to be read.
    pub fn copy(&self, name: &Name) -> Option<&Head> {
        let len: usize = self.record(name.spot(0)).map(|(_, (_, len))| len as usize).sum();
        self.copies.get(name).filter(|head| {
            self.is_whole(head) && len <= self.room.longest && !self.hollow.contains(&name.id())
        })
    }
}

fn erase(disk: &mut dyn Disk, bank: Digest, key: (Digest, u64)) {
    HEADS.remove(disk, &(bank, key));
    PIECES.remove(disk, &key);
}

#[cfg(test)]
tidewater_golden::pin!(table(HEADS), table(PIECES));
