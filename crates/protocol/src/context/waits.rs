//! Every wait of the engine, with its length and its reason.
//!
//! A wait only ever saves work, so parties need not agree on any of them. Lengths are in graces, the
//! unit of patience in [`Tuning`](crate::Tuning). Some grow by a part of the time that their step has
//! taken so far, which shows how loaded the links and machines are.

use super::cx::Cx;
use std::time::Duration;

/// Declares [`Wait`] from one table of names and lengths.
macro_rules! waits {
    ($($(#[$reason:meta])* $name:ident = $graces:literal $(+ elapsed * $part:literal)?;)*) => {
        /// A named wait.
        #[derive(Clone, Copy)]
        pub(crate) enum Wait {
            $($(#[$reason])* $name,)*
        }

        impl Wait {
            pub fn length(self, grace: Duration) -> Duration {
                grace.mul_f64(match self {
                    $(Self::$name => $graces,)*
                })
            }

            /// The wait's length in a step that has taken this long so far. An outage is no load,
            /// so only the time since the last one counts.
            pub fn after(self, cx: &Cx, elapsed: Duration) -> Duration {
                let part: Option<f64> = match self {
                    $(Self::$name => None$(.or(Some($part)))?,)*
                };
                let elapsed = elapsed.min(cx.now() - cx.io.quorum_back).min(cx.wait(Self::Longest));
                cx.wait(self) + elapsed.mul_f64(part.unwrap_or(0.0))
            }
        }
    };
}

waits! {
    // Dealing.
    /// The next lot is dealt once the uplink needs no longer than this for its book and its stock.
    /// That covers the dealing's computation, and the turn before it.
    Unsent = 0.5;
    /// No lot is dealt while the uplink needs longer than this for what is queued. It would be
    /// sealed without that dealing. A bank whose own book needs this long also helps with no check.
    Backlog = 3.0;
    /// No step of a lot is taken while the bank's long book is still being proven this long after t+1
    /// others have been. Until then the stock keeps the links busy.
    OwnProof = 2.0 + elapsed * 0.5;
    /// Nor while pieces of that book have been in the making for this long.
    /// Among 100 members, those in the making take about two seconds of one core.
    OwnPieces = 3.0;
    /// For more parties to order the same piece of a long book. It is about the time between two orders of one party.
    Abreast = 2.0;
    /// For a late book to move on, before other work gets its turn again. Its peers first check their slips.
    OwnBook = 10.0;
    /// Between two looks at a full uplink, which gives no sign when it has drained.
    BacklogPoll = 0.25;
    /// A peer that has sent no packet for this much longer than a quorum is taken for dead. Its
    /// link would last for seconds more, and an idle one carries a packet every second and a half.
    Death = 1.75;
    /// A party that has started four times within this is [restless](super::restless).
    Restless = 120.0;
    /// For the others' lots to move on, beyond two trips, before a [bystander](crate::preprocessing::bystander) helps.
    Bystander = 1.0;
    /// Before dispersing for the dead ahead of a quorum of acks. A party that has just started has
    /// few links yet.
    Gone = 0.5;
    /// After a quorum of acks, for those of parties that are unlikely to give one.
    Holdouts = 0.25;
    /// For all the last acks together, beyond the wait for one.
    LastAcks = 0.0 + elapsed * 2.0;
    /// The most that the wait for an ack grows to save a dispersal. One that is coming is here by then.
    Thrift = 4.0;
    /// Between naming a dispersal and sending its fragments. The vote is in the log meanwhile, and
    /// an ack that comes first saves them.
    Cancellation = 0.75;
    /// Between two bitmaps of acks for books. The log charges far more for a vote than for a bit.
    Acks = 0.1;

    // Complaints and repairs.
    /// Between a failed check and its complaint, so that a faulty machine fails other checks first.
    ComplaintHold = 0.25;
    /// Before repairing lost shares whose dealer is away or has lost them too. It may come back.
    Hopeless = 2.0;
    /// Before repairing shares that are missing for any other reason. A repair is dear.
    Overdue = 40.0;
    /// Before seconding a request beyond a ration. It doubles with each time that the party has had the same.
    Plea = 2.5;

    // Fetching.
    /// With no answer from the peers that were asked for a header or fragments, before asking more.
    Canvass = 2.0;
    /// Between two looks for room to rebuild a blob in, or to check a long book.
    Room = 0.25;
    /// For a proposal or a result from one peer, before asking another as well.
    Source = 3.0;
    /// The same for a small piece of a record. A second copy costs little, and a node files no book until it has them all.
    SmallPiece = 1.0;
    /// Between two publications of a series, or two of one bank's deposits, and again for each MiB of the first.
    Version = 1.0;
    /// Before the seal, for the next piece of a long Δ from its dealer, before rebuilding that Δ from fragments.
    Piece = 10.0;
    /// For a product from its king, before rebuilding it from fragments.
    Product = 3.0;

    // Lots.
    /// For one more dealer or king, when at most t are unfinished.
    Straggler = 1.0 + elapsed * 0.125;
    /// For one more king, when more than t are unfinished.
    Majority = 3.0 + elapsed * 0.5;
    /// For one more whole answer, before a king asks others or gives up.
    Answers = 1.0 + elapsed * 0.25;
    /// For the last digests, when a king's answers agree but a few liars could have faked that.
    Confirmation = 0.25;
    /// For other lots whose checks are about to end, so that their grades share a block. The first
    /// vote wakes an idle log, and the next block is a round later.
    Grades = 0.1;
    /// For the last seeds of a burnt lot, before their dealings are exposed. That is dear.
    Seeds = 1.5;
    /// For an audit that stands still, before a king gives up the slices that it could have saved.
    Audit = 10.0;
    /// Before a party says that it cannot regain lost stock whose dealer is away. It may come back.
    Stranded = 10.0;
    /// The stock is not made anew this close to the cut-off, or twice as close as it took to make.
    /// The result would come later for certain, to spare it a risk.
    Restock = 60.0;

    // Opening.
    /// A peer that has sent no packet for this much longer than a quorum is not relied on for a
    /// row or an ack. While the log is busy, every live one sends more often.
    Silence = 0.5;
    /// After the cut-off, the links are watched for so long for peers that fall silent. Nothing else
    /// wakes a party while the log orders the seal.
    Vigil = 3.0;
    /// Between two such looks.
    VigilPoll = 0.1;
    /// For rows that are still on their way when 2t+1 have answered. Digests outrun rows.
    MissingRows = 0.5;
    /// The same in a step of the evaluation, beyond the time that the rows need on the links.
    UrgentRows = 0.12;
    /// When enough rows have come and do not decode, for the spares that may settle it.
    WrongRows = 0.25;
    /// Before even proven liars are asked, in case too many others are away.
    LastResort = 10.0;

    // Filers.
    /// For more books to share a fold, which costs as much as several of them.
    Tranche = 20.0;
    /// This long before the cut-off, books no longer wait for others.
    LastCall = 60.0;
    /// For a quorum of signatures on a filer's receipt, before others get their turn. The filer asks again.
    Receipt = 30.0;

    // Sessions and results.
    /// The most that a vote to seal comes ahead of a timed cut-off. Liars can lengthen the trips that it
    /// goes by, and then let the seal through at once. It is under the nearest members' trip across the world,
    /// since far members that vote sooner than those cost the log a hop. See `journal/early-seal.md`.
    Early = 0.9;
    /// For the peers' clocks to be compared again, before this party's ends an approval.
    Clocks = 15.0;
    /// For the remaining books of a late session, once a quorum has filed. What held up those banks
    /// has probably held up the rest.
    Latecomers = 300.0;
    /// For the remaining members' pads for a query, once a quorum has dealt theirs.
    Pads = 10.0;
    /// A query lets a night go first whose cut-off is this near. That is about as long as a large one takes.
    Query = 120.0;
    /// For a sealed session to end without a member that has no disk for it, before later sessions
    /// give their stock up. That stock must then be made again.
    MakeWay = 20.0;
    /// For a sealed session to be decided, before a party asks for its peers' warrants, or polls after
    /// a start. Most nights have ended by then, and a poll stops the peers from signing ahead.
    Undecided = 3.0;
    /// For this party's own evaluation, which is usually about to finish, before it fetches an outcome
    /// that is fixed or has a warrant. A certified one it fetches at once.
    OwnOutcome = 0.5;
    /// With no more of a result from the members that may have it, before turning to the next one.
    /// Also between two searches for the results that were passed over like that.
    Discarded = 60.0;
    /// Between two searches for results that every member has said that it lacks.
    Unkept = 86400.0;
    /// Between reading two pieces of records for damage.
    Scrub = 1.0;
    /// For the last t peers' records, before a bank raises its floor. It is slack for more than t faults.
    Floor = 60.0;

    // Standing orders.
    /// Between two rounds through the bank's orders, while the ledger has no news for them.
    Round = 1.0;
    /// Before an order tries a night again after a refusal, which is likely to last. Each try compiles the job.
    Refused = 15.0;

    // Stalls.
    /// The most of a step's time that lengthens a wait. Members may hang while their links stay up.
    Longest = 600.0;
    /// Before a session that stands still is reported as stalled.
    Report = 10.0;
    /// Before voting to replace a tainted first attempt that stands still. Each later one waits
    /// twice as long, unless a conviction or a stranded party ended the one before.
    Stall = 20.0;
}
