//! The yardstick circuit, on random inputs.

use super::{Book, Workload, plan_for};
use crate::{args::CircuitArgs, generate::stream};
use anyhow::{Context, Result, ensure};
use rand::Rng;
use tidewater_base::Party;
use tidewater_program::{Plan, library::yardstick};

pub(crate) struct Circuit {
    plan: Plan,
    layers: u64,
    seed: u64,
}

impl Circuit {
    pub fn new(args: &CircuitArgs, seed: u64) -> Result<Self> {
        let layers = u64::from(args.layers);
        ensure!(
            args.multiplications >= layers,
            "each of the {layers} layers needs a multiplication"
        );
        let job = yardstick(args.banks, args.multiplications, layers);
        Ok(Self {
            plan: plan_for(job, args.banks).context("the circuit is too large")?,
            layers,
            seed,
        })
    }
}

impl Workload for Circuit {
    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn has_files(&self) -> bool {
        false
    }

    fn layers(&self) -> u64 {
        self.layers
    }

    fn books(&self, bank: Party, night: usize) -> Result<Vec<Book>> {
        let mut rng = stream(self.seed, "circuit", night * self.plan.banks() + bank);
        let mut figures = Vec::with_capacity(self.plan.input_len());
        for input in &self.plan.declarations().inputs {
            let len: usize =
                input.array.axes.iter().filter_map(|axis| self.plan.axis_len(axis)).product();
            figures.extend((0..len).map(|_| rng.random_range(input.min..=input.max)));
        }
        Ok(vec![Book::Figures(figures)])
    }
}
