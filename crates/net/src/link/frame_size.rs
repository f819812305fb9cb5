//! Finds the longest frame that a path carries.

use std::time::{Duration, Instant};

/// The IP packets that are tried: the least that IPv6 allows, common tunnels, Ethernet, and jumbo.
const MTUS: [usize; 5] = [1280, 1400, 1450, 1500, 9000];
/// A search takes this many rounds, in case probes are lost, and is repeated after a rest.
const ROUNDS: u32 = 3;
const REST: Duration = Duration::from_secs(300);
/// The length in use is probed this often, until one probe has passed. By the end of the patience,
/// a peer that is only dead or paused has lost its link or answered.
const RETRY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct FrameSize {
    pub len: usize,
    /// What IP and UDP take of a packet, unless the size was configured.
    headers: Option<usize>,
    rounds: u32,
    next_round: Instant,
    /// Something of at least this length has passed, and nothing has cast doubt on that.
    proven: bool,
    /// Since when it has been probed in vain.
    unanswered: Option<Instant>,
}

impl FrameSize {
    /// The handshake's packets are about as long as these frames, and so prove them.
    pub fn fixed(now: Instant, len: usize) -> Self {
        Self { len, headers: None, rounds: 0, next_round: now, proven: true, unanswered: None }
    }

    pub fn unknown(now: Instant, headers: usize) -> Self {
        Self { headers: Some(headers), proven: false, ..Self::fixed(now, MTUS[0] - headers) }
    }

    fn longer(&self) -> impl Iterator<Item = usize> + use<> {
        let headers = self.headers;
        let len = self.len;
        MTUS.into_iter().filter_map(move |mtu| Some(mtu - headers?)).filter(move |&it| it > len)
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.next_round <= now && (!self.proven || self.longer().next().is_some())
    }

    /// The lengths to probe now. An answer takes about `wait`.
    pub fn probes(&mut self, now: Instant, wait: Duration) -> impl Iterator<Item = usize> + use<> {
        self.rounds += 1;
        let rest = if self.proven { REST } else { RETRY.max(wait) };
        self.next_round = now + if self.rounds.is_multiple_of(ROUNDS) { rest } else { wait };
        if !self.proven {
            self.unanswered.get_or_insert(now);
        }
        (!self.proven).then_some(self.len).into_iter().chain(self.longer())
    }

    /// Whether the path seems to drop frames of the length in use, and so every long message.
    pub fn is_too_long(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|since| now - since > PATIENCE)
    }

    /// Notes that the peer got a probe of this length.
    pub fn confirm(&mut self, len: usize) {
        self.len = self.longer().find(|&tried| tried == len).unwrap_or(self.len);
        if len >= self.len {
            self.proven = true;
            self.unanswered = None;
        }
    }

    /// Starts again from the least, since the path may have stopped carrying long frames.
    pub fn doubt(&mut self, now: Instant) {
        let fresh =
            self.headers.map_or(Self::fixed(now, self.len), |headers| Self::unknown(now, headers));
        *self = Self { proven: false, unanswered: self.unanswered, ..fresh };
    }
}
