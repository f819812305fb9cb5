# The backup that is taken at the upgrade brings old limits back

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A bank restored that backup after it had cut a limit, and its order proposed the old one.

**Cause.** An order of an earlier release trusts the first night that it meets, which after a restore is the newest.

**What is left to try.** Note the known jobs in the migration, before anything is fetched. Its test needs the binary of 0.2.0, and is skipped without it.
