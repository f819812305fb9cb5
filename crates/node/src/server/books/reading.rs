//! Reads a request's body as a book, with its session's terms and its layout.

use super::options::{Pairs, upload, with_header};
use crate::{
    api::*,
    books::{self, BookReading, Choice, Purpose, ReadWith, choose_layout},
    hub::{Hub, parsing},
    results,
    server::bodies::measure,
};
use axum::http::{HeaderMap, header::CONTENT_TYPE};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::{Plan, compile};
use tidewater_protocol::Refusal;
use tidewater_tables::{self as tables, Cleaning, Layout, Occasion, Source, read_book_for};

/// A book that has been read.
pub(crate) struct Read {
    pub book: tables::Book,
    pub is_bare: bool,
    pub layout: ReadWith,
    /// As in the book's record.
    pub request: Option<Digest>,
}

/// Parses and checks a book, on a thread of its own.
pub(crate) async fn read(
    hub: &Arc<Hub>,
    (name, purpose, key): (&str, Purpose, Option<[u8; 16]>),
    ReadingTerms { plan, banks, proposal, roster, cleaning }: ReadingTerms,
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
        let request = key.map(|key| BookReading::request(key, &body));
        let given = match is_json {
            true => parse_json(&plan, &options, body)?,
            false => Given::Files(vec![upload(options, body)?]),
        };
        let is_bare = matches!(given, Given::Figures(_));
        let is_laid_out = |file: &Source| file.reading.layout.is_some();
        let (choice, is_orders) = match (layout, &given) {
            (Some(own), _) => (Choice::only(Some(own)), false),
            (None, Given::Files(files)) if files.iter().all(is_laid_out) => {
                (Choice::only(None), false)
            }
            (None, _) => {
                let terms = (proposal, plan.declarations());
                let records = results::book_records(&hub, &session)?;
                (choose_layout(&view, &session, terms, &records, (purpose, request))?, true)
            }
        };
        let layout = &choice.layout;
        let book = match given {
            Given::Files(mut files) => {
                files.iter_mut().for_each(|file| file.reading.unusual |= stated.unusual);
                let read = |files, layout: Option<&Layout>| {
                    let occasion =
                        Occasion { session: Some(&session), roster, cleaning, layout, was_filed };
                    read_book_for(&plan, &banks, files, occasion)
                };
                let again = if choice.has_rivals() { files.clone() } else { Vec::new() };
                let book = read(files, layout.as_ref())
                    .map_err(|refusal| choice.doubt().unwrap_or(refusal.into()))?;
                choice.check(|rival| {
                    Some(read(again.clone(), rival).ok()?.figures == book.figures)
                })?;
                book
            }
            Given::Figures(figures) => {
                let refuse = |cause| Problem::invalid(format_args!("the program, {cause}"));
                plan.check_figures(&figures).map_err(refuse)?;
                // Numbers that were made under another roster would match nothing, in silence.
                if plan.declarations().secret_axis().is_some() && figures != plan.least_figures() {
                    return Err(Problem::invalid("a book with secret keys must be a file"));
                }
                if let Some(layout) = &layout {
                    layout.check_terms(plan.declarations()).map_err(Problem::invalid)?;
                    let checked = (!stated.unusual && !was_filed)
                        .then(|| layout.check_figures(&plan, &figures));
                    checked.transpose().map_err(Problem::invalid)?;
                }
                tables::Book { figures, ..tables::Book::default() }
            }
        };
        let layout = match layout {
            _ if !is_orders => ReadWith::Own,
            Some(layout) => ReadWith::Order(layout.to_string()),
            None => ReadWith::Nothing,
        };
        Ok(Read { book, is_bare, layout, request })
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
pub(crate) struct ReadingTerms {
    pub roster: Digest,
    pub proposal: Digest,
    pub plan: Plan,
    /// The names of that roster's members.
    pub banks: Vec<String>,
    pub cleaning: Cleaning,
}

pub(super) async fn reading_terms(hub: &Arc<Hub>, name: &str) -> Result<ReadingTerms, Problem> {
    let view = hub.view();
    match (view.plans.get(name).cloned(), view.result(name)) {
        (_, Some(result)) if result.abandoned => Err(books::abandoned(name)),
        (Some((proposal, plan)), _) => {
            let service = view.service()?;
            let roster = service.identity.roster.id();
            Ok(ReadingTerms {
                roster,
                proposal,
                plan,
                banks: service.banks(),
                cleaning: Cleaning::Present,
            })
        }
        // A client that lost its answer may repeat a submission after the session has finished.
        (None, Some(_)) => Ok(terms_of_result(hub, name).await?.1),
        (None, None) => Err(match view.result_or_latest(name) {
            Ok(Some(result)) => Problem::invalid(format_args!(
                "a book goes by its session's own name, which is {:?}",
                result.name
            )),
            _ => view.missing(name),
        }),
    }
}

/// A result, and what its books were read with.
pub(crate) async fn terms_of_result(
    hub: &Arc<Hub>,
    name: &str,
) -> Result<(ResultSummary, ReadingTerms), Problem> {
    results::with(hub, name, |hub, summary| {
        let loaded = results::load(hub, &summary)?;
        let plan = compile(loaded.record.proposal.job.clone(), loaded.banks.len());
        // Only a program of an earlier release can fail here.
        let plan = plan.map_err(|_| Refusal::Closed(summary.name.clone()))?;
        let proposal = loaded.record.certificate.statement.proposal;
        let (roster, banks) = (summary.roster, loaded.banks.clone());
        let cleaning = Cleaning::of(&loaded.record.outcome);
        Ok((summary, ReadingTerms { roster, proposal, plan, banks, cleaning }))
    })
    .await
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
