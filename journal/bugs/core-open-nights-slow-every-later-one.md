# Nights that one bank kept open slowed every later night

- **Found by** reading, and then shown on real processes by a model acting as a tester.
- **How it showed.** One bank filed in 400 nights that the others left empty. A later night of 100 layers then took 23 s in place of 0.3.
- **Cause.** Each parked session kept requests for the next books waiting at every peer. They took the 256 places that are looked at on every turn, so a running night's requests were looked at only every 100 ms or more.
- **Fix.** A parked session asks for a book only once the log names it.
- **Test.** `a_parked_session_asks_for_no_book_until_the_log_names_it`.
- **Cost.** A book for a parked night gets its receipt a round trip later.
- **Left.** Such nights still stay until a quorum cancels them, and each turn looks at every one. With 400, the same night took 3.8 s in place of 0.9, on a loaded machine.
