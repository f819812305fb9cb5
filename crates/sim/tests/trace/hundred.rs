//! The lots that 100 parties open and cut under the real limits. Many of the sizing rules bite only
//! at that size, which no simulated night reaches. The votes are scripted, and nothing is dealt.

use tidewater_algebra::{
    Pattern,
    ring::{Extent, Item, Modulus},
};
use tidewater_base::{Digest, Identity, Party, Roster};
use tidewater_protocol::{
    Cutoff, Ledger, Limits, Purpose, Terms, Vote, avss, ledger::Session, preprocessing,
};

const PARTIES: usize = 100;
/// The dealers whose dealings are acked. Five more post a header, and the rest are silent.
const PROMPT: usize = 85;

struct Script<'a> {
    roster: &'a Roster,
    ledger: Ledger,
}

impl Script<'_> {
    fn session(&self) -> &Session {
        self.ledger.sessions.values().next_back().expect("a session is open")
    }

    fn commit(&mut self, votes: impl IntoIterator<Item = (Party, Vote)>) {
        let encoded = votes.into_iter().map(|(author, vote)| (author, vote.encode()));
        self.ledger.apply(self.roster, &Limits::default(), &encoded.collect::<Vec<_>>());
    }

    /// A quorum casts each of these votes, in one commit.
    fn agree(&mut self, votes: Vec<Vote>) {
        let quorum = self.roster.committee().quorum();
        let by_quorum = |vote: Vote| (0..quorum).map(move |author| (author, vote.clone()));
        self.commit(votes.into_iter().flat_map(by_quorum));
    }

    fn open(&mut self, name: &str, cold: bool, count: u64) {
        let modulus = Modulus::ring(4);
        let triple = Item::Products { modulus, pattern: Pattern::TRIPLE };
        let items = [triple, Item::Digit(modulus), Item::Decimal(modulus)];
        let terms = Terms {
            screened: Default::default(),
            window_mib: 0,
            disk: Default::default(),
            name: name.into(),
            proposal: Digest::default(),
            cutoff: Cutoff::Manual,
            cold,
            shared: vec![Extent { modulus, len: 1 }],
            proof: None,
            demand: items.into_iter().map(|item| (item, count)).collect(),
            method: Digest::default(),
            filers: None,
            parts: Vec::new(),
            kept: Default::default(),
        };
        self.agree(Vote::approval(terms).into());
    }

    /// Takes the session's first lot as far as its cut.
    fn deal(&mut self) {
        let session = self.session();
        let id = session.id;
        let lot = *session.preprocessing.lots.keys().next().expect("a lot is open");
        let purpose = Purpose::Lot { lot, nonce: [0; 16] };
        let header = |dealer| {
            let seeded = session.shape(dealer, purpose).seeded_count(self.roster.committee());
            let digest = Digest::of("test", &dealer);
            let seeded = (0..seeded).collect();
            let deal = avss::Motion::Deal {
                purpose,
                seeded,
                header: digest,
                label: digest,
                revision: Default::default(),
            };
            (dealer, Vote::In(id, deal.into()))
        };
        self.commit((0..PROMPT + 5).map(header).collect::<Vec<_>>());
        let dealings = self.session().preprocessing.lots[&lot].dealings.values().take(PROMPT);
        let acks: Vec<_> = dealings.map(|it| Vote::In(id, avss::Motion::Ack(*it).into())).collect();
        let by_all = |ack: Vote| (0..PARTIES).map(move |author| (author, ack.clone()));
        self.commit(acks.into_iter().flat_map(by_all));
        self.agree(vec![Vote::In(id, preprocessing::Motion::SealLot(lot).into())]);
    }

    /// The newest session's lots, with a digest of their sizes.
    fn describe(&self) -> String {
        let lots = &self.session().preprocessing.lots;
        let sizes: Vec<_> = lots.values().map(|lot| format!("{:?}", lot.dealt)).collect();
        let digest = Digest::of("test", &sizes).to_string();
        let mut text = format!("{} lots ({})", lots.len(), &digest[..8]);
        for cut in lots.values().filter_map(|lot| lot.cut()) {
            text += &format!(", {} kings of {} bytes", cut.kings.len(), cut.candidates.bytes());
        }
        text
    }
}

/// One line for each size of night, warm and cold, with and without kings on probation.
pub fn decisions() -> Vec<String> {
    let roster = Identity::for_tests(PARTIES, 0).remove(0).roster;
    let mut lines = Vec::new();
    for (cold, bad_kings) in [(false, 0), (true, 0), (false, 10)] {
        for count in [300, 1_200, 5_000, 200_000, 5_000_000] {
            let mut script = Script { roster: &roster, ledger: Ledger::new(roster.committee()) };
            script.ledger.record.bad_kings = (0..bad_kings).collect();
            script.open("first", cold, count);
            let opened = script.describe();
            script.deal();
            let dealt = script.describe();
            assert!(dealt.contains("kings"), "no lot was cut: {dealt}");
            // This one is planned for the dealers that the first has shown to be prompt.
            script.open("second", cold, count);
            let next = script.describe();
            lines.push(format!(
                "{count} of each, cold {cold}, {bad_kings} bad kings: {opened}; then {dealt}; next {next}"
            ));
        }
    }
    lines
}
