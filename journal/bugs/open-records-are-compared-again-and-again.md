# On very slow links, records are compared for longer than the simulator allows

- **Found by** the campaign on release 7, in `seeds all --handover --largest 5 --from 8520142 --count 1`: "messages never cease". It is known issue 170.
- **How it showed.** The second epoch has links of 1.5 s with up to 6 s of jitter. After its last result, parties 1 and 2 went on asking party 3 for summaries, listings and pieces of records.
  The messages do cease, 345 s after the result, and the run needs 30 s of silence within 300 s. With that limit raised for a trial, all four epochs pass every other check.
- **Cause.** Three things multiply.
  - Bank 3 is a lying keeper in the first epoch, and floods its peers with records of about 200 nights that never were. A summary of the store then has 13 pages, since a simulated page has 16 nights. A real one has 512.
  - Each page names the start of the next, so a comparison takes one round trip for each, even where nothing differs. That is about 120 s on these links.
  - Bank 3 is honest in the second epoch, and gets that junk back from its peers as records of its own. Whenever a comparison that brought it some ends, it invites all peers to compare again (`invite_all`).
    It did so three times. A peer that is comparing hears of an invitation only afterwards, and then starts again from the first page.
- **Wrong guess.** We suspected the latest changes to deposits, pursuits, restless members and early votes. The late messages belong to none of them, and release 6 has the same invitations.
- **Fix.** None, and the checker's limit stays as it is. It costs only time and small messages. A summary of only the nights that have changed would mend it, but that changes a format, and release 7 is frozen.
  [Earlier seeds](open-very-slow-links-miss-the-limits.md) missed the same limit while they fetched records.
- **Test.** `members_that_compare_a_flood_of_records_on_very_slow_links_fall_quiet_in_time` is expected to fail.
  In 0.6.1 the seed itself passes, by a shift of timing and not by a fix: 15 of 48 other timings of its second epoch still fail. So the test tries several.
