# Times, flags and pieces of amounts passed for other values

- **Found by** a tester (a model).
- **How it showed.** `--where s=17:00` dropped a row of `17:00:00`. `--negate s=1` negated no `true`. Under `amount,cell,note` the row `1,234.50,a` was set aside. An `array("f")` lost its cents. `--constant` refused a day's own midnight.
- **Cause.** Each was compared as text, or not looked at.
- **Fix.** Filters and sides share one test for another spelling, and refuse it. A row whose label may have been pushed right is not set aside. Such an array is refused. A constant compares dates as dates.
- **Tests.** `no_value_passes_for_another_by_its_spelling`, `no_piece_of_an_amount_is_set_aside_as_a_cell`, `a_constant_day_is_also_its_midnight`, `test_any_other_shape_is_refused_with_its_cause`.
