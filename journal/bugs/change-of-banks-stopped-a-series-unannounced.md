# A change of banks stopped a series, and nothing said so before

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A program had a table over `bank`. After the switch its order approved nothing, and `submit` denied an approval that the bank had given.

**Cause.** Such a table has no row for a newcomer, so the job cannot run. Nothing tried the bank's jobs with the new members.

**Fix.** `roster approve` does, and names each that stops. `submit` gives the true reason. No design can keep such a job running, as only the banks can give the new row.

**Test.** `test_a_bank_is_told_which_of_its_jobs_a_change_of_banks_stops`.

**Cost.** A change of members compiles each of the bank's jobs once more.
