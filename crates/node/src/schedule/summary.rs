//! What an order's nights would reveal and cost.

use super::sources::{build, standing_terms};
use crate::{
    api::{Preview, Problem},
    hub::{Hub, NodeView, unix_ms},
    proposals, queries,
    standing::{Standing, publishing},
};
use std::sync::Arc;
use tidewater_base::PublicKey;
use tidewater_program::{
    Filer, Job, Reader, declarations,
    library::{self, FilerReport, level},
    members_of, unaggregated, warnings_without_tables, with_sample_tables,
};
use tidewater_protocol::{Limits, Proposal, series::split};

/// The job that an order's next night would have, as things stand. With a publisher it has no tables,
/// unless those in force fit its terms or it gives its own.
pub(crate) fn likely_job(hub: &Hub, order: &Standing, view: &NodeView) -> Arc<Job> {
    let terms = order.terms();
    let in_force = || {
        let series = view.series(&terms.prefix).filter(|_| terms.publishing.is_some())?;
        let mut tables = series.version.as_ref()?.tables();
        if series.terms != order.named.terms {
            let earlier =
                standing_terms(hub, series.terms.digest).ok().filter(|_| !order.gives_tables)?;
            terms.inherit(&earlier, false).ok()?;
        }
        if series.terms.publisher != order.named.terms.publisher {
            tables[0] = tables[1];
        }
        let (job, banks) = (build(hub, &terms, tables).ok()?, view.service().ok()?.banks());
        let fits =
            members_of(&job, &declarations(&job.source).ok()?).is_none_or(|it| *it == *banks);
        fits.then_some(job)
    };
    in_force().unwrap_or_else(|| given_job(order))
}

/// The job on the tables that an order gives, if it gives any.
fn given_job(order: &Standing) -> Arc<Job> {
    let terms = order.terms();
    if !order.gives_tables {
        return terms.job;
    }
    let tables = split(&order.job).1;
    terms.build(&tables, &tables).map_or_else(|_| order.job.clone(), Arc::new)
}

/// The job that a bank confirms when it sets an order: on the tables that it reviews, if it gives any.
pub(crate) fn reviewed_job(hub: &Hub, order: &Standing, view: &NodeView) -> Arc<Job> {
    if order.gives_tables { given_job(order) } else { likely_job(hub, order, view) }
}

/// What the next night would reveal and cost, if this order were set. It lists no outputs that need consent
/// if the order has that.
pub(crate) fn preview(hub: &Hub, order: &Standing, view: &NodeView) -> Result<Preview, Problem> {
    let job = reviewed_job(hub, order, view);
    let night = Proposal { job, ..order.proposal(&order.next(unix_ms() / 1000)) };
    let mut preview = explain(hub, order, &night, view)?;
    if order.consent().own {
        preview.unaggregated.clear();
    }
    let takes_books = |job: &Job| declarations(&job.source).is_ok_and(|it| !it.is_query());
    let mut others = view.given_orders();
    others.retain(|prefix, it| *prefix != order.timetable.prefix && takes_books(&it.job));
    if takes_books(&order.job) && !others.is_empty() {
        preview.explanation += &format!(
            "\nThis bank also files to {}. Results of the same books with other groups or another \
             floor can be set against each other, and so show more than either.\n",
            Vec::from_iter(others.into_keys()).join(", ")
        );
    }
    Ok(preview)
}

/// Refuses an order with an output that is not aggregated, unless it has the bank's consent.
pub(crate) fn check_consent(hub: &Hub, order: &Standing, view: &NodeView) -> Result<(), Problem> {
    // No output of the clearing job is one bank's, and a long catalogue is slow to compile.
    if order.consent().own || level(&order.job).is_some() {
        return Ok(());
    }
    preview(hub, order, view)?.check_aggregated(false)
}

impl NodeView {
    /// The bank's present order of this one's prefix, if it names the same standing terms. An order that
    /// names no currency keeps the one that it had.
    pub(super) fn order_on_same_terms(&self, order: &Standing) -> Option<Arc<Standing>> {
        let present = self.given_orders().remove(&order.timetable.prefix)?;
        let mut terms = order.terms();
        if level(&terms.job).is_some() && library::split_currency(&terms.job.source).0.is_none() {
            let had = library::split_currency(&present.job.source).0;
            Arc::make_mut(&mut terms.job).source = library::with_currency(&terms.job.source, had);
        }
        (terms.id() == present.named.terms).then_some(present)
    }
}

/// What can be said of a program that has no tables yet. Some programs do not compile with made-up ones.
fn without_tables(night: &Proposal, banks: usize) -> Preview {
    let plan = with_sample_tables(&night.job, banks).and_then(|job| {
        Limits::default().compile(&Proposal { job: job.into(), ..night.clone() }, banks)
    });
    let (outputs, warnings) = match plan {
        Ok(plan) => (
            format!("\nRevealed, with made-up sizes:\n{}\n", plan.explain_outputs()),
            plan.warnings(),
        ),
        Err(_) => (String::new(), warnings_without_tables(&night.job)),
    };
    Preview {
        explanation: night.job.source.clone() + &outputs,
        warnings,
        unaggregated: unaggregated(&night.job),
        ..proposals::outline(night)
    }
}

/// What a night of an order reveals and costs, and what its publisher may do.
pub(crate) fn explain(
    hub: &Hub,
    order: &Standing,
    night: &Proposal,
    view: &NodeView,
) -> Result<Preview, Problem> {
    let night = queries::resolved(hub, view, night.clone())?;
    let mut preview = explain_terms(order, &night, view)?;
    if view.followed(order).is_some_and(|series| series.terms != order.named.terms) {
        let note = "Until a quorum's orders name these terms, this order's nights have those in force. \
                    `tidewater terms` shows a night's.";
        preview.explanation = format!("{note}\n\n{}", preview.explanation);
    }
    queries::inform(hub, &night, &mut preview).map(|()| preview)
}

fn explain_terms(order: &Standing, night: &Proposal, view: &NodeView) -> Result<Preview, Problem> {
    let (terms, banks) = (order.terms(), view.service()?.banks());
    let Some((mut summary, warning)) = publishing::summary(&terms) else {
        return proposals::preview(night, &banks);
    };
    let mut preview = match (night.job == terms.job, level(&terms.job)) {
        (false, _) => proposals::preview(night, &banks)?,
        (true, Some(level)) => {
            summary += "\nNothing is published yet for these terms, so the sizes below are those of one cell.";
            let one = || vec!["sample".to_owned()];
            let mut sample = library::clearing(level, one(), one(), vec![0], vec![0]);
            if library::split_outsiders(&terms.job.source).1.report != FilerReport::None {
                let filer = Filer { name: "sample".into(), key: PublicKey([0; 32]) };
                sample = library::with_filers(sample, level, &[filer]);
            }
            let sample = split(&sample).1;
            let job = terms.build(&sample, &sample).map_err(Problem::invalid)?.into();
            proposals::preview(&Proposal { job, ..night.clone() }, &banks)?
        }
        (true, None) => {
            summary += "\nNothing is published yet for these terms, so the program is shown as it is written.";
            for Reader { name, key } in Reader::all_of(&terms.job) {
                summary += &format!(
                    "\nThe reader {name:?} gets the public result, and what the program gives it. Its key is {key}."
                );
            }
            without_tables(night, banks.len())
        }
    };
    preview.explanation = format!("{summary}\n\n{}", preview.explanation);
    preview.warnings.extend(warning);
    Ok(preview)
}
