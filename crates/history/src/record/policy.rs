//! A bank with a policy. Its owner appoints two persons, who then confirm whatever its jobs ask for. One of them also
//! tries to act alone, in each life of the node and after each result.

use super::{
    Bank, Run, TICK,
    api::{Session, refusal_of},
    client::Client,
    decisions::PROGRAM,
};
use crate::{
    event::Event,
    plan::{KEEP, KEYS, PRODUCTS, QUERY, STRICT_BANK},
    series::ROLLING_PROGRAM,
};
use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use std::thread;
use tidewater_folder::Policy;
use tidewater_lab::driver::{Driver, Line, Switchboard, pending};
use tidewater_node::api::{Phase, Right, TokenRequest};

/// Each token's name and person. The first and the last belong to one.
const TOKENS: [(&str, &str); 3] = [("anna", "anna"), ("ben", "ben"), ("spare", "Anna")];
/// The session that she approves, and nobody confirms.
const LONE_SESSION: &str = "alone";

#[derive(Deserialize)]
struct Decision {
    name: String,
}

#[derive(Deserialize)]
struct AuditCheck {
    faults: Vec<String>,
}

/// A token's secret. It follows from the name, so that a later recorder has it too.
fn secret(name: &str) -> String {
    format!("{name:->40}")
}

/// The tokens of two persons.
pub(super) fn approvers() -> Vec<String> {
    TOKENS[..2].iter().map(|(name, _)| secret(name)).collect()
}

/// A bank's `[policy]`.
pub(super) fn of(bank: usize) -> Policy {
    let programs = [PRODUCTS, KEYS, QUERY, ROLLING_PROGRAM, PROGRAM].map(Policy::digest_of);
    Policy {
        approvers: Some(2),
        programs: (bank == STRICT_BANK).then(|| programs.into()),
        keep: Some(KEEP.into()),
        ..Policy::default()
    }
}

/// Makes the persons' tokens, unless that is done. What does not succeed is tried again at the next step.
pub(super) fn appoint(bank: &Bank, owner: &tidewater_node::Client) -> Result<()> {
    let make = |(name, person): &(&str, &str)| {
        let request = TokenRequest {
            name: (*name).into(),
            rights: [Right::Read, Right::Approve].into(),
            token: Some(secret(name)),
            person: Some((*person).into()),
            ..TokenRequest::default()
        };
        owner.request_token(&request).is_ok()
    };
    let is_due = !bank.journal().has_persons && bank.is_current();
    if is_due && TOKENS.iter().all(make) { bank.note(Event::Appointed) } else { Ok(()) }
}

pub(super) fn work(run: &Run, bank: &Bank, switchboard: &Switchboard) -> Result<()> {
    run.wait_until(|| bank.journal().has_policy);
    let mut tried = None;
    while !run.has_ended() {
        switchboard.call(|line| {
            if tried != Some(line.life) || bank.journal().is_lone_try_due() {
                let AuditCheck { faults } = line.get("audit/verify")?;
                bank.note(Event::Audited { faults })?;
                bank.note(act_alone(line)?)?;
                tried = Some(line.life);
            }
            Ok(())
        })?;
        thread::sleep(2 * TICK);
    }
    Ok(())
}

fn act_alone(line: &Line) -> Result<Event> {
    let [first, _, spare] = TOKENS.map(|(name, _)| line.as_holder(&secret(name)));
    let source = json!({"name": "side.tw", "text": PROGRAM});
    let terms =
        json!({"name": LONE_SESSION, "program": {"custom": {"source": source, "tables": []}}});
    let asked = first.post::<Value>("sessions", &terms);
    let digest = asked.as_ref().err().and_then(pending).map(str::to_owned);
    let mut answers = vec![refusal_of(asked)?];
    if let Some(digest) = digest {
        for holder in [&spare, line] {
            answers.push(refusal_of(holder.send("POST", &format!("confirmations/{digest}"), ""))?);
        }
    }
    let decisions: Vec<Decision> = line.get("decisions")?;
    let is_decided = decisions.iter().any(|decision| decision.name == LONE_SESSION);
    Ok(Event::ActedAlone { answers, is_decided })
}

impl Client<'_> {
    /// Approves a night that the bank's policy forbids, and files for it, once the others have opened it.
    pub(super) fn defy_policy(
        &self,
        line: &Line,
        night: usize,
        session: Option<&Session>,
    ) -> Result<()> {
        let is_open = session.is_some_and(|session| session.phase >= Phase::Open);
        let has_policy = self.bank.journal().has_policy;
        if !is_open || !has_policy || self.diary(night).closed {
            return Ok(());
        }
        let approved = refusal_of(
            line.post::<Value>("sessions?allow_unaggregated=true", &self.terms(night, None)),
        )?;
        let filed = refusal_of(self.upload(night, 0)?.send(line, night, 0, true))?;
        self.bank.note(Event::Forbidden { night, answers: [approved, filed] })
    }
}
