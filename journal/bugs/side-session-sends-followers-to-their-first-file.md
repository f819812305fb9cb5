# A session of another program sent the followers back to their first catalogue

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The banks ran another program under the night's name with `-stress` added. The next night fell back on the file that the followers had given at first, and a breach was certified as none.
- **Cause.** An order took the newest session of its series for last night, and only then asked whether that fitted its program. If not, it acted as on its very first night.
- **Fix.** Last night is the newest session of the series that fits, and only such a one is saved. A follower that gives no job takes that of the newest plainly named night.
- **What failed.** A side session of the same program still [counted as last night](what-if-session-becomes-last-night.md).
- **Test.** `a_session_of_another_program_is_not_last_night`.
- **Cost.** An order whose program is new reads up to 64 earlier results to find that none fits.
