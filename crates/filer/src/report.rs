//! Fetching a night's report. Nothing here sees the book, so no request can depend on it.

use super::{
    Accepted, Carrier, Evidence, Filer, FilingError, Heard, Night, Wishes, find::unproven,
    folder::read_if_there,
};
use tidewater_api::filing::State;
use tidewater_base::{Digest, Secrets, codec};
use tidewater_program::{Output, Status, reviews::reviewed_filers};
use tidewater_protocol::filers::{Reported, SeatProof};

const REPORT: &str = "report.bin";

/// A night, this filer's book in its result, and the outputs that it reports.
type Report = (Night, Accepted, Vec<Output>);

impl Filer {
    /// Whether a night's signed terms give this filer a report on the book that counted. They give none to a filer
    /// that the publisher has added since the banks' last review.
    pub fn is_owed_report(&self, name: &str, counted: &Accepted) -> bool {
        let Evidence::Root(proof) = &counted.evidence else { return false };
        let night = self.night_if_kept(name).ok().flatten();
        let reviewed = night.and_then(|night| reviewed_filers(night.plan().job()));
        let seat = proof.leaf.as_ref().map(|leaf| leaf.position as usize);
        proof.root.statement.report.is_some() && seat.zip(reviewed).is_none_or(|(at, all)| at < all)
    }

    /// The report of a night in which this filer counted, from its folder or else from a listener.
    pub fn report(
        &self,
        via: &[Carrier],
        name: &str,
        (waits, wishes): (bool, Wishes),
    ) -> Result<Report, FilingError> {
        self.pins()?.check_name(name)?;
        let kept = self.night_if_kept(name)?;
        if let Some((proof, night)) = self.kept_proof(name)?.zip(kept.clone()) {
            let (book, is_its) = entitled(proof)?;
            let saved = read_if_there(&self.night_path(name).join(REPORT))?;
            if let Some(outputs) = saved.filter(|it| is_its(it)).and_then(outputs) {
                return Ok((night, book, outputs));
            }
        }
        let own = name.to_owned();
        let ask = move |it: &Carrier, key: &Secrets| Ok(it.standing(key, &own, None, false)?.state);
        let signers = |state: &State| match state {
            State::Ended(proof) => Some(proof.root.roster),
            _ => None,
        };
        // The inner error has a quorum's signatures, so no other listener need be asked.
        self.seek_signed(
            &self.showing_books(via, name)?,
            (waits, wishes),
            ask,
            signers,
            |Heard { answer, via, at, .. }| {
                let proof = match answer {
                    State::Ended(proof) => *proof,
                    State::Withheld => return Err(FilingError::Withheld(name.into())),
                    State::Unproven { has_result: true } => return Err(without_report(name)),
                    State::Unproven { has_result } => return Err(unproven(name, has_result)),
                    State::Unopened | State::Running { .. } => {
                        return Err(FilingError::NotYet(format!("{name} has no result yet")));
                    }
                };
                let signers = self.take_proof(&via[at], name, kept.as_ref(), &proof)?;
                let (book, is_its) = match entitled(proof.clone()) {
                    Ok(entitled) => entitled,
                    Err(proven) => return Ok(Err(proven)),
                };
                let saved =
                    self.download((via, at), &format!("/v1/seats/{name}/report"), is_its, wishes)?;
                let garbled = || FilingError::Untrusted("the night's report is garbled".into());
                let saved = saved.ok_or_else(garbled)?;
                let night = self.adopt_ended((via, at), signers, &proof, wishes)?;
                self.keep(&night, REPORT, &saved)?;
                Ok(Ok((night, book, outputs(saved).ok_or_else(garbled)?)))
            },
        )?
    }
}

/// The book that earns a report, and the test of that report's bytes.
fn entitled(proof: SeatProof) -> Result<(Accepted, impl Fn(&[u8]) -> bool + Copy), FilingError> {
    let root = proof.root.statement.clone();
    let none = format!("no book of this filer's counted in {}, so it gets no report", root.session);
    if proof.leaf.is_some() && proof.book().is_none_or(|book| book.status != Status::Counted) {
        return Err(FilingError::Refused(none));
    }
    let book = Accepted::under(proof)?;
    let digest = root.report.ok_or_else(|| without_report(&root.session))?;
    Ok((book, move |bytes: &[u8]| Digest::of_bytes(Reported::DOMAIN, bytes) == digest))
}

fn without_report(night: &str) -> FilingError {
    FilingError::Refused(format!("the terms of {night} give filers no report"))
}

fn outputs(encoded: Vec<u8>) -> Option<Vec<Output>> {
    codec::decode(&encoded).map(Reported::outputs)
}
