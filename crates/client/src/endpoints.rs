//! A call for each endpoint.

use crate::{CSV, Client, ClientError, DONE, JSON, escape, http::Result};
use std::{fmt::Display, time::Duration};
use tidewater_api::*;
use tidewater_base::{Digest, Manifest};
use tidewater_program::Outcome;
use tidewater_protocol::Certificate;
use tidewater_tables::Source;
use ureq::http::Method;

const BYTES: &str = "application/octet-stream";
const XLSX: &str = "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet";

impl Client {
    /// The node's status.
    pub fn status(&self) -> Result<Status> {
        self.get("/v1/status")
    }

    /// The node's status, once it is at least this ready.
    pub fn wait_status(&self, until: Readiness, wait: Duration) -> Result<Status> {
        self.poll(&format!("/v1/status?until={}&", word(until)), wait)
    }

    /// What a session would reveal and cost. Nothing is approved.
    pub fn preview(&self, request: &SessionRequest) -> Result<Preview> {
        self.send_json(self.request(Method::POST, "/v1/preview"), request)
    }

    /// Approves a session.
    pub fn approve(&self, request: &SessionRequest) -> Result<Preview> {
        self.send_json(self.decision(Method::POST, "/v1/sessions"), request)
    }

    /// The same, unless its terms are no longer those of the preview with this digest.
    pub fn approve_seen(&self, request: &SessionRequest, proposal: Digest) -> Result<Preview> {
        self.send_json(
            self.decision(Method::POST, &format!("/v1/sessions?proposal={proposal}")),
            request,
        )
    }

    /// The terms that members have approved for a session, and how they differ from others.
    pub fn terms(&self, name: &str, request: &TermsRequest) -> Result<Terms> {
        self.send_json(self.request(Method::POST, &session(name, "/terms")), request)
    }

    /// Where a session stands.
    pub fn session(&self, name: &str) -> Result<Progress> {
        self.get(&session(name, ""))
    }

    /// Where a session stands, once it has reached a milestone. See [`Progress::has_reached`].
    pub fn wait_session(&self, name: &str, until: Milestone, wait: Duration) -> Result<Progress> {
        self.poll(&session(name, format_args!("?until={}&", word(until))), wait)
    }

    /// Checks a book in one CSV file. Nothing is saved or shared.
    pub fn check_csv(&self, name: &str, file: &Source) -> Result<BookCheck> {
        let path = session(name, format_args!("/check?{}", describe(file)));
        self.send_csv(self.request(Method::POST, &path), &file.bytes)
    }

    /// Checks a book. Nothing is saved or shared.
    pub fn check(&self, name: &str, book: &Book) -> Result<BookCheck> {
        self.send_json(self.request(Method::POST, &session(name, "/check")), book)
    }

    /// Submits or corrects a book in one CSV file. With its `key`, a UUID, any token can repeat it.
    pub fn submit_csv(&self, name: &str, file: &Source, key: Option<&str>) -> Result<Submitted> {
        let path = session(name, format_args!("/submissions?{}", describe(file)));
        self.send_csv(self.submission(&path, key), &file.bytes)
    }

    /// Submits or corrects a book. With its `key`, a UUID, any token can repeat it.
    pub fn submit(&self, name: &str, book: &Book, key: Option<&str>) -> Result<Submitted> {
        self.send_json(self.submission(&session(name, "/submissions"), key), book)
    }

    /// The same for bare figures, in the order of this proposal and this roster.
    pub fn submit_figures(
        &self,
        name: &str,
        figures: Vec<i128>,
        (proposal, roster): (Digest, Digest),
        key: Option<&str>,
    ) -> Result<Submitted> {
        let path = session(name, format_args!("/submissions?proposal={proposal}&roster={roster}"));
        self.send_json(self.submission(&path, key), &Book::Figures(figures))
    }

    /// This bank's submissions to a session, oldest first.
    pub fn submissions(&self, name: &str) -> Result<Vec<Submission>> {
        self.get(&session(name, "/submissions"))
    }

    /// Which of this bank's books counts in a session.
    pub fn own_book(&self, name: &str) -> Result<OwnBook> {
        self.get(&session(name, "/book"))
    }

    /// The same, or else the last receipt of a bank that has left without the result.
    pub fn own_book_or_last(&self, name: &str) -> Result<OwnBook> {
        self.get(&session(name, "/book?or_last=true"))
    }

    /// The standing order whose layout would read a book for this session now.
    pub fn order_for(&self, name: &str) -> Result<BookOrder> {
        self.get(&session(name, "/book/order"))
    }

    /// A submission, once it is no longer being dealt.
    pub fn wait_submission(&self, name: &str, version: u32, wait: Duration) -> Result<Submission> {
        self.poll(&session(name, format_args!("/submissions/{version}?")), wait)
    }

    /// The same for a book that this client submitted. It never gives another book's receipt.
    pub fn wait_submitted(
        &self,
        name: &str,
        own: &Submitted,
        wait: Duration,
    ) -> Result<Submission> {
        let found = self.wait_submission(name, own.version, wait)?;
        if found.id != own.id && found.id.is_some() {
            let cause = "the node has lost this submission, and another book has its version";
            return Err(ClientError::Refused(Problem::new(Code::NotFound, cause)));
        }
        Ok(found)
    }

    /// Whether a book that this client submitted counts, once there is more to do than wait.
    pub fn wait_verdict(
        &self,
        name: &str,
        own: &Submitted,
        goal: BookGoal,
        wait: Duration,
    ) -> Result<BookVerdict> {
        let id = own.id.as_ref().map(|id| format!("id={}&", escape(id))).unwrap_or_default();
        let rest = format!("/submissions/{}/verdict?{id}until={}&", own.version, word(goal));
        self.poll(&session(name, rest), wait)
    }

    /// What shows that the receipt of the book that counts is for that book.
    pub fn book_proof(&self, name: &str) -> Result<BookProof> {
        self.get(&session(name, "/proof"))
    }

    /// Gives this bank's word that a session's manual cut-off has come.
    pub fn cut_off(&self, name: &str) -> Result<()> {
        self.act(Method::POST, &session(name, "/cutoff"))
    }

    /// Votes to move a session's timed cut-off to this many seconds since the Unix epoch.
    pub fn extend(&self, name: &str, cutoff_unix_s: u64) -> Result<()> {
        let request = self.decision(Method::POST, &session(name, "/extend"));
        self.send_as_json(request, &ExtendRequest { cutoff_unix_s }, DONE).map(drop)
    }

    /// Votes to cancel a session that is not sealed.
    pub fn cancel(&self, name: &str) -> Result<()> {
        self.act(Method::POST, &session(name, "/cancel"))
    }

    /// Votes to abandon a sealed session that cannot finish, or withdraws that vote.
    pub fn abandon(&self, name: &str, withdraw: bool) -> Result<()> {
        self.act(if withdraw { Method::DELETE } else { Method::POST }, &session(name, "/abandon"))
    }

    /// Votes to give up a sealed session's outputs for readers, or withdraws that vote.
    pub fn forget(&self, name: &str, withdraw: bool) -> Result<()> {
        self.act(if withdraw { Method::DELETE } else { Method::POST }, &session(name, "/forget"))
    }

    /// This bank's decisions that can be ended.
    pub fn decisions(&self) -> Result<Vec<ListedDecision>> {
        self.get("/v1/decisions")
    }

    /// The same, as far as the node knows them, even while it is catching up.
    pub fn known_decisions(&self) -> Result<Vec<ListedDecision>> {
        self.get("/v1/decisions?stale=true")
    }

    /// The kept nights, in the order of their opening.
    pub fn kept(&self) -> Result<Vec<KeptNight>> {
        self.get("/v1/kept")
    }

    /// The standing orders, by their prefixes.
    pub fn schedules(&self) -> Result<Vec<Schedule>> {
        self.get("/v1/schedules")
    }

    /// The bank's one standing order, if it has any. It is refused if there are several.
    pub fn schedule(&self) -> Result<Option<Schedule>> {
        self.get("/v1/schedule")
    }

    /// The standing order of a prefix, if there is one.
    pub fn schedule_of(&self, prefix: &str) -> Result<Option<Schedule>> {
        self.get(&format!("/v1/schedule?prefix={}", escape(prefix)))
    }

    /// Sets the standing order of a prefix.
    pub fn set_schedule(&self, request: &ScheduleRequest) -> Result<Schedule> {
        self.send_json(self.decision(Method::PUT, "/v1/schedule"), request)
    }

    /// The same, unless this revision of the order or a later one has been cleared, or the request no longer comes to
    /// the order that a preview has `shown`.
    pub fn replace_schedule(
        &self,
        request: &ScheduleRequest,
        first: u64,
        shown: Option<Digest>,
    ) -> Result<Schedule> {
        let shown = shown.map(|digest| format!("&order={digest}")).unwrap_or_default();
        let path = format!("/v1/schedule?replaces={first}{shown}");
        self.send_json(self.decision(Method::PUT, &path), request)
    }

    /// What an order's nights would reveal and cost.
    pub fn preview_schedule(&self, request: &ScheduleRequest) -> Result<Preview> {
        self.send_json(self.request(Method::POST, "/v1/schedule/preview"), request)
    }

    /// A series, with the night of this name or else the last that has been due.
    pub fn series(&self, prefix: &str, session: Option<&str>) -> Result<SeriesState> {
        let query = session.map(|name| format!("?session={}", escape(name)));
        self.get(&format!("/v1/series/{}{}", escape(prefix), query.unwrap_or_default()))
    }

    /// Publishes tables for a series whose publisher is this member, and waits until they are in force.
    pub fn publish(&self, prefix: &str, request: &PublishRequest) -> Result<SeriesState> {
        let path = format!("/v1/series/{}/publications", escape(prefix));
        self.send_json(self.decision(Method::POST, &path), request)
    }

    /// How a publication differs from the last reviewed tables.
    pub fn publication(&self, prefix: &str, revision: u64, files: bool) -> Result<Review> {
        self.get(&format!("/v1/series/{}/publications/{revision}?files={files}", escape(prefix)))
    }

    /// Reviews a publication, as it was read.
    pub fn review(&self, prefix: &str, Review { publication, terms, .. }: &Review) -> Result<()> {
        let (prefix, PublicationState { revision, digest, .. }) = (escape(prefix), publication);
        self.act(
            Method::POST,
            &format!(
                "/v1/series/{prefix}/publications/{revision}/review?digest={digest}&terms={terms}"
            ),
        )
    }

    /// Ends the bank's one standing order. It is refused if there are several.
    pub fn clear_schedule(&self) -> Result<()> {
        self.act(Method::DELETE, "/v1/schedule")
    }

    /// Ends the standing order of a prefix. Sessions that it has approved go on.
    pub fn clear_schedule_of(&self, prefix: &str) -> Result<()> {
        self.act(Method::DELETE, &format!("/v1/schedule?prefix={}", escape(prefix)))
    }

    /// The results in delivery order from index `from` on, once there is one.
    pub fn results(&self, from: u64, wait: Duration) -> Result<Vec<ResultSummary>> {
        self.poll(&format!("/v1/results?from={from}&"), wait)
    }

    /// The session of the date that it was so long ago in an order's time zone, even if it is sealed.
    pub fn tonight(&self, prefix: &str, ago: Duration) -> Result<Tonight> {
        self.get(&format!("/v1/tonight/{}?ago_s={}", escape(prefix), ago.as_secs()))
    }

    /// Every result, with its cut-off.
    pub fn listed_results(&self) -> Result<Vec<ListedResult>> {
        self.get("/v1/results")
    }

    /// The bank's sealed records, in the order in which they are put back.
    pub fn records(&self) -> Result<Vec<SealedRecord>> {
        self.get("/v1/records")
    }

    /// One of them, as an age file.
    pub fn record(&self, id: &str) -> Result<Vec<u8>> {
        self.fetch(&format!("/v1/records/{}", escape(id)), BYTES)
    }

    /// Has the node seal all its records to its present recovery keys, and waits for a quorum to store them.
    /// With `give_up` it discards those that it cannot.
    pub fn reseal_records(&self, give_up: bool) -> Result<()> {
        let path = if give_up { "/v1/records/reseal?give_up=true" } else { "/v1/records/reseal" };
        self.send(self.decision(Method::POST, path), &[], Duration::ZERO, DONE).map(drop)
    }

    /// Hands the node what a record holds, or what several do, one after another.
    pub fn restore_record(&self, opened: &[u8]) -> Result<()> {
        let request = self.request(Method::POST, "/v1/records").header("content-type", BYTES);
        self.send(request, opened, Duration::ZERO, DONE).map(drop)
    }

    /// A result in brief: its contributors, its alerts and the names of its tables.
    pub fn overview(&self, name: &str) -> Result<Overview> {
        self.get(&result(name, ""))
    }

    /// All tables of a result as JSON, with the secret keys of any book.
    pub fn labelled_json(&self, name: &str, book: Option<&Book>) -> Result<Vec<u8>> {
        self.fetch_for(book, &result(name, "/tables"), JSON)
    }

    /// One table of a result, such as `cells`, as CSV.
    pub fn table_csv(&self, name: &str, table: &str) -> Result<Vec<u8>> {
        self.labelled_csv(name, table, None)
    }

    /// The same, with the secret keys of any book.
    pub fn labelled_csv(&self, name: &str, table: &str, book: Option<&Book>) -> Result<Vec<u8>> {
        self.fetch_for(book, &result(name, format_args!("/tables/{}", escape(table))), CSV)
    }

    /// This bank's report on a result, or a part of it.
    pub fn report(&self, name: &str, wanted: &Selection) -> Result<Report> {
        self.get(&report(name, "", wanted))
    }

    /// The report's rows, as CSV.
    pub fn report_csv(&self, name: &str, wanted: &Selection) -> Result<Vec<u8>> {
        self.fetch(&report(name, ".csv", wanted), CSV)
    }

    /// The report and every table, as an xlsx workbook.
    pub fn workbook(&self, name: &str, wanted: &Selection) -> Result<Vec<u8>> {
        self.fetch(&report(name, ".xlsx", wanted), XLSX)
    }

    /// A result as scaled integers, with this bank's private outputs in clear.
    pub fn outcome(&self, name: &str) -> Result<Outcome> {
        self.get(&result(name, "/outcome"))
    }

    /// A result's certificate.
    pub fn certificate(&self, name: &str) -> Result<Certificate> {
        self.get(&result(name, "/certificate"))
    }

    /// A result with everything needed to verify it offline.
    pub fn evidence(&self, name: &str) -> Result<Evidence> {
        self.get(&result(name, "/evidence"))
    }

    /// The evidence, as JSON.
    pub fn evidence_json(&self, name: &str) -> Result<Vec<u8>> {
        self.fetch(&result(name, "/evidence"), JSON)
    }

    /// The node's signature on a result's private tables.
    pub fn private_proof(&self, name: &str) -> Result<PrivateProof> {
        self.labelled_proof(name, None)
    }

    /// The same, with the secret keys of any book in those tables.
    pub fn labelled_proof(&self, name: &str, book: Option<&Book>) -> Result<PrivateProof> {
        crate::parse(&self.fetch_for(book, &result(name, "/private"), JSON)?)
    }

    /// The consortium's rosters, oldest first. See [`verify_lineage`].
    pub fn rosters(&self) -> Result<Vec<Epoch>> {
        self.get("/v1/rosters")
    }

    /// Approves the next roster. With its succession, as another member's [`Client::rosters`] lists
    /// it, a node that missed the handover follows it.
    pub fn hand_over(&self, next: &Epoch) -> Result<RosterChange> {
        self.hand_over_despite(next, false, false)
    }

    /// The same, with `force` although its time is near a cut-off, and with `forget_kept` although it ends kept nights.
    pub fn hand_over_despite(
        &self,
        next: &Epoch,
        force: bool,
        forget_kept: bool,
    ) -> Result<RosterChange> {
        let path = format!("/v1/rosters?force={force}&forget_kept={forget_kept}");
        self.send_json(self.decision(Method::POST, &path), next)
    }

    /// The tokens that have not ended.
    pub fn tokens(&self) -> Result<Vec<ListedToken>> {
        self.get("/v1/tokens")
    }

    /// Makes a random token, in place of one with that name and a lower revision.
    pub fn new_token(&self, grant: &Grant) -> Result<NewToken> {
        self.set_token(&NewToken::fresh(grant.clone()))
    }

    /// The same with the caller's secret, so that the request can be repeated.
    pub fn set_token(&self, NewToken { grant, token }: &NewToken) -> Result<NewToken> {
        let Grant { name, rights } = grant.clone();
        self.request_token(&TokenRequest {
            name,
            rights,
            token: Some(token.clone()),
            ..Default::default()
        })
    }

    /// Ends a named token.
    pub fn revoke_token(&self, name: &str) -> Result<()> {
        self.act(Method::DELETE, &format!("/v1/tokens/{}", escape(name)))
    }

    /// The newest lines of the audit log, oldest first.
    pub fn audit(&self, last: usize) -> Result<Vec<AuditEntry>> {
        self.get(&format!("/v1/audit?last={last}"))
    }

    /// Withdraws this bank's approval of the next roster. One with a revision must name the roster in service.
    pub fn withdraw_roster(&self, under: Option<Digest>) -> Result<()> {
        self.withdraw("/v1/rosters/next", under)
    }

    /// Has the node check an installed release, and tell the ledger that it may switch to that.
    pub fn stage(&self, release: u32) -> Result<Manifest> {
        self.send_json(
            self.decision(Method::PUT, "/v1/upgrade/staging"),
            &StagingRequest { release },
        )
    }

    /// Ends that staging.
    pub fn unstage(&self) -> Result<()> {
        self.act(Method::DELETE, "/v1/upgrade/staging")
    }

    /// Approves a time for the staged release, in place of any approval of a roster.
    pub fn approve_upgrade(&self, request: &UpgradeRequest) -> Result<Manifest> {
        self.send_json(self.decision(Method::PUT, "/v1/upgrade/approval"), request)
    }

    /// Withdraws that approval.
    pub fn withdraw_upgrade(&self, under: Option<Digest>) -> Result<()> {
        self.withdraw("/v1/upgrade/approval", under)
    }

    fn withdraw(&self, path: &str, under: Option<Digest>) -> Result<()> {
        let query = under.map(|it| format!("?under={it}")).unwrap_or_default();
        self.act(Method::DELETE, &format!("{path}{query}"))
    }

    /// The metrics, in the text format of Prometheus.
    pub fn metrics(&self) -> Result<String> {
        let body = self.fetch("/metrics", "text/plain")?;
        String::from_utf8(body).map_err(|cause| ClientError::Malformed(cause.to_string()))
    }
}

fn describe(file: &Source) -> String {
    let options = [("file", file.name.clone())].into_iter().chain(file.reading.options());
    let pairs: Vec<_> = options.map(|(name, value)| format!("{name}={}", escape(&value))).collect();
    pairs.join("&")
}

fn session(name: &str, rest: impl Display) -> String {
    format!("/v1/sessions/{}{rest}", escape(name))
}

fn result(name: &str, rest: impl Display) -> String {
    format!("/v1/results/{}{rest}", escape(name))
}

fn report(name: &str, kind: &str, wanted: &Selection) -> String {
    let Selection { show, group, nights, search, sort, offset, limit } = wanted;
    let pairs = [
        show.map(|show| format!("show={}", word(show))),
        group.as_ref().map(|group| format!("group={}", escape(group))),
        nights.map(|nights| format!("nights={nights}")),
        search.as_ref().map(|search| format!("search={}", escape(search))),
        sort.map(|sort| format!("sort={}", word(sort))),
        offset.map(|offset| format!("offset={offset}")),
        limit.map(|limit| format!("limit={limit}")),
    ];
    let query = pairs.into_iter().flatten().collect::<Vec<_>>().join("&");
    result(name, format_args!("/report{kind}?{query}"))
}
