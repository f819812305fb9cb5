//! From a client's request to a proposal, its preview and its approval.

use crate::{
    api::{Code, Cost, Preview, Problem, Program},
    hub::{Hub, NodeView, blocking, unix_ms},
    names::check_name,
    queries::name_nights,
    resources::{too_heavy, weigh_files},
    results::undecodable,
};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Revision};
use tidewater_program::{Footprint, Job, Plan, declarations, library};
use tidewater_protocol::{
    Command, Input, Limits, Missing, Proposal, Refusal, Resources, archive::PROPOSALS,
    decisions::Decision, without_tables,
};
use tidewater_tables::{
    Error, Source, THE_PROGRAM, check_limits_currency, clearing_with_readers, lookalikes,
    plain_lines, program_with_readers, read_clearing, read_job,
};

/// Reads a program's tables, unless the node lacks the memory to work on them.
pub(crate) fn job(hub: &Hub, program: Program, banks: &[String]) -> Result<Arc<Job>, Problem> {
    let job = match program {
        Program::Clearing {
            catalogue,
            disclose,
            concentrated_above,
            register,
            currency,
            window_mib,
            allow_lookalikes,
            readers,
            filer_report,
            keep,
        } => {
            let [register, readers] =
                [register, readers].map(|it| it.map(Source::try_from).transpose());
            let (catalogue, currency) = (catalogue.try_into()?, currency.as_deref());
            weigh_files(hub.headroom(), [&catalogue])?;
            let job = read_clearing(
                &catalogue,
                register?.as_ref(),
                disclose.unwrap_or_default(),
                currency,
            )?;
            let job = library::with_floor(job, concentrated_above).map_err(Problem::invalid)?;
            let source = library::with_window(&job.source, window_mib);
            let job = Job { source: library::with_lookalikes(&source, allow_lookalikes), ..job };
            let job = library::with_keep(job, keep);
            clearing_with_readers(library::with_report(job, filer_report), readers?.as_ref())
        }
        Program::Custom { source, tables, readers, read } => {
            let tables: Vec<_> =
                tables.into_iter().map(Source::try_from).collect::<Result<_, _>>()?;
            weigh_files(hub.headroom(), &tables)?;
            let job = read_job(&Source::try_from(source)?.text()?, banks, &tables)?;
            let job = name_nights(job, read)?;
            program_with_readers(job, readers.map(Source::try_from).transpose()?.as_ref())
        }
        Program::Proposed(_) | Program::Order(_) => {
            return Err(Problem::invalid("give the job itself here, and no digest or prefix"));
        }
        Program::Interrupted(_) => {
            return Err(Problem::invalid("only a single session can run an interrupted one again"));
        }
        Program::Job(job) => Ok(Job { source: plain_lines(&job.source), ..job }),
    };
    Ok(Arc::new(job?))
}

/// The same for a series in this currency. A catalogue that names none is held to it, and its job names none.
pub(crate) fn job_in(
    hub: &Hub,
    series: Option<&str>,
    mut program: Program,
    banks: &[String],
) -> Result<Arc<Job>, Problem> {
    if let Program::Custom { source, tables, .. } = &program {
        let tables: Vec<_> =
            tables.iter().cloned().map(Source::try_from).collect::<Result<_, _>>()?;
        weigh_files(hub.headroom(), &tables)?;
        check_limits_currency(&Source::try_from(source.clone())?.text()?, banks, &tables, series)?;
    }
    let Program::Clearing { currency: currency @ None, .. } = &mut program else {
        return job(hub, program, banks);
    };
    *currency = series.map(Into::into);
    let job = Arc::unwrap_or_clone(job(hub, program, banks)?);
    Ok(Job { source: library::with_currency(&job.source, None), ..job }.into())
}

/// Gives a fault of the program the name of the file that it comes from.
pub(crate) fn blame(program: &Program) -> impl Fn(Problem) -> Problem + use<> {
    let file = match program {
        Program::Custom { source, .. } => Some((source.name.clone(), true)),
        // The program is ours, so only the catalogue can be at fault.
        Program::Clearing { catalogue, .. } => Some((catalogue.name.clone(), false)),
        _ => None,
    };
    move |problem| match (&file, problem.message.split_once(": ")) {
        (Some((name, has_line)), Some((_, cause)))
            if problem.file.as_deref() == Some(THE_PROGRAM) =>
        {
            Error::new(name, problem.line.filter(|_| *has_line), cause).into()
        }
        _ => problem,
    }
}

fn admit(proposal: &Proposal, banks: &[String]) -> Result<Plan, Problem> {
    check_name(&proposal.name).map_err(Problem::invalid)?;
    let job = &proposal.job;
    if library::level(job).is_some() && job.params.values().flatten().any(|limit| *limit < 0) {
        return Err(Problem::invalid("a limit is negative; give its size"));
    }
    Limits::default().admit(proposal, banks).map_err(of_the_program)
}

fn of_the_program(fault: tidewater_program::Error) -> Problem {
    Error::new(THE_PROGRAM, Some(fault.line.into()), fault.cause).into()
}

/// What a proposal takes of each of these members, if they may approve it.
pub(crate) fn needs(proposal: &Proposal, banks: &[String]) -> Result<Footprint, Problem> {
    Ok(admit(proposal, banks)?.footprint().when(proposal.cold))
}

/// The same, with what its summary warns of.
pub(crate) fn needs_and_warnings(
    proposal: &Proposal,
    banks: &[String],
) -> Result<(Footprint, Vec<String>), Problem> {
    admit(proposal, banks).map(|plan| (plan.footprint().when(proposal.cold), plan.warnings()))
}

/// Refuses a job that a node with these means would not approve.
pub(crate) fn check_resources(needs: &Footprint, resources: &Resources) -> Result<(), Problem> {
    match resources.shortfall(needs) {
        Some(cause) => Err(Problem::invalid(format_args!("this node cannot run the job: {cause}"))),
        None => Ok(()),
    }
}

/// Checks a proposal for these members, and says what it reveals and costs.
pub(crate) fn preview(proposal: &Proposal, banks: &[String]) -> Result<Preview, Problem> {
    Ok(describe(proposal, &admit(proposal, banks)?))
}

/// The same for the proposal of a session that has ended, which need not be fit to run again.
pub(crate) fn review(proposal: &Proposal, banks: usize) -> Result<Preview, Problem> {
    Ok(describe(proposal, &Limits::default().compile(proposal, banks).map_err(of_the_program)?))
}

/// What a preview can say of a proposal that is not admitted.
pub(crate) fn outline(proposal: &Proposal) -> Preview {
    Preview {
        name: proposal.name.clone(),
        proposal: proposal.digest(),
        cutoff_unix_s: crate::api::cutoff_unix_s(proposal.cutoff),
        cold: proposal.cold,
        source: proposal.job.source.clone(),
        explanation: String::new(),
        cost: Cost::default(),
        warnings: Vec::new(),
        unaggregated: Vec::new(),
        order: None,
    }
}

fn describe(proposal: &Proposal, plan: &Plan) -> Preview {
    let cost = plan.cost();
    let kept = crate::api::cutoff_unix_s(proposal.cutoff).zip(plan.declarations().keep_seconds);
    let until = kept.and_then(|(cutoff_s, seconds)| {
        jiff::Timestamp::from_second(cutoff_s.checked_add(seconds)?.try_into().ok()?).ok()
    });
    let footprint = plan.footprint().when(proposal.cold);
    Preview {
        explanation: plan.explain_until(until.map(|it| it.to_string())),
        cost: Cost {
            field_bits: plan.widest_bits(),
            figures: plan.input_len() as u64,
            demand: (&cost.demand).into(),
            layers: cost.layers,
            opened: cost.opened,
            memory_bytes: footprint.memory,
            disk_bytes: footprint.disk_to_approve(),
            sent_bytes: footprint.sent,
            result_bytes: footprint.result,
        },
        warnings: [plan.warnings(), lookalikes(plan)].concat(),
        unaggregated: plan.unaggregated(),
        ..outline(proposal)
    }
}

/// Approves a proposal under the sender's number, and waits until the ledger has that.
pub(crate) async fn approve(
    hub: &Arc<Hub>,
    proposal: Proposal,
    revision: Revision,
    wait: Duration,
) -> Result<(), Problem> {
    prepare(hub, &proposal)?;
    let (session, view, own) = (proposal.name.clone(), hub.view(), proposal.clone());
    blocking(move || check_room_to_keep(&view, &own)).await?;
    hub.decide(Command::Approve(proposal, revision), wait).await?;
    tracing::info!(session, %revision, "approved");
    Ok(())
}

/// Refuses a new approval of a session that could not keep what it says. An order's night runs all the same.
fn check_room_to_keep(view: &NodeView, proposal: &Proposal) -> Result<(), Problem> {
    let (name, banks) = (&proposal.name, view.service()?.banks());
    let keeps = declarations(&proposal.job.source).is_ok_and(|it| it.keep_seconds.is_some());
    let is_decided = view.engine.names.contains(name) || view.kept(name).is_some();
    let is_repeat = || view.session(name).is_some_and(|it| it.proposal == proposal.digest());
    if !keeps || !view.engine.active || is_decided || is_repeat() {
        return Ok(());
    }
    let plan = admit(proposal, &banks)?;
    let from_s = crate::api::cutoff_unix_s(proposal.cutoff).unwrap_or(unix_ms() / 1000);
    let (room, needs) = (&view.engine.kept_room, plan.disk_needs(proposal.cold));
    match plan.description(&banks) {
        Some(it)
            if !room.holds(needs, it.bytes() as u64, Some(from_s.saturating_add(it.seconds))) =>
        {
            Err(Problem::invalid(format_args!(
                "there is no room to keep {name:?}: that would pass the caps on kept nights, or leave no \
                 disk for another night; `forget` a kept night, free disk at a quorum, or keep nothing"
            )))
        }
        _ => Ok(()),
    }
}

/// Posts a standing order's approval, in place of the decision that it has read. Nobody waits for it.
pub(crate) async fn approve_by_order(
    hub: &Arc<Hub>,
    proposal: Proposal,
    standing: Option<Decision>,
) -> Result<(), Problem> {
    let (session, node, own) = (proposal.name.clone(), hub.clone(), proposal.clone());
    blocking(move || crate::schedule::check_night(&node, &own.name, (own.digest(), &own.job)))
        .await?;
    prepare(hub, &proposal)?;
    hub.view().service()?.command(Command::ApproveByOrder(proposal, standing)).await?;
    tracing::info!(session, "approved");
    Ok(())
}

/// Readies the engine for an approval, unless the node refuses that.
fn prepare(hub: &Hub, proposal: &Proposal) -> Result<(), Problem> {
    let resources = check_approval(hub, proposal)?;
    hub.view().service()?.tell(Input::Resources(resources));
    Ok(())
}

/// Refuses what the bank's policy forbids, and a name that an earlier roster used. It gives what the host can spare now.
pub(crate) fn check_approval(hub: &Hub, proposal: &Proposal) -> Result<Resources, Problem> {
    let view = hub.view();
    let service = view.service()?;
    let name = proposal.name.clone();
    crate::control::policy::check(&hub.config.policy, &name, &proposal.job)?;
    let is_earlier = view.result(&name).is_some_and(|it| it.roster != service.identity.roster.id());
    if is_earlier || view.ran_earlier(&name) {
        let message = format!("an earlier roster ran a session named {name:?}; pick a new name");
        return Err(Problem::new(Code::Conflict, message));
    }
    view.interruption(&name).map_or(Ok(()), Err)?;
    if may_be_used(&view, &name) {
        return Err(Refusal::CatchingUp.into());
    }
    Ok(hub.resources(&service.identity.roster))
}

/// Whether a result of this name may be on its way from a roster whose transfer lists no names. Results
/// that are long in coming hold up nothing, and neither is a session held up that another member has approved.
fn may_be_used(view: &NodeView, name: &str) -> bool {
    let engine = &view.engine;
    let is_fetching = engine.lacks.iter().any(|lack| lack.what == Missing::Results);
    let is_proposed = engine.approvals.iter().any(|terms| terms.name == name);
    let is_unlisted = engine.awaited.iter().any(|roster| view.unlisted.contains(roster));
    is_fetching && is_unlisted && !is_proposed && view.session(name).is_none()
}

/// A proposal that is on this node's disk, unless it is too heavy for the node's memory.
pub(crate) fn stored(hub: &Hub, digest: Digest) -> Result<Option<Proposal>, Problem> {
    let decode =
        |it: Bytes| hub.headroom().proposal(&it).map_err(too_heavy)?.ok_or_else(undecodable);
    encoded(hub, digest)?.map(decode).transpose()
}

/// The same [without its tables](without_tables), which any node can read.
pub(crate) fn stored_bare(hub: &Hub, digest: Digest) -> Result<Option<Proposal>, Problem> {
    encoded(hub, digest)?.map(|it| without_tables(&it).ok_or_else(undecodable)).transpose()
}

/// A proposal's bytes. A damaged one is dropped, and the scrub fetches it again.
pub(crate) fn encoded(hub: &Hub, digest: Digest) -> Result<Option<Bytes>, Problem> {
    // A long one is slow to decode, and the engine needs the archive meanwhile.
    hub.transact(|disk| PROPOSALS.salvage_bytes(disk, &digest))
}
