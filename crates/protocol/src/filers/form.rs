//! A session as a filer sees it: how to deal a book for it, and how to check one.

#[cfg(test)]
use super::tests::faults::prove;
use super::{
    docket::{Docket, Entry},
    packet::{Lengths, Packet, PacketPart},
    state::FilerTerms,
};
use crate::{Attested, Invalid, Label, Limits, Proposal, SessionId, ledger::Session};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, LazyLock};
use tidewater_algebra::cipher::Cipher;
use tidewater_base::{
    Digest, Entropy, Identity, PartySet, PublicKey, Revision, Roster, Secrets, Signature,
};
use tidewater_evidence::Opened;
use tidewater_program::{Allowance, Encryption, FILER_AXIS, Filer, Job, Plan};
#[cfg(not(test))]
use tidewater_sharing::dealing::prove;
use tidewater_sharing::dealing::{self, Encoder, Header, Mixer, Shape};

/// The oldest release whose clients this one serves. Raise it when packets, requests or the language change.
pub(crate) const CLIENTS_FROM: u32 = 7;
const MARK_BYTES: usize = 4;

/// Why a filer deals nothing, or why a carrier takes no packet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// No quorum of the roster says that the session has opened.
    #[error("the statement that the night has opened does not hold: {0}")]
    Unattested(Invalid),
    /// The proposal is not the one that opened.
    #[error("the night's terms are not those that its members opened")]
    OtherProposal,
    /// The job does not compile, or the figures break its bounds.
    #[error("{0}")]
    Program(String),
    /// The members' release would deal or prove otherwise.
    #[error("the members run a release that deals otherwise; install theirs")]
    OtherRelease,
    /// The members have yet to switch to a release that takes this one's packets.
    #[error("the members still run an earlier release, which takes no packet of this one")]
    EarlierRelease,
    /// The register lacks the key, or there is none.
    #[error("this key is not in the night's register")]
    Unregistered,
    /// The seeded are not t of the members.
    #[error("the members to be seeded do not fit the roster")]
    Seeding,
    /// What this machine dealt failed its own check.
    #[error("this machine's dealing failed its own check, so nothing was sent")]
    Unsound,
    /// The docket is for another session, or its signature is wrong.
    #[error("the packet is not signed for this night")]
    Unsigned,
    /// The packet's header has the wrong lengths, or was dealt for something else.
    #[error("the packet was not dealt for this night, or by another release")]
    IllFormed,
}

/// All but the figures of what it takes to deal a book again. Its nonce is as secret as they are.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// Whose it is.
    pub entry: Entry,
    /// The members that get no Δ.
    pub seeded: PartySet,
    nonce: [u8; 32],
    /// The filer's commitment to the figures. Nobody can open it, unless the filer puts its own here.
    pub label: Digest,
}

/// All that a book for one session must fit. It is cheap to clone.
#[derive(Clone)]
pub struct Form {
    roster: Arc<Roster>,
    proposal: Digest,
    session: SessionId,
    context: Digest,
    terms: FilerTerms,
    /// The filers' side of the plan.
    plan: Plan,
    /// Why the session's members would take no book of this release, if so.
    misfit: Option<Unfit>,
}

impl FilerTerms {
    /// The filers' terms of a plan, if it has filers.
    pub fn of(plan: &Plan) -> Option<Self> {
        static REHEARSAL: LazyLock<Digest> = LazyLock::new(rehearse_book);
        let plan = plan.for_filers()?;
        Some(Self {
            seats: plan.register().len() as u32,
            proof: plan.sizes().expect("a filer's book always has a proof"),
            totals: plan.dealt(),
            encrypted: if plan.is_encrypted() { plan.shared() } else { Vec::new() },
            method: Digest::of("tidewater 2 filers' method", &(plan.fingerprint(), *REHEARSAL)),
        })
    }

    /// What members sign as the method. It begins with a mark of the clients that they serve, by which a
    /// filer tells members that have yet to switch from a fault of its own.
    pub fn signed_method(&self) -> Digest {
        let mark = Digest::of("tidewater 1 mark of clients", &CLIENTS_FROM);
        let mut method = self.method;
        method.0[..MARK_BYTES].copy_from_slice(&mark.0[..MARK_BYTES]);
        method
    }

    /// Why members that have signed this method would take no book of this release. A later release that
    /// does not serve it is known by its rosters, before any night is read.
    fn misfit(&self, signed: Digest) -> Option<Unfit> {
        let own = self.signed_method();
        let has_mark = signed.0[..MARK_BYTES] == own.0[..MARK_BYTES];
        (signed != own).then_some(if has_mark {
            Unfit::OtherRelease
        } else {
            Unfit::EarlierRelease
        })
    }
}

impl Form {
    /// A filer's form, from what a carrier says. It trusts only `roster`.
    pub fn verify(
        roster: Arc<Roster>,
        limits: &Limits,
        opened: &Attested<Opened>,
        proposal: &Proposal,
    ) -> Result<Self, Unfit> {
        let form = Self::of_any_release(roster, limits, opened, proposal)?;
        form.check_release().map(|()| form)
    }

    /// The same for a session that another release may have run. Its receipts can be checked, but no
    /// book can be dealt for it then.
    pub fn of_any_release(
        roster: Arc<Roster>,
        limits: &Limits,
        opened: &Attested<Opened>,
        proposal: &Proposal,
    ) -> Result<Self, Unfit> {
        opened.verify(&roster).map_err(Unfit::Unattested)?;
        let opened = &opened.statement;
        if opened.proposal != proposal.digest() {
            return Err(Unfit::OtherProposal);
        }
        let form = Self::of_ended(roster, limits, proposal)?;
        let session = SessionId(opened.id);
        Ok(Self {
            session,
            context: Session::context_of(&form.roster, opened.proposal, session),
            misfit: form.terms.misfit(opened.method),
            ..form
        })
    }

    /// The form of a session that has ended. It reads and labels a book, and deals none.
    pub fn of_ended(
        roster: Arc<Roster>,
        limits: &Limits,
        proposal: &Proposal,
    ) -> Result<Self, Unfit> {
        let plan = limits.compile(proposal, roster.committee().n);
        let plan = plan.map_err(|error| Unfit::Program(error.to_string()))?;
        let (terms, plan) =
            FilerTerms::of(&plan).zip(plan.for_filers()).ok_or(Unfit::Unregistered)?;
        let (proposal, session, context) = (proposal.digest(), SessionId(0), Digest::default());
        Ok(Self {
            roster,
            proposal,
            session,
            context,
            terms,
            plan,
            misfit: Some(Unfit::OtherRelease),
        })
    }

    /// Whether this release can deal for the session.
    pub fn check_release(&self) -> Result<(), Unfit> {
        self.misfit.clone().map_or(Ok(()), Err)
    }

    /// A member's form, if the session has filers.
    pub(crate) fn of(roster: &Arc<Roster>, session: &Session, plan: &Plan) -> Option<Self> {
        Some(Self {
            roster: roster.clone(),
            proposal: session.terms.proposal,
            session: session.id,
            context: session.context,
            terms: *session.terms.filers.clone()?,
            plan: plan.for_filers()?,
            misfit: None,
        })
    }

    /// The session's id.
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The digest of its proposal.
    pub fn proposal(&self) -> Digest {
        self.proposal
    }

    /// The filers' side of the plan, with their inputs and the register.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The roster that serves the session.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// The lengths in every packet.
    pub fn lengths(&self) -> Lengths {
        let (key, revision) = (PublicKey([0; 32]), Revision::FIRST);
        let shape = self.shape(&Entry { seat: 0, key, revision, replaces: None });
        let committee = self.roster.committee();
        Lengths {
            docket: shape.header_len(committee) + Docket::TAIL_BYTES,
            answers: shape.answers_len(),
            columns: shape.columns_len(),
            delta: shape.delta_len(committee),
            text: shape.text_len(),
        }
    }

    /// The position of a key in the register.
    pub fn seat_of(&self, key: PublicKey) -> Result<u32, Unfit> {
        let seat = self.plan.register().iter().position(|filer| filer.key == key);
        Ok(seat.ok_or(Unfit::Unregistered)? as u32)
    }

    /// The entry of a book under `key`, if the register has that.
    pub fn entry(
        &self,
        key: PublicKey,
        revision: Revision,
        replaces: Option<Digest>,
    ) -> Result<Entry, Unfit> {
        Ok(Entry { seat: self.seat_of(key)?, key, revision, replaces })
    }

    /// The shape of such a book. Its lengths are the same for every entry.
    pub fn shape(&self, entry: &Entry) -> Shape {
        self.terms.shape(self.context, entry)
    }

    /// Drafts and deals a book.
    pub fn deal(
        &self,
        secrets: &Secrets,
        entropy: &Entropy,
        revision: Revision,
        replaces: Option<Digest>,
        seeded: PartySet,
        figures: &[i128],
    ) -> Result<Packet, Unfit> {
        let entry = self.entry(secrets.public_key(), revision, replaces)?;
        let draft = self.draft(secrets, entropy, entry, seeded, figures);
        self.deal_draft(secrets, &draft, figures)
    }

    /// Drafts a book. Any t members may be `seeded`, and the likeliest to be away are best.
    pub fn draft(
        &self,
        secrets: &Secrets,
        entropy: &Entropy,
        entry: Entry,
        seeded: PartySet,
        figures: &[i128],
    ) -> Draft {
        // One nonce for two books would show the carrier their difference. With the figures and the
        // key in it, that cannot happen even on a machine whose generator repeats or is known.
        let keyed = secrets.derive("tidewater 1 filer's figures", &figures);
        let secret = entropy.seed("tidewater 1 filer's book", &keyed).expose();
        let nonce = dealing::nonce(&self.roster, &self.shape(&entry), seeded, secret);
        let label = Label::of_book(Digest::of("tidewater 1 draft's salt", &secret), figures);
        Draft { entry, seeded, nonce, label }
    }

    /// Deals the figures that a draft was made of, and runs every member's check. Equal arguments give
    /// equal bytes.
    pub fn deal_draft(
        &self,
        secrets: &Secrets,
        draft: &Draft,
        figures: &[i128],
    ) -> Result<Packet, Unfit> {
        self.check_release()?;
        let Draft { entry, seeded, nonce, label, .. } = *draft;
        let shape = self.shape(&entry);
        let committee = self.roster.committee();
        if !seeded.is_subset(committee.all()) || seeded.len() != shape.seeded_count(committee) {
            return Err(Unfit::Seeding);
        }
        // A proof that fails is not zero-knowledge, and has its filer struck.
        self.plan.check_figures(figures).map_err(|error| Unfit::Program(error.to_string()))?;
        // A filer has no private output, and so no pads.
        let witness = &mut self.plan.witness(figures, [0; 32]);
        let dealt = prove(&self.roster, &shape, seeded, nonce, &self.plan, witness);
        if !dealing::is_proven(&self.roster, &shape, nonce, &self.plan, &dealt) {
            return Err(Unfit::Unsound);
        }
        Ok(Packet::new(self.docket(secrets, entry, dealt.header.clone(), label), dealt))
    }

    /// Deals a draft that has been sent before, with the header of this digest.
    ///
    /// A machine's fault in a column that nobody opens passes every check, but draws other weights under the
    /// same blinding. Two such packets would show sums of the figures. So the header must be the one that
    /// was sent.
    pub fn deal_again(
        &self,
        secrets: &Secrets,
        draft: &Draft,
        sent: Digest,
        figures: &[i128],
    ) -> Result<Packet, Unfit> {
        let packet = self.deal_draft(secrets, draft, figures)?;
        (packet.docket.header.digest() == sent).then_some(packet).ok_or(Unfit::Unsound)
    }

    /// Signs a header.
    pub fn docket(&self, secrets: &Secrets, entry: Entry, header: Header, label: Digest) -> Docket {
        let signature = Signature([0; 64]);
        let mut docket = Docket { header, session: self.session, entry, label, signature };
        docket.sign(secrets, self.context);
        docket
    }

    /// Whether a docket is signed for this session, by whichever release.
    pub fn is_signed(&self, docket: &Docket) -> bool {
        docket.session == self.session && docket.is_signed(self.context)
    }

    /// Whether honest members would adopt a docket.
    pub fn check(&self, docket: &Docket) -> Result<(), Unfit> {
        if !docket.entry.is_in(self.plan.register()) {
            Err(Unfit::Unregistered)
        } else if !self.is_signed(docket) {
            Err(Unfit::Unsigned)
        } else if !docket.header.is_well_formed(&self.roster, &self.shape(&docket.entry)) {
            Err(Unfit::IllFormed)
        } else {
            Ok(())
        }
    }

    /// Whether `bytes` are the ones that a docket commits to for a part.
    pub fn is_committed(&self, docket: &Docket, part: PacketPart, bytes: &[u8]) -> bool {
        let (shape, committee) = (self.shape(&docket.entry), self.roster.committee());
        match part {
            PacketPart::Answers => {
                Mixer::new(&shape, committee, &docket.header, bytes).is_some_and(|it| it.is_named())
            }
            PacketPart::Columns(member) => docket.header.names_columns(member, bytes),
            PacketPart::Delta(member) => docket.header.matches(&shape, committee, member, bytes),
            PacketPart::Text => Encoder::new(&shape, committee, &docket.header, bytes)
                .is_some_and(|encoder| encoder.is_named()),
        }
    }
}

/// The digest of a small book, as this release deals, encrypts, proves and checks it on this machine.
pub(crate) fn rehearse_book() -> Digest {
    let source = "axis filer  axis cell = 130  input own: integer in 0 .. 1
                  input held[cell] from filer: integer gross 1_000_000
                  output sizes[cell]: integer = sum(abs(held) + held * held, filer)";
    let roster = Identity::for_tests(4, 0).swap_remove(0).roster;
    let filer = Filer { name: "rehearsal".into(), key: PublicKey([0; 32]) };
    let axes = [(FILER_AXIS.into(), vec![filer.to_string()])].into();
    let job = Job { source: source.into(), axes, ..Job::default() };
    let rehearse = |encryption| {
        let allowance = Allowance { encryption, ..Allowance::default() };
        let plan = tidewater_program::compile_within(job.clone().into(), 4, allowance);
        let plan = plan.ok().and_then(|plan| plan.for_filers()).expect("the rehearsal has filers");
        let cipher = plan.is_encrypted().then(|| Cipher::new([0; 32], &plan.shared()));
        let plain = Shape::plain(Digest::default(), 0, plan.dealt());
        let shape = Shape { proof: plan.sizes(), cipher, ..plain };
        let witness = &mut plan.witness(&Vec::from_iter(-65..65), [0; 32]);
        let dealt = dealing::prove(&roster, &shape, (0..1).collect(), [0; 32], &plan, witness);
        (dealing::is_proven(&roster, &shape, [0; 32], &plan, &dealt), dealt.header)
    };
    Digest::of("tidewater 2 rehearsed book", &[Encryption::Never, Encryption::Always].map(rehearse))
}
