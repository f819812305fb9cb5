//! Gathers the banks' rows, evaluates in the clear, and reads the outputs.

use crate::circuit::Op;
use crate::compute::{Wires, compute};
use crate::local::{Book, no_wires, pad, rows_in_clear};
use crate::{Outcome, Output, Plan, Status};
use std::borrow::Cow;
use tidewater_algebra::{F61, F127, Field, FieldKind, vector};

/// Joint wires with room for every bank's rows, and nothing else.
pub(crate) fn empty_gathers<F: Field>(plan: &Plan) -> Wires<'static, F> {
    let mut wires = no_wires(plan);
    for &id in &plan.layout().gathers {
        wires[id] = Cow::Owned(vec![F::ZERO; plan.nodes()[id].len]);
    }
    wires
}

/// Puts a bank's rows into the gathers with `vector::add`, or takes them out with `vector::sub`.
pub(crate) fn gather<F: Field>(
    plan: &Plan,
    joint: &mut Wires<F>,
    bank: usize,
    rows: &Wires<F>,
    apply: fn(&mut [F], &[F]),
) {
    for &id in &plan.layout().gathers {
        let op = &plan.nodes()[id].op;
        let row = &rows[op.gathered().expect("it is a gather")];
        let start = if matches!(op, Op::Stack(_)) { bank * row.len() } else { 0 };
        apply(&mut joint[id].to_mut()[start..][..row.len()], row);
    }
}

/// Gives every bank that is not counted the rows of an all-zero input, which need not be zero.
pub(crate) fn gather_uncounted<F: Field>(plan: &Plan, joint: &mut Wires<F>, statuses: &[Status]) {
    let mut rows = None;
    for bank in (0..statuses.len()).filter(|&bank| statuses[bank] != Status::Counted) {
        gather(
            plan,
            joint,
            bank,
            rows.get_or_insert_with(|| rows_in_clear(plan, None)),
            vector::add,
        );
    }
}

/// Computes a joint node that is no gather, and is no gate unless its operands are in the clear.
pub(crate) fn compute_joint<F: Field>(
    plan: &Plan,
    id: usize,
    wires: &Wires<F>,
    statuses: &[Status],
) -> Vec<F> {
    match plan.nodes()[id].op {
        Op::Counted => {
            statuses.iter().map(|&status| F::from_u64((status == Status::Counted).into())).collect()
        }
        _ => compute(&plan.nodes()[id], plan.job(), |operand| &wires[operand]),
    }
}

/// For each node, how many joint nodes and outputs read it.
pub(crate) fn readers(plan: &Plan) -> Vec<u32> {
    let mut readers = vec![0; plan.nodes().len()];
    let computed = plan
        .layout()
        .joint
        .iter()
        .map(|&id| &plan.nodes()[id].op)
        .filter(|op| op.gathered().is_none());
    let outputs = plan
        .circuit()
        .outputs
        .iter()
        .flat_map(|output| output.shown.into_iter().chain([output.value]));
    computed.flat_map(Op::operands).chain(outputs).for_each(|id| readers[id] += 1);
    readers
}

/// Frees the operands of a finished node that nothing else will read.
pub(crate) fn release<F: Field>(op: &Op, wires: &mut Wires<F>, readers: &mut [u32]) {
    for operand in op.operands() {
        readers[operand] -= 1;
        if readers[operand] == 0 {
            wires[operand] = Cow::Borrowed(&[]);
        }
    }
}

pub(crate) fn read_outcome<F: Field>(
    plan: &Plan,
    wires: &Wires<F>,
    statuses: &[Status],
) -> Outcome {
    let outputs = plan.circuit().outputs.iter().zip(&plan.declarations().outputs);
    let outputs = outputs.map(|(reveal, declared)| {
        let shown = |at: usize| reveal.shown.is_none_or(|shown| wires[shown][at] == F::ONE);
        let values = wires[reveal.value].iter().enumerate();
        Output {
            name: declared.array.name.clone(),
            axes: declared.array.axes.clone(),
            scale: declared.array.scale,
            private: declared.private,
            values: values
                .map(|(at, &value)| shown(at).then(|| integer(value, reveal.wrapping)))
                .collect(),
        }
    });
    Outcome { statuses: statuses.to_vec(), outputs: outputs.collect() }
}

fn integer<F: Field>(value: F, wrapping: bool) -> i128 {
    if wrapping { value.to_u128() as i128 } else { value.to_i128() }
}

impl Plan {
    /// Runs the program in the clear, with one book for each bank and private outputs unpadded.
    /// A missing book is absent, and one that fails [`Plan::check_figures`] is out of range.
    pub fn evaluate(&self, books: &[Option<Vec<i128>>]) -> Outcome {
        match self.field() {
            FieldKind::F61 => self.evaluate_in::<F61>(books),
            FieldKind::F127 => self.evaluate_in::<F127>(books),
        }
    }

    fn evaluate_in<F: Field>(&self, books: &[Option<Vec<i128>>]) -> Outcome {
        let (mut wires, mut readers) = (empty_gathers::<F>(self), readers(self));
        let mut statuses = vec![Status::Absent; self.banks()];
        for (bank, (status, book)) in statuses.iter_mut().zip(books).enumerate() {
            let Some(figures) = book else { continue };
            *status = self.check_figures(figures).map_or(Status::OutOfRange, |()| Status::Counted);
            if *status == Status::Counted {
                let rows = rows_in_clear(self, Some(&Book { figures, pad_seed: None }));
                gather(self, &mut wires, bank, &rows, vector::add);
            }
        }
        gather_uncounted(self, &mut wires, &statuses);
        for &id in
            self.layout().joint.iter().filter(|&&id| self.nodes()[id].op.gathered().is_none())
        {
            wires[id] = compute_joint(self, id, &wires, &statuses).into();
            release(&self.nodes()[id].op, &mut wires, &mut readers);
        }
        read_outcome(self, &wires, &statuses)
    }

    /// Takes this bank's pads off its own private outputs, and blanks those of the other banks.
    pub fn unpad(&self, outcome: &mut Outcome, bank: usize, pad_seed: [u8; 32]) {
        match self.field() {
            FieldKind::F61 => self.unpad_in::<F61>(outcome, bank, pad_seed),
            FieldKind::F127 => self.unpad_in::<F127>(outcome, bank, pad_seed),
        }
    }

    fn unpad_in<F: Field>(&self, outcome: &mut Outcome, bank: usize, pad_seed: [u8; 32]) {
        let outputs = outcome.outputs.iter_mut().zip(&self.circuit().outputs).enumerate();
        for (number, (output, reveal)) in outputs.filter(|(_, (output, _))| output.private) {
            let pad = pad::<F>(pad_seed, number, self.nodes()[reveal.value].len / self.banks());
            for (owner, row) in output.values.chunks_mut(pad.len()).enumerate() {
                for (value, &pad) in row.iter_mut().zip(&pad) {
                    let own = value.filter(|_| owner == bank);
                    *value = own.map(|padded| integer(F::from_i128(padded) - pad, reveal.wrapping));
                }
            }
        }
    }
}
