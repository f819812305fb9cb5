//! When a node may send its credentials to its proxy, and when it fetches them again.
//!
//! Many refused logins can lock an account, so a refusal stops all dials for a while. But a proxy may also answer
//! so for an address that it forbids. That stops only the dials to that address, if it has never been reached and
//! others have.

use base64::{Engine, engine::general_purpose::STANDARD};
use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};
use tidewater_base::ProxyAnswer;
use tokio::time::Instant;
use zeroize::Zeroizing;

/// Credentials that were refused or not given are fetched again after this long, as they may have been changed.
const PAUSE: Duration = Duration::from_secs(10);
/// The same credentials are not tried for this long at an address that they were refused for. So the others get
/// their turn after a pause.
const HOLD: Duration = Duration::from_secs(30);

/// When a refusal came, and what the proxy answered.
type Refusal = (Instant, String);

#[derive(Default)]
pub(super) struct Login {
    /// The header line with the credentials, or why there is none.
    header: Option<Result<Zeroizing<String>, String>>,
    /// Since when the credentials have been in doubt.
    doubted: Option<Instant>,
    /// The last refusal that concerns all addresses.
    refused: Option<Refusal>,
    /// The last refusal of these credentials for each address.
    refused_for: HashMap<String, Refusal>,
    /// The addresses that the proxy has joined, and is not known to have forbidden since.
    allowed: HashSet<String>,
}

impl Login {
    pub fn is_to_be_fetched(&self, now: Instant) -> bool {
        self.header.is_none() || self.doubted.is_some_and(|since| now - since > PAUSE)
    }

    /// Takes what the command has printed.
    pub fn take(&mut self, credentials: Result<Zeroizing<String>, String>, now: Instant) {
        let header = credentials.map(|credentials| {
            let encoded = Zeroizing::new(STANDARD.encode(credentials.as_bytes()));
            Zeroizing::new(["Proxy-Authorization: Basic ", &encoded, "\r\n"].concat())
        });
        self.doubted = header.is_err().then_some(now);
        if self.header.as_ref() != Some(&header) {
            self.refused = None;
            self.refused_for.clear();
        }
        self.header = Some(header);
    }

    /// The header line, or why it may not be sent for this target now.
    pub fn header(&self, now: Instant, target: &str) -> Result<Zeroizing<String>, String> {
        let holds = [(self.refused.as_ref(), PAUSE), (self.refused_for.get(target), HOLD)];
        let held = holds.into_iter().find_map(|(it, hold)| it.filter(|(at, _)| now - *at <= hold));
        match held {
            Some((_, answered)) => Err(self.advice(target, answered)),
            None => self.header.clone().expect("it was fetched"),
        }
    }

    /// Whether a refusal for this target would say nothing of the credentials.
    fn is_of_address(&self, target: &str) -> bool {
        !self.allowed.is_empty() && !self.allowed.contains(target)
    }

    fn advice(&self, target: &str, answered: &str) -> String {
        match self.refused.is_none() && self.is_of_address(target) {
            true => format!("{answered}; have it allow this user to CONNECT to that address"),
            false => format!("{answered}, so it refuses what proxy_credentials_command prints"),
        }
    }

    /// Notes the proxy's answer for a target, which `answered` describes. Says what to do about a refusal.
    pub fn note(
        &mut self,
        now: Instant,
        target: &str,
        answer: ProxyAnswer,
        answered: String,
    ) -> Result<(), String> {
        let is_of_address = self.is_of_address(target);
        if answer == ProxyAnswer::WantsLogin || answer == ProxyAnswer::Forbidden && !is_of_address {
            self.doubted.get_or_insert(now);
        }
        match answer {
            ProxyAnswer::Joined => {
                self.allowed.retain(|other| !self.refused_for.contains_key(other));
                self.allowed.insert(target.into());
                self.refused_for.remove(target);
                self.refused = None;
                Ok(())
            }
            ProxyAnswer::WantsLogin => {
                let is_news =
                    !is_of_address && self.refused.replace((now, answered.clone())).is_none();
                let cause = self.advice(target, &answered);
                if is_news {
                    tracing::warn!("{cause}");
                }
                self.refused_for.insert(target.into(), (now, answered));
                Err(cause)
            }
            ProxyAnswer::Forbidden => {
                Err(format!("{answered}; have it allow CONNECT to that address"))
            }
            ProxyAnswer::Failed => Err(answered),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dials each of these targets every 8 s from a second of its own, for so many seconds. The command prints
    /// `password(second)`, and the proxy answers `status(second, target, is_right)`. Returns the seconds at which
    /// target 0 was joined, and the refusals.
    fn play(
        targets: u64,
        seconds: u64,
        password: impl Fn(u64) -> &'static str,
        status: impl Fn(u64, u64, &str) -> u16,
    ) -> (Vec<u64>, usize) {
        let (mut login, began) = (Login::default(), Instant::now());
        let (mut joined, mut refusals, mut sent) = (Vec::new(), 0, "");
        for second in 0..seconds {
            let now = began + Duration::from_secs(second);
            for target in (0..targets).filter(|target| target % 8 == second % 8) {
                if login.is_to_be_fetched(now) {
                    sent = password(second);
                    login.take(Ok(sent.to_owned().into()), now);
                }
                if login.header(now, &target.to_string()).is_ok() {
                    let answer = ProxyAnswer::of(status(second, target, sent));
                    let outcome = login.note(now, &target.to_string(), answer, String::new());
                    joined.extend((outcome.is_ok() && target == 0).then_some(second));
                    refusals += usize::from(outcome.is_err());
                }
            }
        }
        (joined, refusals)
    }

    #[test]
    fn forbidden_addresses_hold_up_no_other() {
        let (joined, _) = play(99, 200, |_| "", |_, target, _| if target == 0 { 200 } else { 407 });
        assert_eq!(joined, Vec::from_iter((0..200).step_by(8)));
    }

    #[test]
    fn an_address_that_becomes_forbidden_holds_up_the_others_once() {
        let status = |second, target, _: &str| if target == 1 && second > 40 { 407 } else { 200 };
        assert_eq!(play(2, 200, |_| "", status).0.len(), 200 / 8 - 1);
    }

    #[test]
    fn a_wrong_password_is_tried_once_in_a_pause_however_many_addresses_there_are() {
        for status in [401, 407] {
            let (_, refusals) = play(99, 200, |_| "", |_, _, _| status);
            assert!((10..=20).contains(&refusals), "{refusals}");
        }
    }

    #[test]
    fn a_new_password_is_taken_up_after_any_refusal() {
        let password = |second| if second < 50 { "old" } else { "new" };
        for refusal in [401, 403, 407] {
            let status =
                |second, _, sent: &str| if sent == password(second) { 200 } else { refusal };
            let (joined, _) = play(3, 100, password, status);
            assert!(joined.contains(&64), "{refusal}: {joined:?}");
        }
    }
}
