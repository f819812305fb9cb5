//! A packet as bytes, alike on the wire and on either end's disk: its layout, its docket padded to
//! the longest that it could be, and its parts.

use bytes::{Buf, Bytes};
use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use tidewater_base::{Committee, Digest, MAX_PARTIES, PartySet, PublicKey, codec};
use tidewater_protocol::filers::{Docket, Form, Lengths, Packet, PacketPart, Parts};

/// The lengths of a packet's parts, which its session fixes.
#[derive(Clone, Copy, PartialEq)]
pub struct Layout {
    lengths: Lengths,
    committee: Committee,
}

impl Layout {
    /// The layout's own length, at the start of a packet.
    pub const BYTES: usize = 48;

    /// The layout of a night's packets.
    pub fn of(form: &Form) -> Self {
        Self { lengths: form.lengths(), committee: form.roster().committee() }
    }

    /// The bytes before the first part.
    pub fn head_len(self) -> usize {
        Self::BYTES + self.lengths.docket
    }

    /// The parts of a packet in which these members are seeded, in order and with their lengths.
    pub fn parts(self, seeded: PartySet) -> impl Iterator<Item = (PacketPart, usize)> + Send {
        let Lengths { answers, columns, delta, text, .. } = self.lengths;
        let members = 0..self.committee.n;
        let unseeded = members.clone().filter(move |member| !seeded.contains(*member));
        [(PacketPart::Answers, answers), (PacketPart::Text, text)]
            .into_iter()
            .chain(members.map(move |member| (PacketPart::Columns(member), columns)))
            .chain(unseeded.map(move |member| (PacketPart::Delta(member), delta)))
            .filter(|(_, len)| *len > 0)
    }

    /// The packet's length in bytes.
    #[expect(clippy::len_without_is_empty, reason = "no packet is empty")]
    pub fn len(self) -> u64 {
        let parts = self.parts((0..self.committee.t()).collect());
        self.head_len() as u64 + parts.map(|(_, len)| len as u64).sum::<u64>()
    }

    fn to_bytes(self) -> Vec<u8> {
        let Lengths { docket, answers, columns, delta, text } = self.lengths;
        [docket, answers, columns, delta, text, self.committee.n]
            .map(|len| (len as u64).to_le_bytes())
            .concat()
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
    let is_named = |docket: &Docket| (docket.entry.key, docket.digest()) == (key, book);
    let docket = Layout::of(form).docket_in(head).filter(is_named);
    let docket = docket.ok_or("this is not the packet that was named")?;
    form.check(&docket).map_err(|cause| cause.to_string())?;
    Ok(docket)
}

/// A packet's bytes, of which only one part is in memory at a time.
pub fn encode(form: &Form, packet: &Packet) -> impl Read + use<> {
    let layout = Layout::of(form);
    let mut head = [layout.to_bytes(), codec::encode(&packet.docket)].concat();
    head.resize(layout.head_len(), 0);
    let unread = Vec::from_iter(layout.parts(packet.docket.header.seeded).map(|(part, _)| part));
    Encoder { packet: packet.clone(), unread: unread.into_iter(), part: head.into() }
}

struct Encoder {
    packet: Packet,
    unread: std::vec::IntoIter<PacketPart>,
    part: Bytes,
}

impl Read for Encoder {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.part.is_empty()
            && let Some(next) = self.unread.next()
        {
            let damaged = || io::Error::other("a saved packet cannot be read");
            self.part = self.packet.parts.read(next).ok_or_else(damaged)?;
        }
        (&mut self.part).reader().read(into)
    }
}

/// The parts of a packet that lies in a file.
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
        // A damaged file must not make it allocate more than the file has.
        let mut next = |most: u64| {
            Some(lengths.get_u64_le()).filter(|len| *len <= most).map(|len| len as usize)
        };
        let lengths = Lengths {
            docket: next(size)?,
            answers: next(size)?,
            columns: next(size)?,
            delta: next(size)?,
            text: next(size)?,
        };
        let n = next(MAX_PARTIES as u64).filter(|n| *n > 0)?;
        let layout = Layout { lengths, committee: Committee { n } };
        let docket = layout.docket_in(&read_at(path, start, layout.head_len())?)?;
        let file = Self { path: path.into(), start, layout, seeded: docket.header.seeded };
        (layout.len() <= size).then_some((docket, file))
    }

    /// The offset that follows it.
    pub fn end(&self) -> u64 {
        self.start + self.layout.len()
    }
}

impl Parts for PacketFile {
    fn read(&self, part: PacketPart) -> Option<Bytes> {
        let mut offset = self.start + self.layout.head_len() as u64;
        for (other, len) in self.layout.parts(self.seeded) {
            if other == part {
                return read_at(&self.path, offset, len);
            }
            offset += len as u64;
        }
        None
    }
}

fn read_at(path: &Path, offset: u64, len: usize) -> Option<Bytes> {
    let mut bytes = vec![0; len];
    File::open(path).ok()?.read_exact_at(&mut bytes, offset).ok()?;
    Some(bytes.into())
}
