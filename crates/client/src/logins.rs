//! Keeps an outsider from repeating a login that its proxy has refused, which could lock the firm's account.
//!
//! A proxy may answer alike for a wrong password and for an address that it forbids. So each listener that the user
//! has named gets one try. Of those that members have announced, only a few do until the password has passed.

use std::{
    collections::HashMap,
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};
use tidewater_base::ProxyAnswer;

/// How many logins may be refused or under way, before announced listeners wait for one to pass.
const DOUBTS: usize = 3;
/// A proxy refuses within this time. One that takes longer is busy with the address.
const REFUSING: Duration = Duration::from_secs(2);
/// A refusal is forgotten after this long, since a daily job runs for hours.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Logins {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Whether the login has passed since it was last refused for a listener that the user has named.
    has_passed: bool,
    under_way: usize,
    /// When it was refused for each address, and the library's words for that.
    refused: HashMap<String, (Instant, String)>,
}

/// What the proxy has answered, if that is why a connection failed. The library gives the status only as text.
pub(crate) fn answer_in(error: &ureq::Error) -> Option<(ProxyAnswer, &str)> {
    let ureq::Error::ConnectProxyFailed(said) = error else { return None };
    let status = said.get(said.len().checked_sub(3)?..)?;
    Some((ProxyAnswer::of(status.parse().ok()?), status))
}

impl Logins {
    /// Has the proxy `join` a connection to an address, unless it would refuse the login.
    pub fn attempt<T>(
        &self,
        address: &str,
        is_given: bool,
        join: impl FnOnce() -> Result<T, ureq::Error>,
    ) -> Result<T, ureq::Error> {
        const POISON: &str = "nothing panics under this lock";
        let waits = |state: &mut State| {
            let doubts = state.refused.len() + state.under_way;
            !is_given && !state.has_passed && state.under_way > 0 && doubts >= DOUBTS
        };
        let state = self.state.lock().expect(POISON);
        let (mut state, _) = self.changed.wait_timeout_while(state, REFUSING, waits).expect(POISON);
        state.refused.retain(|_, (at, _)| at.elapsed() < MEMORY);
        let is_spent = !is_given && !state.has_passed && state.refused.len() >= DOUBTS;
        let any = state.refused.values().next().filter(|_| is_spent);
        if let Some((_, said)) = state.refused.get(address).or(any) {
            return Err(ureq::Error::ConnectProxyFailed(said.clone()));
        }
        state.under_way += 1;
        drop(state);

        let outcome = join();
        let mut state = self.state.lock().expect(POISON);
        state.under_way -= 1;
        state.has_passed |= outcome.is_ok();
        if let Some((ProxyAnswer::WantsLogin, status)) = outcome.as_ref().err().and_then(answer_in)
        {
            state.has_passed &= !is_given;
            state.refused.insert(address.into(), (Instant::now(), status.into()));
        }
        self.changed.notify_all();
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[test]
    fn a_wrong_password_is_sent_a_few_times_and_forbidden_addresses_bar_no_other() {
        for status in [401, 407] {
            let (logins, sent) = (Logins::default(), AtomicUsize::new(0));
            let refuse = || -> Result<(), _> {
                sent.fetch_add(1, Relaxed);
                Err(ureq::Error::ConnectProxyFailed(format!("proxy server responded {status}")))
            };
            for address in (0..34).chain(0..34) {
                let refusal = logins.attempt(&address.to_string(), false, refuse).unwrap_err();
                assert_eq!(answer_in(&refusal).unwrap().0, ProxyAnswer::WantsLogin);
            }
            assert_eq!(sent.load(Relaxed), DOUBTS);
            assert!(logins.attempt("given", true, || Ok(())).is_ok());
            assert!(logins.attempt("33", false, || Ok(())).is_ok());
            assert!(logins.attempt("0", false, || Ok(())).is_err());
        }
    }
}
