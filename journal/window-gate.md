# The window gate

> **Since then.** The leaves are [joined in one round](five-hops.md), for more stock. Cold plans take [a deeper window](bytes-of-the-register.md).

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

Seven faults were planted, one at a time, and each failed a test: keeping a μ of zero, publishing μ², a square for g, a wrong mask on a high digit,
too wide a limit, a window under `when`, and the random value in the outcome. A model then read the code as second reader, and found no fault. It looked at the
mask's uniformity, wraps and carries, the bound on aliasing, the product without a pad, dropped candidates, and which flags can reach the gate. That is no
audit and no proof.

## Measured

The lab's catalogue on the standard WAN. The first two jobs ran in turn on one dedicated machine, three times each, and the third once on 100. All were exact.

| Job | Gate | After the cut-off, s | In all, s | MB sent | CPU s |
| --- | --- | --- | --- | --- | --- |
| 10 banks × 200,000 cells | General | 3.66, 3.69, 3.70 | 16.3 to 16.7 | 685 | 11.6 to 12.7 |
| | Window | 3.33, 3.51, 3.55 | 15.5 to 15.8 | 507 | 9.5 to 10.3 |
| 4 banks × 1,000,000 cells | General | 4.85, 5.06, 4.93 | 31.5 to 35.0 | 2,567 to 2,629 | 47.9 to 49.0 |
| | Window | 4.23, 4.28, 4.26 | 27.2 to 29.0 | 1,843 to 1,895 | 35.1 to 37.4 |
| 100 banks × 200,000 cells | General | 3.96 | 27.1 | 998 | 26.5 |
| | Window | 3.90 | 26.0 | 802 | 23.0 |

With limits 100 times as large nearly all cells take three digits, which should save about 90 MB. That is calculated, and was not run.

**What it costs.** At 100 banks the last step of 556 kB took 0.50 s at one far bank, where a short one takes 0.30. That uses up what the smaller second
layer gains, so the time after the cut-off stays. And an array of about 10,000 alerts takes four layers, where the general comparison spends bytes to take three. The
clearing job's groups are deeper than either.
