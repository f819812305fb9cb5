# Which tables a series runs on

Tables, reviews and banks' copies outlived the terms that they were given for, and each move between terms had to remember to clear them. A model acting as a tester found six ways from there to a wrong certified result.

## The rule

1. Tables carry the declarations that read them, and the members if they go along `bank`. They count only under a program and a roster with the same.
2. Reviews and waiting publications end with their terms. New terms start from an empty series, and name what comes across: the reviewed tables if there is still a publisher, and the publication in force if it is the same one.
3. t+1 like copies that come with new terms replace both, until their first night opens. A later review ends copies that still wait for their terms.
4. Reviewed tables do not cross into another currency, or into another program with which t+1 banks gave others.
5. A publication is measured against the reviewed tables, by labels, whenever either they or the terms change. Only a night on those reviewed tables is a baseline. If it fails, the reviewed tables run alone.
6. A night keeps its version, unless t+1 banks cannot approve it.

## Options that lost

| Option | Why not |
| --- | --- |
| Clear all tables at each change of terms | A new reader or holiday limit would stop the nights until a review |
| Convert tables to a new scale or order of axes | It cannot tell a changed type from a changed unit. Banks give the file again |
| Put the currency in the tables | A publisher names none. The check reads it from the terms that the tables were reviewed under |
| Let a night's opening end waiting copies | A change of level that takes two days would then run on the old groups |
| Put a review in force alone, and then check the publication again | A night could be fixed between the two, on older limits. One vote now says both, and t+1 of its quorum keep the publication |
| Fix every unopened night again at each review or epoch | Approvals would move while a quorum may still open the old version. With t+1 refusals it has no quorum |
| Ration new groups as well as rows | The cost of a row depends on the program. Each node asks its own means instead |

## What 0.4.0 leaves

Its state does not say where reviewed tables came from, and it took publications that today's rules would not. Two designs judged that at the switch, and both stopped sound series or changed their tables. Now a review is judged before the vote, and a publication both then and on the final state.

1. `upgrade stage` refuses until the state proves that the review was given under the terms in force, and the version passes today's measure: see `series/doubts.rs`.
2. A sound review stays so until the terms change, which takes a quorum's new orders. The probe notes the bank's orders, and any other fails its test run: see `upgrade/series.rs`.
3. So a running series crosses with its review. No night takes its publication until a quorum has measured that. If it fails, nights wait for a review, a sound publication or t+1 new copies. A night that was due [is built again](bugs/series-switch-keeps-a-due-nights-tables.md).
4. One with no version or no quorum of orders has no nights to miss, and keeps its review only with proof. Terms that change after the test run are such, as 0.4.0 takes no version then.

| Option | Why not |
| --- | --- |
| Drop only the reviews that show a bug's trace | It was built first. A later publication or order wipes the trace out, and sound histories have it too |
| Ask for the proof again at the switch, and measure again | It was built second. Proofs fade with plain use, and a failed measure brought older limits back |
| Have the test run ask for the proof | 0.4.0 gives it no state, and only that release's rules can replay its log |
| Note the terms, and not the order | Terms can go to a fixed catalogue and back, which revives the dropped tables |
| Drop every review | All nights would stop at the switch |
| Keep every review, and warn | Wrong tables would go on showing totals |

Tables of the banks' own program name no declarations. They go on under programs that declare alike, and no new publication or review may lack them.

Two cases equal a sound state.

- Group limits that passed unmeasured under a share above 0% equal those that the publisher could have reached night by night.
- A publisher whose copy of the program read 1000 as an integer signed the same bytes as one that read 10.00 as a decimal. No member has its file or its program, so any rule treats both alike: `release_5_signed_the_same_for_tables_at_a_wrong_scale_as_for_sound_ones`. To stop both would cost every sound series of that kind its nights. A review before staging would show the figures, but says nothing of the next day's publication. A model that did not write this argument has checked it.

What 0.4.0 puts in force after the last staging [can only be waited on](bugs/series-late-publication-crosses-the-switch.md).

## The check

`tests/processes/test_series_model.py` plays random histories on real nodes against `series_model.py`. A model that had not written the rule wrote that from the manual, after it had read the code as a tester. Its publishers are members, and it has no new cells or filers.
