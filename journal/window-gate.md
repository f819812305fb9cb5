# The window gate

## The problem

An alert, abs(net) > limit, took about 466 operations, where an operation is a product in the stock or a masked opening. With 200,000 cells each
costs a node 1.3 MB, so alerts were two thirds of a night's 950 MB. A net can reach 9·10^17 cents, which is four digits of 65521. The lab's limits fit
two digits in 97.5% of cells and three in the rest. Yet all four digits had tables, and two trees ran over them.

## The idea

Compare only the low digits, and test that the high digits of the mask *equal* public ones. An equality is cheap if its answer is public: open a random
multiple of the difference. `crates/program/src/gates/window.rs` has the formulas.

| Window | Limit, in cents | Operations an alert |
| --- | --- | --- |
| Two digits | Up to 2,012,313,712 | 331 |
| Three digits | Up to 131,848,806,756,712 | 400 |
| The general comparison | Any other, or a negative one | 466 |

It has four layers, as before. The compiler reads the limits and splits the cells by class. A class with too few cells joins the next, as each kind
of item costs every king a part of its slice.

The design came from a review by a model, which ran it on shares in a script. One thing changed in building it. A mask's highest power is needed only
in its product with μ, so the item for two digits takes 8 products, not 11.

## Traps

| Trap | What goes wrong | Test |
| --- | --- | --- |
| μ may be 0 | One alert in 65,521 is missed. Publishing μ² to rule that out shows ±μ, and then the net's high digits | `a_blinding_unit_is_never_zero_…`, in `sharing` |
| Adding the tests under random weights | The sum is falsely 0 as often. A norm a² − g·b² never is | `no_alert_is_missed_whichever_digits_differ` |
| Opening μ·w for two high digits at once, modulo p² | It shows whether p divides w. So the third digit still needs its 16 bits | `what_is_opened_is_uniform_…` |
| One μ for two cells, or the opened value in the outcome | Their ratio shows. And the outcome would differ from one attempt to the next | The same, and `the_outcome_and_every_later_use_see_only_the_flag` |
| A flag under `when`, or in a private output | The gate has no secret result, so it would open what must stay hidden | `a_flag_that_is_not_opened_whole_to_all_…` |
| Flags pack fifteen to a digit, and these values do not | The last step grows from 178 kB to 555, which took two hops. A batch may now go whole up to 640 KiB, if that takes under two thirds of a round trip | `the_default_night_sends_less_…` |

They run modulo 29 and 241 too, where a carry or a chance zero is common. The prime 13 has one leaf in a digit, so it keeps the general comparison.

## Measured

The runs follow.
