//! The rules and each task, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

mod crowd;
mod encrypted;
pub(super) mod faults;
mod form;
mod roots;
mod rules;
mod strays;
mod tasks;

use super::{FilerTerms, Form, Motion, Packet, PacketPart, Posted};
use crate::{
    BlobId, DealingId, LotId, Purpose, Rejected,
    avss::{self, Fault, Grounds},
    bench::{Bench, set},
    ledger::{Dealing, Filers},
};
use bytes::Bytes;
use std::{ops::Range, sync::Arc};
use tidewater_algebra::ring::ColumnViewMut;
use tidewater_base::{Digest, Entropy, Party, Revision, Secrets, codec};
use tidewater_program::{Filer, Job, Plan, compile, compile_within};
use tidewater_sharing::{
    blob::{Encoded, Root},
    dealing::{self, Mixer, Reveal, Step},
};

const SEATS: u32 = 40;
/// The parties that get a Δ of every book.
const UNSEEDED: Range<Party> = 2..7;

fn secrets(seat: u32) -> Secrets {
    Secrets::from_seed(Digest::of("test filer", &seat).0)
}

fn job() -> Job {
    let source = "axis filer  axis k = 3  input a: integer in 0 .. 1
                  input b[k] from filer: integer in 0 .. 9
                  output o[k]: integer = sum(b, filer)";
    let label =
        |seat| Filer { name: format!("f{seat}"), key: secrets(seat).public_key() }.to_string();
    let axes = [("filer".into(), (0..SEATS).map(label).collect())].into();
    Job { source: source.into(), axes, ..Job::default() }
}

/// A session with a register.
struct Rig {
    bench: Bench,
    plan: Plan,
    form: Form,
}

impl Rig {
    fn new() -> Self {
        Self::with(crate::Limits::tiny())
    }

    fn with(limits: crate::Limits) -> Self {
        let allowance = limits.bundles;
        let mut bench = Bench::among(7, limits, Default::default());
        let plan = compile_within(job().into(), 7, allowance).unwrap();
        let terms = FilerTerms::of(&plan).map(Box::new);
        bench.ledger.sessions.values_mut().for_each(|session| session.terms.filers = terms.clone());
        let form = Form::of(&bench.members[0].roster, bench.session(), &plan).unwrap();
        Self { bench, plan, form }
    }

    fn filers(&self) -> &Filers {
        &self.bench.session().filers
    }

    fn dealing(&self, id: DealingId) -> &Dealing {
        &self.bench.session().avss.dealings[&id]
    }

    /// An honest book that follows the seat's, with this figure in every cell.
    fn book(&self, seat: u32, figure: i128) -> Packet {
        let standing = self.filers().seats.get(&seat).map_or(0, |seat| seat.revision.get());
        self.revision(seat, standing + 1, figure)
    }

    /// The same with this revision.
    fn revision(&self, seat: u32, revision: u64, figure: i128) -> Packet {
        let draft = self.draft(seat, revision, figure);
        self.form.deal_draft(&secrets(seat), &draft, &[figure; 3]).unwrap()
    }

    fn draft(&self, seat: u32, revision: u64, figure: i128) -> super::Draft {
        let replaces = self.filers().seats.get(&seat).map(|seat| seat.book);
        let (entropy, revision) = (Entropy::new([1; 32]), Revision::new(revision).unwrap());
        let entry = self.form.entry(secrets(seat).public_key(), revision, replaces).unwrap();
        self.form.draft(&secrets(seat), &entropy, entry, set(0..2), &[figure; 3])
    }

    /// A first book in which the victim's shares are bad.
    fn cheat(&self, seat: u32, victim: Party) -> Packet {
        self.forge(seat, 1, Some(victim), None)
    }

    /// A first book with any figure, and perhaps with one party's shares and one's slip bad.
    fn forge(&self, seat: u32, figure: i128, shares: Option<Party>, slip: Option<Party>) -> Packet {
        let spoil = |mut values: ColumnViewMut| values.add_scalar(values.modulus().one());
        let cheat = &mut |step: Step| match (step, shares) {
            (Step::Polynomials(all), Some(victim)) => {
                all.seeded_mut(victim).into_iter().for_each(|it| spoil(it[0].view_mut()))
            }
            (Step::Shares(dealer), Some(victim)) => {
                dealer.delta_mut(victim).into_iter().for_each(|mut it| spoil(it.remove(0)))
            }
            (Step::Columns(party, columns), _) if Some(party) == slip => columns[0] ^= 1,
            _ => {}
        };
        self.forge_with(seat, figure, cheat)
    }

    /// A first book, each of whose steps `cheat` may change.
    fn forge_with(&self, seat: u32, figure: i128, cheat: &mut dyn FnMut(Step)) -> Packet {
        let entry = self.form.entry(secrets(seat).public_key(), Revision::FIRST, None).unwrap();
        let (roster, plan, shape) = (self.form.roster(), self.form.plan(), self.form.shape(&entry));
        let witness = &mut plan.witness(&[figure; 3], [0; 32]);
        let dealt = dealing::prove_with(roster, &shape, set(0..2), [1; 32], plan, witness, cheat);
        let docket =
            self.form.docket(&secrets(seat), entry, dealt.header.clone(), Digest::default());
        Packet::new(docket, dealt)
    }

    fn slip(&self, packet: &Packet, party: Party) -> Bytes {
        let (docket, read) = (&packet.docket, |part| packet.parts.read(part).unwrap());
        let shape = self.form.shape(&docket.entry);
        let mixer =
            Mixer::new(&shape, self.bench.committee, &docket.header, &read(PacketPart::Answers));
        mixer.unwrap().slip(party, &read(PacketPart::Columns(party))).unwrap()
    }

    fn post(
        &mut self,
        carrier: Party,
        book: Posted,
        undo: Option<&Packet>,
    ) -> Result<DealingId, Rejected> {
        let id = self.bench.ledger.record.next_id.id();
        let motion = Motion::Carry(book.into(), undo.map(|undo| undo.docket.posted().into()));
        self.bench.cast([carrier], motion).map_or(Ok(id), Err)
    }

    /// Has a carrier post a book, and these parties ack it.
    fn carry(
        &mut self,
        carrier: Party,
        book: &Packet,
        ackers: impl IntoIterator<Item = Party>,
    ) -> DealingId {
        let id = self.post(carrier, book.docket.posted(), None).unwrap();
        self.ack(id, ackers);
        id
    }

    fn ack(&mut self, id: DealingId, ackers: impl IntoIterator<Item = Party>) {
        assert_eq!(self.bench.cast(ackers, avss::Motion::Ack(id)), None);
    }

    /// Has a book's carrier disperse these bytes for a party, and these parties hold them.
    fn disperse(
        &mut self,
        id: DealingId,
        party: Party,
        bytes: &[u8],
        holders: Range<Party>,
    ) -> (BlobId, Encoded) {
        let encoded = Encoded::new(self.bench.committee, bytes);
        let motion = avss::Motion::Disperse(id, vec![(party, encoded.root().digest)]);
        assert_eq!(self.bench.cast([self.dealing(id).dealer], motion), None);
        let blob = self.dealing(id).dispersed[&party];
        assert_eq!(self.bench.cast(holders, avss::Motion::Hold(id, set([party]), blob)), None);
        (blob, encoded)
    }

    /// A party's complaint with its key.
    fn complaint(&self, id: DealingId, packet: &Packet, party: Party) -> avss::Motion {
        let shape = self.bench.session().shape_of(self.dealing(id));
        let reveal = Reveal::new(&self.bench.members[party], &shape, &packet.docket.header);
        avss::Motion::Complain(id, Grounds::Key(reveal.into()))
    }

    /// Has party 6 complain, and the ledger find this fault.
    fn condemn(&mut self, id: DealingId, packet: &Packet, fault: Fault) {
        assert_eq!(self.bench.cast([6], self.complaint(id, packet, 6)), None);
        let judgement = avss::Motion::Judge { dealing: id, complainer: 6, fault };
        assert_eq!(self.bench.cast(0..3, judgement), None);
    }

    /// Has parties 0 to 4 deal for a purpose. Parties 4 to 6 are seeded as far as there is room, and
    /// all but party 6 ack.
    fn deal(&mut self, purpose: Purpose) {
        let count = self.bench.session().shape(0, purpose).seeded_count(self.bench.committee);
        let header = Digest::default();
        let label = Digest::default();
        let first = self.bench.ledger.record.next_id.id::<DealingId>().0;
        let deal = avss::Motion::Deal {
            purpose,
            seeded: set(7 - count..7),
            header,
            label,
            revision: Default::default(),
        };
        assert_eq!(self.bench.cast(0..5, deal), None);
        (first..first + 5).for_each(|id| self.ack(DealingId(id), 0..6));
    }

    /// Seals the spare, and calls for its cut.
    fn cut(&mut self) -> LotId {
        let lot = self.filers().spare.unwrap();
        self.deal(Purpose::Lot { lot, nonce: [0; 16] });
        assert_eq!(self.bench.cast(0..5, Motion::Cut(lot)), None);
        lot
    }

    fn folded(&self) -> Motion {
        let lot = self.filers().tranche.as_ref().unwrap().next.lot;
        Motion::Folded { lot, root: Root { digest: Digest::default(), len: 1 } }
    }

    /// Cuts and folds whatever is due.
    fn fold(&mut self) -> LotId {
        let lot = self.cut();
        assert_eq!(self.bench.cast(0..5, self.folded()), None);
        lot
    }

    /// Has a quorum of banks file, and seals the session.
    fn seal(&mut self) {
        self.deal(Purpose::Input { version: 1 });
        assert_eq!(
            self.bench.cast(0..5, crate::session::Motion::Seal(crate::Cutoff::Manual)),
            None
        );
        assert!(self.bench.session().is_sealed());
    }
}

fn encoded(packet: &Packet) -> Bytes {
    codec::encode(&packet.docket).into()
}

fn delta(packet: &Packet, party: Party) -> Bytes {
    packet.parts.read(PacketPart::Delta(party)).unwrap()
}
