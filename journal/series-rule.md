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

Its state does not say where reviewed tables came from. A review crosses the switch only if the state proves that it was given under the terms in force: see `series/doubts.rs`. `upgrade stage` refuses until it does, so banks review before the switch, and no night waits.

| Option | Why not |
| --- | --- |
| Drop only the reviews that show a bug's trace | It was built first. A later publication or order wipes the trace out, and sound histories have it too |
| Drop every review | All nights would stop at the switch |
| Keep every review, and warn | Wrong tables would go on showing totals |

Every publication in force is measured again. Tables of the banks' own program name no declarations. They go on under programs that declare alike, and no new publication or review may lack them.
Two cases equal a sound state. One is group limits that passed unmeasured under a share above 0%, which the publisher could also have reached night by night. The other is tables that the publisher's copy of the program read at another scale, which is a [known issue](../docs/known-issues.md).

## The check

`tests/processes/test_series_model.py` plays random histories on real nodes against `series_model.py`. A model that had not written the rule wrote that from the manual, after it had read the code as a tester. Its publishers are members, and it has no new cells or filers.
