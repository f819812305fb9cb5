//! A member that holds the charter and its dealings. It serves them, and works out its share.

use crate::{
    Charter, Purpose,
    agreement::log_name,
    dealing::{Complaint, Dealing},
    wire::{Message, Outbox},
};
use blstrs::{G2Projective, Scalar};
use group::Group;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet, Table, codec};
use tidewater_log::{
    coin::{Coin, Dealt, lagrange, point},
    quota::CHECK_COST,
};

/// By the name of the log that made it.
pub const CHARTER: Table<Digest, (Charter, Vec<Dealing>)> = Table::public("dkg/charter", 1);
/// This member's shares from dealers that sent it wrong ones. Those cheats know them anyway.
const MENDED: Table<Digest, BTreeMap<Party, [u8; 32]>> = Table::public("dkg/mended", 1);

/// What each commitment adds to the check of a share, in bytes.
const COMMITMENT_COST: usize = CHECK_COST / 4;

/// A wrong share, and the right shares of that dealing that others have sent.
struct Wrong {
    complaint: Complaint,
    helpers: BTreeMap<Party, Scalar>,
}

enum Share {
    Mending(BTreeMap<Party, Wrong>),
    Held(Box<Coin>),
}

pub struct CharterHolder {
    identity: Identity,
    pub charter: Charter,
    /// The name of the roster's log.
    log: Digest,
    dealings: BTreeMap<Party, Dealing>,
    mended: BTreeMap<Party, [u8; 32]>,
    share: Share,
}

impl CharterHolder {
    pub fn load(identity: &Identity, purpose: Purpose, disk: &mut dyn Disk) -> Option<Self> {
        let name = log_name(&identity.roster, purpose);
        let (charter, dealings) = CHARTER.get(disk, &name)?;
        Some(Self::new(identity, charter.digest(), charter, dealings, disk))
    }

    /// Holds the dealings that the last epoch has left. A quorum has signed for those, so their charter needs no
    /// signatures. They may have served before, so the log is named after the roster too.
    pub fn heir(identity: &Identity, dealt: &Dealt, disk: &mut dyn Disk) -> Self {
        let read = |bytes| codec::decode(bytes).expect("an honest member has vouched for it");
        let mut dealings: Vec<Dealing> = dealt.dealings.iter().map(|it| read(it)).collect();
        dealings.iter_mut().for_each(|it| it.made_for = Some(dealt.roster));
        let digests = dealings.iter().map(|it| (it.dealer, it.digest())).collect();
        let charter = Charter { dealings: digests, ..Charter::default() };
        let log = Digest::of("tidewater 1 heir's log", &(identity.roster.id(), charter.digest()));
        Self::new(identity, log, charter, dealings, disk)
    }

    fn new(
        identity: &Identity,
        log: Digest,
        charter: Charter,
        dealings: Vec<Dealing>,
        disk: &mut dyn Disk,
    ) -> Self {
        let name = log_name(&identity.roster, charter.purpose);
        let mut holder = Self {
            log,
            identity: identity.clone(),
            charter,
            dealings: dealings.into_iter().map(|dealing| (dealing.dealer, dealing)).collect(),
            mended: MENDED.get(disk, &name).unwrap_or_default(),
            share: Share::Mending(BTreeMap::new()),
        };
        holder.share = holder.open();
        holder
    }

    pub fn dealt(&self) -> Dealt {
        let made_for = self.dealings.values().find_map(|it| it.made_for);
        let dealings = self.dealings.values().map(|it| codec::encode(it).into()).collect();
        Dealt { roster: made_for.unwrap_or(self.identity.roster.id()), dealings }
    }

    pub fn coin(&self) -> Option<&Coin> {
        match &self.share {
            Share::Held(coin) => Some(coin),
            Share::Mending(_) => None,
        }
    }

    /// The members that have not helped with some wrong share.
    pub fn waiting_for(&self) -> PartySet {
        let Share::Mending(wrong) = &self.share else { return PartySet::default() };
        let peers = tidewater_log::others(&self.identity).iter();
        peers.filter(|peer| wrong.values().any(|one| !one.helpers.contains_key(peer))).collect()
    }

    fn own_share(&self, dealing: &Dealing) -> Scalar {
        let mended = self.mended.get(&dealing.dealer).and_then(parse);
        mended.unwrap_or_else(|| dealing.decrypt(&self.identity))
    }

    /// One check of the sum stands for those of all dealings, unless it fails.
    fn open(&self) -> Share {
        let identity = &self.identity;
        let committee = self.identity.committee();
        let mut sum = vec![G2Projective::identity(); committee.t() + 1];
        for dealing in self.dealings.values() {
            let points = dealing.commitments().into_iter().flatten();
            sum.iter_mut().zip(points).for_each(|(sum, point)| *sum += point);
        }
        let share = self.dealings.values().map(|dealing| self.own_share(dealing)).sum();
        if let Some(coin) = Coin::new(committee, self.log, identity.me, share, sum) {
            return Share::Held(coin.into());
        }
        let wrong = self.dealings.values().filter(|d| !d.is_share(identity.me, self.own_share(d)));
        let complain = |dealing: &Dealing| {
            tracing::warn!(
                dealer = identity.roster.cards()[dealing.dealer].name,
                "a member dealt this node a wrong share of the coin key; the others will mend it"
            );
            let complaint = dealing.complain(identity);
            (dealing.dealer, Wrong { complaint, helpers: BTreeMap::new() })
        };
        Share::Mending(wrong.map(complain).collect())
    }

    pub fn greet(&self, to: PartySet, out: &mut Outbox) {
        if let Share::Mending(wrong) = &self.share {
            let complaints = wrong.iter().map(|(dealer, one)| (*dealer, one.complaint.clone()));
            out.multicast(to, &Message::Complaints(complaints.collect()));
        }
    }

    /// Returns the work done, beyond that of any message and of the replies.
    pub fn receive(
        &mut self,
        disk: &mut dyn Disk,
        from: Party,
        message: Message,
        out: &mut Outbox,
    ) -> usize {
        let dealers = self.dealings.len();
        // Only the charter's dealings are checked, and each has as many commitments as there are
        // dealers: t+1.
        let cost = |shares: usize| shares.min(dealers) * dealers * COMMITMENT_COST;
        match message {
            Message::WantCharter => out.send(from, &Message::Charter(self.charter.clone())),
            // It could not judge a complaint until now.
            Message::Charter(_) => self.greet(PartySet::from_iter([from]), out),
            Message::WantDealings(dealers) => {
                for dealing in dealers.iter().filter_map(|dealer| self.dealings.get(&dealer)) {
                    out.send(from, &Message::Dealing(dealing.clone()));
                }
            }
            Message::Complaints(complaints) => {
                out.send(from, &Message::Shares(self.help(from, &complaints)));
                return cost(complaints.len());
            }
            Message::Shares(shares) => {
                self.mend(disk, from, &shares);
                return cost(shares.len());
            }
            Message::Again | Message::Log(_) | Message::Dealing(_) => {}
        }
        0
    }

    /// An honest dealer's shares are never shown, and the key has one honest dealer at least.
    fn help(
        &self,
        to: Party,
        complaints: &BTreeMap<Party, Complaint>,
    ) -> BTreeMap<Party, [u8; 32]> {
        let cheats = self.dealings.iter().filter(|(dealer, dealing)| {
            complaints.get(dealer).is_some_and(|it| dealing.upholds(&self.identity.roster, to, it))
        });
        cheats.map(|(dealer, dealing)| (*dealer, self.own_share(dealing).to_bytes_le())).collect()
    }

    fn mend(&mut self, disk: &mut dyn Disk, from: Party, shares: &BTreeMap<Party, [u8; 32]>) {
        let Share::Mending(wrong) = &mut self.share else { return };
        for (dealer, one) in wrong.iter_mut() {
            let share = shares.get(dealer).and_then(parse);
            let right = share.filter(|share| self.dealings[dealer].is_share(from, *share));
            one.helpers.extend(right.map(|share| (from, share)));
        }
        let t = self.identity.committee().t();
        let me = self.identity.me;
        // Any t+1 right shares fix the dealer's polynomial, and so our own share.
        let mendable = wrong.extract_if(.., |_, one| one.helpers.len() > t);
        for (dealer, Wrong { helpers, .. }) in mendable {
            let weights = lagrange(helpers.keys().copied(), point(me));
            let share: Scalar = helpers.values().zip(weights).map(|(a, b)| a * b).sum();
            self.mended.insert(dealer, share.to_bytes_le());
            MENDED.put(disk, &log_name(&self.identity.roster, self.charter.purpose), &self.mended);
        }
        if wrong.is_empty() {
            self.share = self.open();
        }
    }
}

fn parse(bytes: &[u8; 32]) -> Option<Scalar> {
    Scalar::from_bytes_le(bytes).into_option()
}

#[cfg(test)]
tidewater_golden::pin!(table(CHARTER), table(MENDED));
