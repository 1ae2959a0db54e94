# A start that is refused can first oust a block's last holder

**Found by** reading the rules for spares, and by the simulator's drains.

**How it showed.** A spare's rank joins after its lease has ended, or replaces a rank that was started by hand. If the partner has no copy just then, the only one was given up.

**Fixed.** The loss: [no epoch begins without a block's last holder](bug-restart-on-replaced-stores.md), so the late rank stops. `a_late_start_beside_the_last_holder_of_a_block_stops_and_loses_nothing` stages it.

**Open.** Ages settle the seat before that check, so the holder has stopped as *superseded* by then. `coscatter run` starts it again on its store. With any other launcher the job waits until an operator does.
`known_issue_a_start_that_stops_for_missing_stores_has_already_ousted_the_process_that_has_them` shows it. For that reason the simulator's launchers still deal no further fault while a spare has a rank to start.

**Not tried.** A newcomer on another store could hold back until the leader has leased it the seat, as a returning launcher does.
