# A refusal quoted the total that stood beside the header

- **Found by** a model acting as a tester.
- **How it showed.** `cell,amount,987654.32` was refused with that figure, five times over.
- **Cause.** Every field of the header's line was taken for a name.
- **Fix.** A column whose name may be an amount goes by its position, in refusals and in a draft's notes. `--ignore '#3'` takes that, for such columns only, so a named column that moves there still needs a role.
- **Tests.** `an_amount_beside_the_header_is_named_by_its_position`.
