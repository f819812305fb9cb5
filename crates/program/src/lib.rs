//! The array language: compiler, cleartext evaluator and share machine.
#![allow(missing_docs, unused)]
mod declarations;
mod job;
pub use declarations::*;
pub use job::*;
use std::sync::Arc;
use tidewater_algebra::{Field, FieldKind};
pub fn compile(job: Arc<Job>, banks: usize) -> Result<Plan, Error> { todo!() }
pub fn declarations(source: &str) -> Result<Declarations, Error> { todo!() }
#[derive(Clone, Debug)]
pub struct Plan(Arc<Job>);
impl Plan {
    pub fn job(&self) -> &Arc<Job> { &self.0 }
    pub fn banks(&self) -> usize { todo!() }
    pub fn declarations(&self) -> &Declarations { todo!() }
    pub fn axis_len(&self, axis: &str) -> Option<usize> { todo!() }
    pub fn field(&self) -> FieldKind { todo!() }
    pub fn cost(&self) -> Cost { todo!() }
    pub fn input_len(&self) -> usize { todo!() }
    pub fn check_figures(&self, figures: &[i128]) -> Result<(), Error> { todo!() }
    pub fn sections(&self) -> Vec<usize> { todo!() }
    pub fn explain(&self) -> String { todo!() }
    pub fn evaluate(&self, books: &[Option<Vec<i128>>]) -> Outcome { todo!() }
    pub fn unpad(&self, outcome: &mut Outcome, bank: usize, pad_seed: [u8; 32]) { todo!() }
}
pub struct Prover<F>(Vec<F>);
impl<F: Field> Prover<F> {
    pub fn new(plan: &Plan, figures: &[i128], pad_seed: [u8; 32], blinding_seed: [u8; 32]) -> Self { todo!() }
    pub fn section(&mut self, challenge: [u8; 32]) -> Vec<F> { todo!() }
}
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Contributor { pub bank: usize, pub challenges: Vec<[u8; 32]> }
#[derive(Default)]
pub struct Stock<F> { pub triples: [Vec<F>; 3], pub squares: [Vec<F>; 2], pub bits: Vec<F> }
pub enum Step<F> { Open(Vec<F>), Done(Outcome) }
pub struct Machine<F>(Vec<F>);
impl<F: Field> Machine<F> {
    pub fn new(plan: &Plan, contributors: Vec<Contributor>, step_bytes: usize) -> Self { todo!() }
    pub fn needs(&self) -> Demand { todo!() }
    pub fn step(&mut self, stock: Stock<F>, inputs: &mut dyn FnMut(usize) -> Vec<F>) -> Step<F> { todo!() }
    pub fn resume(&mut self, opened: &[F]) { todo!() }
    pub fn save(&self) -> Vec<u8> { todo!() }
    pub fn restore(plan: &Plan, bytes: &[u8]) -> Option<Self> { todo!() }
}
pub mod library;
