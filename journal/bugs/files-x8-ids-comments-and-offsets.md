# A piece of an amount passed for an id, a comment refused its row, and `GMT-8` gave the year

- **Found by** a model acting as a tester of the fixes, with `check`.
- **How it showed.** `25,500,ADJ-1` under `amount,trade_id,comment` was read as 25, although the other ids had six digits. A quantity of 120 beside 7 and 9 was refused if its row had the only comment. `--where` left out the wanted moment beside `GMT-8 2030`.
- **Cause.** A row of usual shapes was not compared by length at all, and one with a new shape was compared in both directions. Only an offset of two digits after a space was known as one.
- **Fix.** A row of usual shapes is refused if its number is two digits shorter than a column of one length. After a clock that comes before the year, any signed number that does not go on with the date is passed over as an offset. So `+03`, `GMT+8` and `-0800` there are now understood as well, and `--where` no longer drops such a row of the wanted day at another time.
- **Tests.** `a_piece_of_an_amount_does_not_pass_for_a_longer_id`, `a_row_with_the_only_comment_and_a_far_longer_number_may_be_split`, `no_offset_is_taken_for_a_part_of_the_date`, and the last three in `tests/processes/test_books.py`.

## What we undid

The first fix also read the row with the only comment. But `25,500,ADJ-1` beside ids of one digit has its very shape, and was then read as 25 where it had been refused.
A file that can be read in two ways must be refused, so that row is refused again, with the option that settles it. Its tests now assert that for both. The trial ran before this.

## The trial

A seeded script made 10,000 books of 4 to 201 rows, with ids, accounts, quantities, prices and comments in random orders. Each had a twin whose last row had unquoted thousands and left out its last field.
The first two rows below are the reader's own verdicts. The rules that lost ran in a model of it, which gave 31 and 534 for the first.

| Rule | Sound books refused | Split books read |
| --- | --- | --- |
| Before | 32 | 521 |
| This fix | 32 | 403 |
| Any number that is two digits shorter than its column's | 46 | 338 |
| Any that is shorter than a column of one length | 110 | 290 |
| Any that is shorter than a column of over three digits | 168 | 246 |

One sound book is newly refused and one newly read. No split book is newly read. The 403 have [a sound twin](open-files-that-look-sound.md).

Another made 3,000 pairs of moments, in nine layouts and nine spellings of zones.

| The second row | Before | Now |
| --- | --- | --- |
| Is the wanted moment in another zone | 88 left out | None left out |
| Is yesterday's, in the same zone | 1,159 refused | 500 refused |
| Is yesterday's, and the day alone is wanted | 2,100 refused | 568 refused |

Those that are still refused have a zone after both the clock and the year, as in `Thu Jan 31 22:00:00 2030 PST`, or between the day and the year. To take any word there for a zone would add up `17:00 2030-01-31 draft` and `17:00 2030-01-31 final`.

## Cost

- A quantity of 200 beside an amount of 182 needs `--ignore`, if the column's other numbers all have five digits.
- 17 of the 500 are newly refused, all like `06:00 Jan 31 -8 2030`. They passed only because the year was misread.
