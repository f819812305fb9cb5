# What is still wrong with a bank's records

**Found by** testers (models), on real processes. **All are open.**

| Row | Cause | Suggested fix, not tried |
| --- | --- | --- |
| 67 | A draft's figures are gone, so its positions are not sealed again | Take them from the node's copy of that book |
| 67 | `Outcome::judge` cannot tell whether a record under the present key is on the disk | Have the node say so |
| 67 | A leaver's sealed books are listed only once its records are current. This has no test | List them first |
