# A reseal left an open night's records under the old key

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a lost disk, `recover --key OLD --reseal` and a restart, the new key opened neither that night's proof nor its positions. Nothing had said so.
- **Cause.** Those records waited for the result, and the wish to reseal was only in memory.
- **Fix.** A record under another key than the chosen one is always due. Recovered openings and positions are sealed again at once. `recover` exits 4 and `doctor` warns while any is left.
- **Test.** `test_a_reseal_covers_an_open_night_or_names_it`.
