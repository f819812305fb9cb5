# A date after the clock passed for a zone, and a hedge's cell for a second table

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** `--where` refused yesterday's rows for `17:00 2030-01-31`, for the output of `date` at new year, and for `17:00 run 2`. `cell,hedge_of,trade_id,amount` was refused once a row named another cell.
- **Cause.** All that followed the clock was the zone. The search for a second table took any other cell between a row's own and its amount.
- **Fix.** Zones are compared without the parts that were read as the date, or a lone count after a time that stands first. Within a table, a second one can start only after a number or a column without a name.
- **Also fixed.** Two wanted moments were dropped, and are now refused. In `Thu Jan 31 22:00:00 -03 2030` the offset was read as the year 2003. Equal clocks passed for two days' exports although their offsets, as in `-1000 HST` and `+1400 LINT`, were a day apart.
- **Tests.** `a_date_or_a_count_after_the_clock_is_no_zone`, `an_offset_beside_a_year_or_a_name_drops_no_wanted_moment`, `no_table_starts_before_the_first_has_a_number`.
- **Still refused, with `--ignore`.** `cell,trade_id,hedge_of,amount` is the same file as two tables side by side. `+0900 JST` beside `+0000 UTC` has the shape of `+0900 draft` beside `+0000 final`. A date after the clock that is not understood, as in `17:00 31 janv. 2030`, cannot be told from a zone.
- **Cost.** A table that is set between another's cells and amounts, with no gap at all, passes for details of its rows, as in every release.
