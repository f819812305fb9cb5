# Of a name with two addresses, one never got a patient dial

- **Found by** a model acting as tester, from reading.
- **How it showed.** Only in the test. If that address alone answers, and over a round trip of more than 6 s, no dial to it comes up.
- **Cause.** Dials take the addresses in turn, and only every second dial waits longer.
- **Fix.** Dials are counted for each address. The addresses are sorted first, since a resolver that rotates them could undo the turns.
- **Test.** `each_address_of_a_name_gets_patient_dials`.
