//! Endpoints that check and submit books, and give their receipts.

use super::{
    bodies::measure,
    description::FileBytes,
    wire::{Numbered, Wait, json},
};
use crate::{
    api::*,
    authorization,
    book_doubts::Evidence,
    hub::{Hub, blocking, parsing},
    layouts,
    own_books::{self, OwnBooks},
    proposals, results,
    upgrade::interrupted,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::Response,
};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_base::{Digest, Revision};
use tidewater_program::{Plan, compile};
use tidewater_protocol::{
    Offer, Refusal, Sender,
    archive::{OPENINGS, Opening},
};
use tidewater_tables::{
    self as tables, DateOrder, DecimalMark, Footer, Layout, Occasion, Rounding, Source, Splits,
    Subtotals, Unknown, read_book_for,
};
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

/// Describes a body that is one file. The options that are lists may be repeated.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it only describes the pairs that `upload` reads")]
pub(super) struct FileOptions {
    /// What errors call the file.
    file: Option<String>,
    /// The decimal mark, if the file's is ambiguous.
    decimal: Option<DecimalMark>,
    /// The order of day, month and year in a date such as `01/02/2030`.
    date_order: Option<DateOrder>,
    /// Takes a column from another, as in `amount=AmountUSD`. `A+B` joins two with `/`, and `A-B` subtracts.
    column: Option<Vec<String>>,
    /// Keeps only some rows, as in `as_of=2030-01-31`.
    r#where: Option<Vec<String>>,
    /// A column that has no bearing on the sums. A blank stands for those without a name.
    ignore: Option<Vec<String>>,
    /// Allows exponents and extra places, and rounds each entry once.
    round: Option<Rounding>,
    /// The encoding, such as `windows-1252`.
    encoding: Option<String>,
    /// The sheet of a workbook.
    sheet: Option<String>,
    /// Reverses the sign of some rows, as in `side=Short`.
    negate: Option<Vec<String>>,
    /// Names the other values that this column may have, as in `side=Long`.
    keep_sign: Option<Vec<String>>,
    /// The value that every row must have, as in `currency=USD`.
    constant: Option<Vec<String>>,
    /// The column in which every row must have the night's date.
    date: Option<String>,
    /// The currency's sign or code that amounts may carry.
    symbol: Option<String>,
    /// What becomes of the lines after the table's last row.
    footer: Option<Footer>,
    /// Whether a row that says `Total`, or is the sum of its neighbours, may be a total.
    subtotals: Option<Subtotals>,
    /// Whether two fields such as `1,234` may be one number that lacks its quotes.
    splits: Option<Splits>,
    /// What becomes of a row whose cell the catalogue lacks.
    unknown: Option<Unknown>,
    /// Whether to give back the rows that are set aside.
    rejects: Option<bool>,
    /// How many rows the book must have.
    expect_rows: Option<u64>,
    /// What its net must be.
    expect_net: Option<String>,
    /// What its gross must be.
    expect_gross: Option<String>,
    /// Its date, if that is not the one in the session's name.
    expect_date: Option<String>,
    /// Takes the book although its gross is outside its layout's range. It also goes with JSON.
    unusual: Option<bool>,
    /// The text of its layout, in place of the standing order's. It also goes with JSON.
    layout: Option<String>,
}

pub(super) type Pairs = Vec<(String, String)>;

/// Describes the header that [`with_header`] reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header")]
pub(super) struct OptionsHeader {
    /// More options, spelled as in the query. Control totals and a layout belong here, since proxies log a query.
    #[param(rename = "Tidewater-Options")]
    options: Option<String>,
}

/// A query's options, and those that are kept out of it.
pub(super) fn with_header(mut options: Pairs, headers: &HeaderMap) -> Result<Pairs, Problem> {
    for value in headers.get_all("tidewater-options") {
        let more: Pairs = serde_urlencoded::from_bytes(value.as_bytes())
            .map_err(|_| Problem::invalid("Tidewater-Options is spelled as a query is"))?;
        options.extend(more);
    }
    Ok(options)
}

pub(super) fn upload(pairs: Pairs, body: Bytes) -> Result<Source, Problem> {
    let mut file = Source::new("the book", body);
    for (option, value) in pairs {
        match &*option {
            "file" => file.name = value,
            _ => file.reading.set(&option, &value).map_err(Problem::invalid)?,
        }
    }
    Ok(file)
}

/// Check a book against a session that this bank approved. Nothing is saved or shared.
#[utoipa::path(post, path = "/v1/sessions/{name}/check", params(("name" = String, Path), FileOptions, OptionsHeader),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = BookCheck, description = "The book is good.")))]
pub(super) async fn check(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<BookCheck>, Problem> {
    let terms = reading_terms(&hub, &name).await?;
    let Read { book, .. } =
        read(&hub, (&name, layouts::Earlier::default()), terms, options, &headers, body).await?;
    Ok(Json(BookCheck::of(&book)))
}

/// What a submission is meant for, if it says.
#[derive(serde::Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct MeantFor {
    /// The digest of the terms that the book is for. Bare figures need it.
    #[param(value_type = Option<String>)]
    proposal: Option<Digest>,
    /// The fingerprint of the roster that it is for. Bare figures need it if an input goes by member.
    #[param(value_type = Option<String>)]
    roster: Option<Digest>,
}

/// Give the revision of the standing order whose layout would read a book now. A job notes it before it sends one.
#[utoipa::path(get, path = "/v1/sessions/{name}/book/order", params(("name" = String, Path)),
    responses((status = OK, body = BookOrder, description = "The session may be yet to open.")))]
pub(super) async fn order(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Json<BookOrder>, Problem> {
    let view = hub.view();
    if !view.has_left() {
        layouts::check_orders_are_known(&view, &name)?;
    }
    Ok(Json(BookOrder { revision: layouts::order_revision(&view, &name).map(Revision::get) }))
}

/// Submit or correct this bank's book. A bad one is refused before anything is shared.
#[utoipa::path(post, path = "/v1/sessions/{name}/submissions",
    params(("name" = String, Path), Numbered, MeantFor, FileOptions, OptionsHeader, ("Idempotency-Key" = Option<String>, Header,
        description = "A random UUID. With it a token that lacks the right `read` can repeat its book."),
        ("Tidewater-Resent" = Option<String>, Header,
        description = "`true` if a job sends again by itself a book that the node had taken. It keeps its layout. \
            `restarted` if the node may have taken this revision from an earlier try of the job, or `restarted; order=N` \
            with the revision that the order had then.")),
    request_body(content((inline(FileBytes) = "application/octet-stream"), (Book = "application/json"))),
    responses((status = OK, body = Submitted, description = "It is on disk. Its receipt comes later.")))]
pub(super) async fn submit(
    State(hub): State<Arc<Hub>>,
    Path(session): Path<String>,
    Query(numbered): Query<Numbered>,
    Query(meant): Query<MeantFor>,
    Query(mut options): Query<Pairs>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Submitted>, Problem> {
    options.retain(|(option, _)| !matches!(&**option, "revision" | "proposal" | "roster"));
    let revision = numbered.revision()?;
    let key = headers.get("idempotency-key").and_then(|key| parse_key(key.to_str().ok()?));
    let evidence = Evidence::of(&hub, &session, revision).await?;
    let terms = match reading_terms(&hub, &session).await {
        Ok(terms) => terms,
        Err(refusal) => return Err(evidence.weigh(&hub, refusal, false).await),
    };
    let ReadingTerms { roster, proposal, .. } = terms;
    let named = [(meant.roster, roster), (meant.proposal, proposal)];
    if named.iter().any(|(named, present)| named.is_some_and(|named| named != *present)) {
        return Err(Refusal::OtherTerms(session).into());
    }
    let needs_roster = terms.plan.declarations().has_input_by_member();
    let resent = Resent::of(headers.get(Resent::HEADER).and_then(|value| value.to_str().ok()));
    let earlier = evidence.earlier(resent);
    let read = read(&hub, (&session, earlier), terms, options, &headers, body).await;
    let Read { book, is_bare, layout } = read.map_err(|refusal| evidence.weigh_unread(refusal))?;
    // They go by position, and only their sender knows for which terms it put them in order.
    if is_bare && (meant.proposal.is_none() || needs_roster && meant.roster.is_none()) {
        let roster = if needs_roster { "&roster=FINGERPRINT" } else { "" };
        return Err(Problem::invalid(format_args!(
            "since version 0.4.0 bare figures must name the terms that they are in the order of; \
             add `proposal=DIGEST{roster}` to the query, or send a file"
        )));
    }
    let found = BookCheck::of(&book);
    let sender = match authorization::has_any(&[Right::Read]) {
        _ if authorization::is_owner() => Sender::Owner,
        true => Sender::Reader,
        false => Sender::Blind,
    };
    let offer = Offer { revision, key, sender, figures: book.figures, roster, proposal };
    // A file that names no terms is simply read again, with the new ones.
    let may_repeat = named.iter().all(|(named, _)| named.is_none());
    let outdated = Problem::from(Refusal::OtherTerms(session.clone()));
    authorization::describe(format_args!("revision {revision}"));
    let enclosures = results::Enclosures::of(&hub, &session, &offer, found.totals.clone(), layout);
    let filed = own_books::submit(&hub, &session, offer, enclosures).await.map_err(|problem| {
        let code = if may_repeat && problem == outdated { Code::NotYet } else { problem.code };
        Problem { code, ..problem }
    });
    if filed.as_ref().is_err_and(|problem| problem.code == Code::Closed) {
        crate::records::secure_notes(&hub, &session).await;
    }
    let Submission { revision, version, id, .. } = match filed {
        Ok(filed) => filed,
        Err(refusal) => {
            let refusal = evidence.weigh(&hub, refusal, true).await;
            return Err(match sender {
                Sender::Blind => evidence.weigh_blind(&hub, refusal, key).await?,
                _ => refusal,
            });
        }
    };
    let (own, name) = (hub.clone(), session.clone());
    let publication = blocking(move || results::edition(&own, &name, proposal)).await?;
    // The book is filed whatever comes of this, and the node tries again.
    drop(crate::records::seal_notes(&hub, &session).await);
    let submitted = Submitted { revision, version, id, book: found, publication };
    Ok(Json(submitted))
}

/// List this bank's submissions to a session, oldest first.
#[utoipa::path(get, path = "/v1/sessions/{name}/submissions", params(("name" = String, Path)),
    responses((status = OK, body = Vec<Submission>, description = "With their receipts.")))]
pub(super) async fn submissions(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Json<Vec<Submission>>, Problem> {
    list(&hub, &name).await.map(Json)
}

/// Show a submission, once it is no longer being dealt or the wait is over.
#[utoipa::path(get, path = "/v1/sessions/{name}/submissions/{version}",
    params(("name" = String, Path), ("version" = u32, Path), Wait),
    responses((status = OK, body = Submission, description = "With its receipt, if it has one.")))]
pub(super) async fn submission(
    State(hub): State<Arc<Hub>>,
    Path((name, version)): Path<(String, u32)>,
    Query(wait): Query<Wait>,
) -> Result<Json<Submission>, Problem> {
    let deadline = Instant::now() + wait.duration()?;
    let mut views = hub.watch();
    loop {
        let all = match list(&hub, &name).await {
            // A slow node says so too, from the end of a night until it has the result.
            Err(behind) if behind == Refusal::CatchingUp.into() => {
                if Instant::now() >= deadline
                    || timeout_at(deadline, views.changed()).await.is_err()
                {
                    return Err(behind);
                }
                continue;
            }
            all => all?,
        };
        let found = all.into_iter().find(|found| found.version == version);
        let found = found.ok_or_else(|| {
            Problem::new(
                Code::NotFound,
                format_args!("there is no version {version}; submit again"),
            )
        })?;
        if found.state == SubmissionState::Dealing {
            own_books::check_not_called_off(&hub, &name).await?;
        } else if found.receipt.is_some() && hub.view().session(&name).is_some() {
            // Whoever has the receipt can then count on the notes.
            crate::records::secure_notes(&hub, &name).await;
        }
        if found.state != SubmissionState::Dealing || Instant::now() >= deadline {
            return Ok(Json(found));
        }
        let woken = timeout_at(deadline, views.changed()).await;
        if woken.is_err() {
            return Ok(Json(found));
        }
    }
}

/// What a caller takes in place of a refusal.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OrLast {
    /// If the bank has left and no member gives it the result, give its last receipt as `interrupted`.
    #[serde(default)]
    or_last: bool,
}

/// Say which of this bank's books counts in a session, and give its receipt.
#[utoipa::path(get, path = "/v1/sessions/{name}/book", params(("name" = String, Path), OrLast),
    responses((status = OK, body = OwnBook, description = "As the result has it, or else the log.")))]
pub(super) async fn own_book(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(OrLast { or_last }): Query<OrLast>,
) -> Result<Json<OwnBook>, Problem> {
    let describe = if or_last { OwnBooks::describe_or_last } else { OwnBooks::describe };
    describe(&OwnBooks::of(&hub, &name).await?, &hub.view(), &name).map(Json)
}

/// Give what shows that the receipt and the certificate are for the book that counts.
#[utoipa::path(get, path = "/v1/sessions/{name}/proof", params(("name" = String, Path)),
    responses((status = OK, body = BookProof, description = "It is as secret as the book.")))]
pub(super) async fn proof(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    let own = OwnBooks::of(&hub, &name).await?.describe_or_last(&hub.view(), &name)?;
    let receipt = own.counted.or(own.interrupted).and_then(|counted| counted.receipt);
    blocking(move || {
        let result = hub.view().result(&name).cloned();
        let counted =
            result.as_ref().map(|it| results::Counted::in_result(&hub, it)).transpose()?.flatten();
        let claim = receipt.as_ref().map(|it| &it.statement);
        let input = claim.map(|it| it.input).or(counted.as_ref().map(|it| it.input));
        let input = input.ok_or_else(|| Problem::new(Code::NotFound, own.note))?;
        // A correction and the result may both have come since the receipt was read.
        let result = result.filter(|_| counted.is_some_and(|it| it.input == input));
        let certificate = result.map(|it| results::certificate(&hub, &it)).transpose()?.flatten();
        let terms =
            certificate.as_ref().map(|it| it.statement.proposal).or(claim.map(|it| it.proposal));
        let proposal = terms.map(|it| proposals::stored(&hub, it)).transpose()?.flatten();
        let none = |advice| {
            Problem::new(Code::NotFound, format!("this node keeps no proof for {name:?}{advice}"))
        };
        let proposal = proposal.ok_or_else(|| none(""))?;
        let Opening { posting, salt, .. } = (hub
            .transact(|disk| OPENINGS.salvage(disk, &input))?)
        .ok_or_else(|| none("; after a lost disk, `tidewater recover` brings it back"))?;
        Ok(json(&BookProof { format: FORMAT, receipt, certificate, posting, salt, proposal }))
    })
    .await
}

/// Give the figures that an earlier release had saved for a session that the upgrade interrupted.
#[utoipa::path(get, path = "/v1/sessions/{name}/saved", params(("name" = String, Path)),
    responses((status = OK, body = SavedBook, description = "After a restore they may be a draft's.")))]
pub(super) async fn saved(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    blocking(move || {
        let none = format!("this node keeps no figures for {name:?} from before an upgrade");
        let book = hub.transact(|disk| interrupted::saved_book(disk, &name))?;
        Ok(json(&book.ok_or_else(|| Problem::new(Code::NotFound, none))?))
    })
    .await
}

async fn list(hub: &Arc<Hub>, name: &str) -> Result<Vec<Submission>, Problem> {
    let view = hub.view();
    OwnBooks::of(hub, name).await?.list(&view, name)
}

/// A book that has been read.
struct Read {
    book: tables::Book,
    is_bare: bool,
    /// The order's layout, if that has read a new book.
    layout: Option<String>,
}

/// Parses and checks a book, on a thread of its own.
async fn read(
    hub: &Arc<Hub>,
    (name, earlier): (&str, layouts::Earlier),
    ReadingTerms { plan, banks, proposal, .. }: ReadingTerms,
    options: Pairs,
    headers: &HeaderMap,
    body: Bytes,
) -> Result<Read, Problem> {
    let kind = headers.get(CONTENT_TYPE).map(|kind| kind.as_bytes().to_ascii_lowercase());
    let is_json = kind.is_some_and(|kind| kind.starts_with(b"application/json"));
    let options = with_header(options, headers)?;
    let session = name.to_owned();
    // Once there is a result, a book can only be a repeat.
    let (hub, view) = (hub.clone(), hub.view());
    let was_filed = view.result(name).is_some();
    parsing(move || {
        let stated = upload(options.clone(), Bytes::new())?.reading;
        let layout = stated.layout.map(|text| Layout::parse("the layout", &text)).transpose()?;
        let given = match is_json {
            true => parse_json(&plan, &options, body)?,
            false => Given::Files(vec![upload(options, body)?]),
        };
        let is_bare = matches!(given, Given::Figures(_));
        let is_laid_out = |file: &Source| file.reading.layout.is_some();
        let (layout, is_orders) = match (layout, &given) {
            (Some(own), _) => (Some(own), false),
            (None, Given::Files(files)) if files.iter().all(is_laid_out) => (None, false),
            (None, _) => {
                let terms = (proposal, plan.declarations());
                (layouts::of_night(&hub, &view, &session, terms, earlier)?, true)
            }
        };
        let book = match given {
            Given::Files(mut files) => {
                files.iter_mut().for_each(|file| file.reading.unusual |= stated.unusual);
                let occasion =
                    Occasion { session: Some(&session), layout: layout.as_ref(), was_filed };
                read_book_for(&plan, &banks, files, occasion)?
            }
            Given::Figures(figures) => {
                let refuse = |cause| Problem::invalid(format_args!("the program, {cause}"));
                plan.check_figures(&figures).map_err(refuse)?;
                if let Some(layout) = &layout {
                    layout.check_terms(plan.declarations()).map_err(Problem::invalid)?;
                    let checked = (!stated.unusual && !was_filed)
                        .then(|| layout.check_figures(&plan, &figures));
                    checked.transpose().map_err(Problem::invalid)?;
                }
                tables::Book { figures, ..tables::Book::default() }
            }
        };
        let layout = layout.filter(|_| is_orders && !was_filed).map(|it| it.to_string());
        Ok(Read { book, is_bare, layout })
    })
    .await
}

/// A request's body, decoded.
enum Given {
    Files(Vec<Source>),
    Figures(Vec<i128>),
}

fn parse_json(plan: &Plan, options: &Pairs, body: Bytes) -> Result<Given, Problem> {
    if options.iter().any(|(option, _)| !matches!(&**option, "file" | "unusual" | "layout")) {
        return Err(Problem::invalid("with a JSON body, each file has its own options"));
    }
    // There is a value for each figure, or else a few for each file.
    let most = plan.input_len() + 1024;
    measure(&body, most, most)?;
    let book = parse_secret(&body)?;
    drop(body);
    Ok(match book {
        Book::Files(files) => {
            Given::Files(files.into_iter().map(Source::try_from).collect::<Result<_, _>>()?)
        }
        Book::Figures(figures) => Given::Figures(figures),
    })
}

/// What a session's books are read with.
struct ReadingTerms {
    roster: Digest,
    proposal: Digest,
    plan: Plan,
    /// The names of that roster's members.
    banks: Vec<String>,
}

async fn reading_terms(hub: &Arc<Hub>, name: &str) -> Result<ReadingTerms, Problem> {
    let view = hub.view();
    match (view.plans.get(name).cloned(), view.result(name)) {
        (_, Some(result)) if result.abandoned => Err(own_books::abandoned(name)),
        (Some((proposal, plan)), _) => {
            let service = view.service()?;
            let roster = service.identity.roster.id();
            Ok(ReadingTerms { roster, proposal, plan, banks: service.banks() })
        }
        // A client that lost its answer may repeat a submission after the session has finished.
        (None, Some(_)) => {
            results::with(hub, name, |hub, summary| {
                let loaded = results::load(hub, &summary)?;
                let plan = compile(loaded.record.proposal.job.clone(), loaded.banks.len());
                // Only a program of an earlier release can fail here.
                let plan = plan.map_err(|_| Refusal::Closed(summary.name))?;
                let proposal = loaded.record.certificate.statement.proposal;
                let banks = loaded.banks.clone();
                Ok(ReadingTerms { roster: summary.roster, proposal, plan, banks })
            })
            .await
        }
        (None, None) => Err(match view.result_or_latest(name) {
            Ok(Some(result)) => Problem::invalid(format_args!(
                "a book goes by its session's own name, which is {:?}",
                result.name
            )),
            _ => view.missing(name),
        }),
    }
}

/// The parser's own message may quote a figure, so only the place is given.
fn parse_secret(body: &[u8]) -> Result<Book, Problem> {
    serde_json::from_slice(body).map_err(|cause| {
        Problem::invalid(format_args!(
            "the body, line {} column {}: expected {{\"files\": [...]}} or {{\"figures\": [integers]}}",
            cause.line(),
            cause.column()
        ))
    })
}
