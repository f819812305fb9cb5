# Filers, readers and publishers of 0.4.0 never got this version's fixes

**Found by** a tester (a model), on real processes. After the new wheel and the switch, a filer's folder still ran 0.4.0, which salts its labels by the key alone and misreads some books.
A filer also exited 6 once a night had the new guard on group limits, and no bank could review the tables that a publisher gave for a program of its own.

**Cause.** Release 6 said that it serves the clients of release 5, although the clearing job's text and a publication's tables had changed. A folder moves only when its release is no longer served.

**Fix.** Release 6 serves only its own clients. The programs of 0.4.0 already warn while such a release is staged, and after the switch run the newer binary, or exit 7 and send nothing.
To go on serving them, and move only those folders whose wheel is new, would have let the others' misread books be certified.

**Test.** `test_a_series_and_its_outsiders_go_on_and_nothing_is_lost`.

**Cost.** Each outsider must install the wheel of 0.5.0 by its first night after the switch. It can do so at any time before.
