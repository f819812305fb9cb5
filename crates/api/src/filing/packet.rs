//! A packet as bytes, alike on the wire and on either end's disk: its layout, its docket padded to
//! the longest that it could be, and each unseeded member's Δ in the roster's order.

use bytes::{Buf, Bytes};
use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use tidewater_base::{Digest, Party, PartySet, PublicKey, codec};
use tidewater_protocol::filers::{Deltas, Docket, Form, Packet};

/// The lengths of a packet's parts, which its session fixes.
#[derive(Clone, Copy, PartialEq)]
pub struct Layout {
    /// The docket's length.
    pub docket: usize,
    /// The length of each delta.
    pub delta: usize,
    /// How many Δ it has.
    pub deltas: usize,
}

impl Layout {
    const BYTES: usize = 24;

    /// The layout of a night's packets.
    pub fn of(form: &Form) -> Self {
        let (docket, delta) = form.lengths();
        let committee = form.roster().committee();
        Self { docket, delta, deltas: committee.n - committee.t() }
    }

    /// The bytes before the first Δ.
    pub fn head_len(self) -> usize {
        Self::BYTES + self.docket
    }

    /// The packet's length in bytes.
    #[expect(clippy::len_without_is_empty, reason = "no packet is empty")]
    pub fn len(self) -> u64 {
        (self.head_len() + self.deltas * self.delta) as u64
    }

    fn to_bytes(self) -> Vec<u8> {
        [self.docket, self.delta, self.deltas].map(|len| (len as u64).to_le_bytes()).concat()
    }

    /// The docket in the head of a packet of this layout.
    fn docket_in(self, head: &[u8]) -> Option<Docket> {
        Some(codec::decode_prefix(head.strip_prefix(&self.to_bytes()[..])?)?.0)
    }
}

/// The docket in the head of an upload, if it is the one that was named and every member will adopt it.
pub fn check_head(
    form: &Form,
    key: PublicKey,
    book: Digest,
    head: &[u8],
) -> Result<Docket, String> {
    let is_named = |docket: &Docket| docket.entry.key == key && docket.digest() == book;
    let docket = Layout::of(form).docket_in(head).filter(is_named);
    let docket = docket.ok_or("this is not the packet that was named")?;
    form.check(&docket).map_err(|cause| cause.to_string())?;
    Ok(docket)
}

/// A packet's bytes, of which only one Δ is in memory at a time.
pub fn encode(form: &Form, packet: &Packet) -> impl Read + use<> {
    let layout = Layout::of(form);
    let mut head = [layout.to_bytes(), codec::encode(&packet.docket)].concat();
    head.resize(layout.head_len(), 0);
    let unseeded = form.roster().committee().all() - packet.docket.header.seeded;
    Encoder { packet: packet.clone(), unread: unseeded, part: head.into() }
}

struct Encoder {
    packet: Packet,
    unread: PartySet,
    part: Bytes,
}

impl Read for Encoder {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let next = self.unread.iter().next();
        if let Some(member) = next.filter(|_| self.part.is_empty()) {
            self.unread.remove(member);
            let damaged = || io::Error::other("a saved packet cannot be read");
            self.part = self.packet.deltas.read(member).ok_or_else(damaged)?;
        }
        (&mut self.part).reader().read(into)
    }
}

/// The Δ of a packet that lies in a file.
pub struct PacketFile {
    path: PathBuf,
    start: u64,
    layout: Layout,
    seeded: PartySet,
}

impl PacketFile {
    /// The packet at this offset, unless it is not whole.
    pub fn open(path: &Path, start: u64) -> Option<(Docket, Self)> {
        let size = std::fs::metadata(path).ok()?.len().checked_sub(start)?;
        let mut lengths = read_at(path, start, Layout::BYTES)?;
        let docket = lengths.get_u64_le();
        let delta = lengths.get_u64_le();
        let deltas = lengths.get_u64_le();
        // A damaged file must not make it allocate more than the file has.
        delta.checked_mul(deltas)?.checked_add(docket).filter(|len| *len < size)?;
        let layout =
            Layout { docket: docket as usize, delta: delta as usize, deltas: deltas as usize };
        let docket = layout.docket_in(&read_at(path, start, layout.head_len())?)?;
        let file = Self { path: path.into(), start, layout, seeded: docket.header.seeded };
        (layout.len() <= size).then_some((docket, file))
    }

    /// The offset that follows it.
    pub fn end(&self) -> u64 {
        self.start + self.layout.len()
    }
}

impl Deltas for PacketFile {
    fn read(&self, member: Party) -> Option<Bytes> {
        let nth = member - self.seeded.iter().filter(|seeded| *seeded < member).count();
        let offset = self.layout.head_len() + nth * self.layout.delta;
        read_at(&self.path, self.start + offset as u64, self.layout.delta)
    }
}

fn read_at(path: &Path, offset: u64, len: usize) -> Option<Bytes> {
    let mut bytes = vec![0; len];
    File::open(path).ok()?.read_exact_at(&mut bytes, offset).ok()?;
    Some(bytes.into())
}
