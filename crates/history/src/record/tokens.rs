//! A bank's owner, who makes and ends a token for each result, and then puts a backup of `tokens.json`
//! back. The ended tokens' holders try them again in each life of the node and under each roster, from
//! its first moment.

use super::{Bank, Run, TICK, policy};
use crate::{
    command::ignore_absence,
    event::{Event, TokenStep},
};
use anyhow::Result;
use std::{collections::BTreeSet, fs, thread, time::Duration};
use tidewater_base::Revision;
use tidewater_lab::driver::Switchboard;
use tidewater_node::{
    Client, ClientError,
    api::{Code, Grant, NewToken, Problem, Right},
};

/// How long a request waits, so that the end of the run is noticed.
const WAIT: Duration = Duration::from_secs(2);

struct Owner<'a> {
    bank: &'a Bank<'a>,
    node: Client,
    /// Each token's number, with the life and the era in which the node has judged it.
    tried: BTreeSet<(usize, usize, Option<usize>)>,
}

pub(super) fn work<'a>(run: &Run, bank: &'a Bank<'a>, switchboard: &Switchboard) -> Result<()> {
    let node = Client::for_folder(&bank.folder).within(2 * WAIT).deciding_within(WAIT);
    let mut owner = Owner { bank, node, tried: BTreeSet::new() };
    while !run.has_ended() {
        if let Some(life) = switchboard.call(|line| Ok(line.life))? {
            // The backup of `tokens.json` that it puts back must have the persons.
            if run.plan.has_policy(bank.index) {
                policy::appoint(bank, &owner.node)?;
            }
            owner.step(life)?;
        }
        thread::sleep(2 * TICK);
    }
    Ok(())
}

/// A token whose secret follows from its number, so that a later recorder can repeat each request.
fn token(number: usize, revision: Revision) -> NewToken {
    let grant = Grant { name: format!("job-{number}"), rights: [Right::Read].into() };
    NewToken { grant, token: format!("{number:032}-{revision}") }
}

impl Owner<'_> {
    fn step(&mut self, life: usize) -> Result<()> {
        let journal = self.bank.journal();
        let (ended, era, is_due) = (journal.tokens_ended, journal.era, journal.is_token_due());
        drop(journal);
        for number in 0..ended {
            if !self.tried.contains(&(number, life, era)) && self.try_out(number)? {
                self.tried.insert((number, life, era));
            }
        }
        if is_due { self.make_and_end(ended) } else { Ok(()) }
    }

    /// Says whether the node could tell.
    fn try_out(&self, number: usize) -> Result<bool> {
        let holder = Client::for_token(&self.bank.folder, &token(number, Revision::FIRST).token);
        match holder.within(WAIT).audit(0).map_err(|error| error.code()) {
            Ok(_) => self.note(number, TokenStep::Works)?,
            Err(Some(Code::Unauthorized)) => self.note(number, TokenStep::Refused)?,
            Err(code) => return Ok(code == Some(Code::Forbidden)),
        }
        Ok(true)
    }

    /// What does not succeed is tried again at the next step.
    fn make_and_end(&self, number: usize) -> Result<()> {
        match self.set(&self.node, &token(number, Revision::FIRST)).map_err(|error| error.code()) {
            Ok(_) => {
                self.note(number, TokenStep::Made)?;
                self.try_out(number)?;
            }
            // An earlier try has ended it.
            Err(Some(Code::Taken)) => {}
            Err(_) => return Ok(()),
        }
        let path = self.bank.folder.path().join("tokens.json");
        let backup = path.with_extension("backup");
        // A power loss would otherwise leave an empty file. A restore of the folder may take either away.
        ignore_absence(fs::copy(&path, &backup).and_then(|_| fs::File::open(&backup)?.sync_all()))?;
        self.note(number, TokenStep::Ending)?;
        if self.end(number).is_ok() {
            ignore_absence(fs::rename(backup, path))?;
            self.note(number, TokenStep::Ended)?;
        }
        Ok(())
    }

    /// Every other token is replaced, and the rest are revoked.
    fn end(&self, number: usize) -> Result<(), ClientError> {
        let next = token(number, Revision::SECOND);
        match number % 2 {
            0 => self.node.revoke_token(&next.grant.name),
            _ => self.set(&self.node.clone().with_revision(Revision::SECOND), &next),
        }
    }

    /// Under a policy, a second person confirms it.
    fn set(&self, node: &Client, token: &NewToken) -> Result<(), ClientError> {
        let pending = match node.set_token(token) {
            Err(ClientError::Refused(Problem { pending: Some(digest), .. })) => *digest,
            answer => return answer.map(drop),
        };
        let second = Client::for_token(&self.bank.folder, &policy::approvers()[0]);
        second.within(2 * WAIT).deciding_within(WAIT).confirm(pending).map(drop)
    }

    fn note(&self, number: usize, step: TokenStep) -> Result<()> {
        self.bank.note(Event::Token { number, step })
    }
}
