# The simulator misread a kept night's fold

- **Found by** the simulator, on new seeds.
- **How it showed.** `seeds kept --handover --largest 7 --from 1026` said that two values of one fold differed by 1.
- **Cause.** The check read the rows in the order of the terms' columns, but they travel in order of precision. So it mixed the digits of different entries, and two zeros that fill a row came out as close values. Nothing had leaked, but it could have missed a mask that did serve twice.
- **Fix.** It reads them as they travel.
- **Tests.** That seed.
