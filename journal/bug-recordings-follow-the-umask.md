# Recordings could be changed by other users

**Found by** a test of the settings.

**How it showed.** Under the umask 0 they had the mode 666.

**Cause.** They were made with the default mode.

**Fix.** Their files get 600, and new folders 700, as a store's do.

**Test.** `test_a_recording_is_private_under_any_umask`, which fails on release 0.2.0.
