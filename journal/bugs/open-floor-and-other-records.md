# What is still wrong with a bank's records

**Found by** testers (models), on real processes. **All are open.**

| Row | Cause | Suggested fix, not tried |
| --- | --- | --- |
| 67 | A leaver's sealed books are listed only once its records are current. This has no test | List them first |
