//! A session without inputs, which follows a run's nights and reads what they kept.

use super::{Tables, as_each_sees};
use crate::{args::QueryArgs, bank_names, driver::night_name};
use anyhow::{Context, Result};
use std::sync::Mutex;
use tidewater_base::Digest;
use tidewater_program::{
    Allowance, Plan, Status, admit, declarations,
    kept::{Description, NIGHT_AXIS, Night, Read, bind},
    library::stress,
};
use tidewater_tables::{Source, read_job};

pub(crate) struct Query {
    pub plan: Plan,
    description: Description,
    /// How many of the last nights it reads.
    reads: usize,
    /// What each night has kept, by the lab's own arithmetic.
    nights: Mutex<Vec<Option<Night>>>,
}

impl Query {
    /// The one that the arguments ask for, after so many nights of this plan.
    pub fn new(
        args: &QueryArgs,
        night: &Plan,
        nights: usize,
        catalogue: &Source,
    ) -> Result<Option<Self>> {
        let banks = bank_names(night.banks());
        let mut job = match (&args.query, args.stress) {
            (Some(program), _) => {
                let source = Source::open(program)?.text()?.to_string();
                let mut tables: Vec<_> =
                    args.tables.iter().map(|it| Source::open(it)).collect::<Result<_, _>>()?;
                let takes_catalogue =
                    tables.is_empty() && declarations(&source)?.takes_param("limit");
                tables.extend(takes_catalogue.then(|| catalogue.clone()));
                read_job(&source, &banks, &tables)?
            }
            (None, Some(scenarios)) => {
                let groups = night.job().axes["group"].clone();
                // From -32% to 32%.
                let shock = |at: usize| 25 * i128::from(Digest::of("lab shock", &at).0[0] as i8);
                let shocks = (0..usize::from(scenarios) * groups.len()).map(shock).collect();
                stress((0..scenarios).map(|it| format!("scenario-{it}")).collect(), groups, shocks)
            }
            (None, None) => return Ok(None),
        };
        let description = night.description(&banks).context("the nights keep nothing")?;
        let kept = declarations(&job.source)?.kept;
        let reads_all = kept.iter().all(|it| it.array.axes.iter().any(|axis| axis == NIGHT_AXIS));
        let (reads, digest) = (if reads_all { nights } else { 1 }, Some(description.digest()));
        let read = |index| Read { night: night_name(index), description: digest, earlier: Some(0) };
        let bound =
            Vec::from_iter((nights - reads..nights).map(|it| (read(it), Some(&description))));
        bind(&mut job, &bound).map_err(anyhow::Error::msg)?;
        let plan = admit(job.into(), &banks, Allowance::default())?;
        let declared = plan.declarations();
        anyhow::ensure!(
            declared.is_query() && !declared.outputs.iter().any(|output| output.private),
            "the lab's query has no inputs, and no private outputs"
        );
        Ok(Some(Self { plan, description, reads, nights: Mutex::default() }))
    }

    /// Notes what the next night must have kept.
    pub fn keep(&self, statuses: Vec<Status>, arrays: &[Vec<i128>]) -> Result<()> {
        let night = Night::in_clear(self.description.clone(), statuses, arrays);
        let night = night.context("the night's description does not fit its figures")?;
        self.nights.lock().expect("no holder panics").push(Some(night));
        Ok(())
    }

    /// The tables that each bank must deliver.
    pub fn expected(&self) -> Vec<Tables> {
        let nights = self.nights.lock().expect("no holder panics");
        let banks = bank_names(self.plan.banks());
        let plan = self.plan.reading(&banks, &nights[nights.len() - self.reads..]);
        as_each_sees(&plan, &plan.evaluate(&[]), &[])
    }
}
