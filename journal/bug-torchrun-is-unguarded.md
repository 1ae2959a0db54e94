# Open: two refusals do not hold under `torchrun`

**Found by** a test of [the fixes](bug-cases-share-a-named-store.md) to identities.

**How it showed.** A script's second unnamed case resumed the first one's named store, and ranks behind `env -i` summed alone.

**Cause.** Neither guard takes effect under this launcher.

**Fix.** None was tried.

**Test.** In `bindings/tests/test_open_bugs.py`, and expected to fail.
