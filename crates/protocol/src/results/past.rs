//! The results of earlier rosters: fetching them, and holding newer ones back for them.

use super::{Results, chain::Chain, pads::is_recovered, parts::has_result};
use crate::{
    Certificate, Ledger, PastEpoch, Statement, Verdict, context::cx::Cx,
    member::proposals::Proposals, records::Copied, require, results::archive::Place,
};
use bytes::Bytes;
use tidewater_base::{Digest, Disk, Secrets};

impl Results {
    /// Takes note of the earlier rosters that this bank was a member of, oldest first. For a bank
    /// that has left, they end with this party's own.
    pub fn set_past(&mut self, disk: &mut dyn Disk, epochs: Vec<PastEpoch>) {
        for epoch in &epochs {
            let roster = epoch.roster.id();
            if roster == self.epoch.roster.id() {
                self.earlier.entry(roster).or_insert_with(|| std::mem::take(&mut self.chain));
            }
            let chain = self.earlier.entry(roster).or_insert_with(|| Chain::load(disk, roster));
            if epoch.secrets.is_some() {
                chain.gaps.note_key();
            }
        }
        self.past = epochs;
        self.parts.recheck(None);
        self.listing.is_held = !self.awaited().is_empty();
    }

    /// Where the newest result of this name stands, with this bank's place in its roster.
    pub fn place_of(&self, name: &str) -> Option<(&PastEpoch, Place)> {
        let earlier = self.past.iter().map(|epoch| (epoch, &self.earlier[&epoch.roster.id()]));
        let mut newest_first = earlier.chain([(&self.epoch, &self.chain)]).rev();
        newest_first
            .find_map(|(epoch, chain)| Some((epoch, chain.place(*chain.places.get(name)? as u64))))
    }

    /// The earlier rosters whose results are not all here, and may yet come.
    pub fn awaited(&self) -> Vec<Digest> {
        let lacks = |epoch: &&PastEpoch| {
            epoch.last.is_none_or(|last| !self.earlier[&epoch.roster.id()].reaches(last))
        };
        let lacking = self.past.iter().filter(lacks).map(|epoch| epoch.roster.id());
        lacking.filter(|roster| !self.lost.contains(roster)).collect()
    }

    /// The earlier rosters with results that this party lacks, and that no member will give.
    pub fn lost_rosters(&self) -> Vec<Digest> {
        self.lost.iter().copied().collect()
    }

    /// The verdicts of each earlier roster of which this party has them all.
    pub fn whole_rosters(&self) -> impl Iterator<Item = (Digest, &[Verdict])> {
        self.past.iter().filter_map(|epoch| {
            let chain = &self.earlier[&epoch.roster.id()];
            chain.reaches(epoch.last?).then(|| (epoch.roster.id(), &chain.verdicts[..]))
        })
    }

    /// Whether the last earlier roster that has any result lacks some that no member will give.
    pub fn lacks_the_last(&self) -> bool {
        let last = self.past.iter().rfind(|epoch| epoch.last != Some(epoch.roster.id()));
        last.is_some_and(|epoch| self.lost.contains(&epoch.roster.id()))
    }

    /// The verdict at a place, without its inputs.
    pub fn verdict_at(&self, place: Place) -> Option<&Verdict> {
        let own = (place.roster == self.epoch.roster.id()).then_some(&self.chain);
        self.earlier.get(&place.roster).or(own)?.verdicts.get(place.sequence as usize)
    }

    /// Takes a result from the bank's own records.
    pub fn recover(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        certificate: Certificate,
        documents: Option<(Bytes, Bytes)>,
    ) -> Option<()> {
        // This roster's own chain follows the ledger, so a record only fills a gap in it. A leaver's has ended.
        if certificate.roster == self.epoch.roster.id() && !cx.io.has_left() {
            require(certificate.statement.sequence < self.chain.count())?;
            return self.chain.recover(cx, &self.epoch, proposals, certificate, documents);
        }
        let epoch = self.past.iter().find(|epoch| epoch.roster.id() == certificate.roster)?;
        let chain = self.earlier.get_mut(&certificate.roster)?;
        chain.recover(cx, epoch, proposals, certificate, documents)
    }

    /// The results of earlier rosters that it lacks any of, as far as it could take them now.
    pub fn sought(&self) -> impl Iterator<Item = Place> {
        let results = self.past.iter().flat_map(|epoch| {
            let chain = &self.earlier[&epoch.roster.id()];
            let next = epoch.last.filter(|last| !chain.reaches(*last)).map(|_| chain.count());
            chain.gaps.wanted().chain(next).map(|sequence| chain.place(sequence))
        });
        let is_here = |place: &Place| self.shelf(*place).is_some_and(|it| has_result(it.1, *place));
        results.chain(self.parts.missing().filter(is_here))
    }

    /// Every key of this bank's that is still here.
    pub fn keys(&self) -> impl Iterator<Item = &Secrets> {
        self.past.iter().chain([&self.epoch]).filter_map(|epoch| epoch.secrets.as_ref())
    }

    /// Keeps only the key in service, as the next start would.
    pub fn forget_old_keys(&mut self) {
        let present = self.epoch.secrets.as_ref().map(Secrets::seed);
        for epoch in &mut self.past {
            epoch.secrets.take_if(|old| Some(old.seed()) != present);
        }
    }

    /// Takes what it lacks of the result at a place from some bank's copy, if that is sound.
    pub fn take_copy(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        place: Place,
        copy: Copied,
    ) -> Option<()> {
        let is_sound = copy.is_sound(&self.epoch(place.roster)?.roster);
        let Copied { certificate, documents, annex } = copy;
        require(is_sound && certificate.statement.sequence == place.sequence)?;
        let verdict = certificate.statement.digest();
        match documents {
            Some(_) => _ = self.recover(cx, proposals, certificate, documents),
            // Another copy or a peer may have them, so this passes nothing over.
            None => self.offer_certificate(&certificate),
        }
        let (_, chain) = self.shelf(place)?;
        require(has_result(chain, place) && chain.digests[place.sequence as usize] == verdict)?;
        self.parts.take(cx.disk, place, annex?);
        Some(())
    }

    /// Takes the pads off the private outputs for which the bank's records have given the means back.
    pub fn unpad_recovered(&mut self, cx: &mut Cx, proposals: &Proposals) {
        for epoch in &self.past {
            let chain =
                self.earlier.get_mut(&epoch.roster.id()).expect("every epoch has its chain");
            for sequence in Vec::from_iter(chain.gaps.padded()) {
                if is_recovered(cx.disk, epoch, chain.place(sequence)) {
                    chain.gaps.unpad(cx, epoch, proposals, &chain.verdicts[sequence as usize]);
                }
            }
        }
    }

    /// Whether a result of an earlier roster may yet come, whose private outputs need that day's key.
    pub fn needs_old_keys(&self) -> bool {
        let expects = |epoch: &PastEpoch| self.earlier[&epoch.roster.id()].gaps.expects_any();
        !self.awaited().is_empty() || self.past.iter().any(expects)
    }

    /// Takes a valid certificate of an earlier roster, if it is the one that this party needs next.
    fn offer_certificate(&mut self, certificate: &Certificate) {
        if let Some(chain) = self.earlier.get_mut(&certificate.roster)
            && chain.last_digest() == certificate.statement.previous
        {
            chain.next.get_or_insert_with(|| certificate.clone());
        }
    }

    /// The sessions whose results are missing only for want of memory.
    pub fn too_long(&self) -> impl Iterator<Item = &String> {
        let chains = self.earlier.values().chain([&self.chain]);
        chains.flat_map(|chain| chain.names(chain.gaps.too_long()))
    }

    pub fn has_lost_annex(&self, place: Place) -> bool {
        self.parts.is_lost(place)
    }

    pub fn note_damage(&mut self, disk: &mut dyn Disk, proposals: &mut Proposals, place: Place) {
        proposals.recount(disk);
        self.parts.recheck(Some(place));
        if let Some(chain) = self.chain_of(place).filter(|chain| place.sequence < chain.count()) {
            chain.gaps.note_damage(place.sequence);
        }
    }

    /// Looks again at which documents are here, and so at the results that are sought.
    pub fn recount(&mut self, disk: &mut dyn Disk, proposals: &mut Proposals) {
        proposals.recount(disk);
        let chains = self.earlier.values_mut().chain([&mut self.chain]);
        chains.for_each(|chain| chain.gaps.look_again());
    }

    /// Discards a result's documents, unless its session is still waiting for members.
    pub fn expire(
        &mut self,
        disk: &mut dyn Disk,
        ledger: &Ledger,
        proposals: &mut Proposals,
        place: Place,
    ) {
        if let Some(chain) = self.chain_of(place)
            && let Some(verdict) = chain.verdicts.get(place.sequence as usize)
            && ledger.session_named(&verdict.session).is_none()
        {
            chain.expire(disk, proposals, place.sequence);
        }
    }

    fn chain_of(&mut self, place: Place) -> Option<&mut Chain> {
        let is_own = place.roster == self.epoch.roster.id();
        self.earlier.get_mut(&place.roster).or(is_own.then_some(&mut self.chain))
    }

    /// Fetches what earlier rosters certified while this bank was away, and lists what is new.
    pub fn follow_past(&mut self, cx: &mut Cx, proposals: &mut Proposals) {
        let (listed, mut is_held) = (self.listing.entries.len(), false);
        for epoch in &self.past {
            let chain =
                self.earlier.get_mut(&epoch.roster.id()).expect("every epoch has its chain");
            chain.mend(cx, epoch, proposals);
            if let Some(last) = epoch.last.filter(|last| !chain.reaches(*last)) {
                chain.catch_up(cx, epoch, proposals, |chain| chain.last_digest() != last);
            }
            let is_whole = epoch.last.is_some_and(|last| chain.reaches(last));
            let is_coming = epoch.last.is_none()
                || !is_whole && chain.expects_more(cx, epoch, self.awaits_copies);
            let roster = epoch.roster.id();
            if is_whole || is_coming {
                self.lost.remove(&roster);
            } else if !self.lost.contains(&roster) {
                tracing::warn!(%roster, "no member has the remaining results of an earlier roster");
                self.lost.insert(roster);
            }
            if !is_held {
                self.listing.extend(cx.disk, chain);
            }
            is_held |= is_coming;
        }
        if !is_held {
            self.listing.extend(cx.disk, &self.chain);
        }
        self.listing.is_held = is_held;
        // Tasks that came earlier in this turn follow the listing.
        if self.listing.entries.len() > listed {
            cx.again();
        }
    }
}
