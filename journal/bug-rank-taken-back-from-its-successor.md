# A spare took a rank back from a successor that was alive

**Found by** one failure of `test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn` on a loaded machine.

**How it showed.** Three hosts returned together, without leases. A spare started one of its two superseded ranks again, which shut out the returned one. The job went on, but that rank stayed on the spare.

**Cause.** A released member stops after a second. If no roll call had its successor by then, the voters saw only a closed port. So the old launcher took the rank back a second later, or a spare took the host as lost.
The simulator shows both if the successor is paused just after it has asked. That a stall of 2 s caused the one real failure is inferred: 60 further runs under load passed.

**Fix.** The voters hear of every question for a seat. After the last one, they leave the rank to the asker for the timeout plus 3 s, or until a roll call has a successor.

**Test.** `no_launcher_takes_a_released_rank_from_a_successor_that_is_slow_to_reach_the_roll`, which failed before. `a_released_rank_is_taken_back_if_its_successor_dies_before_any_roll_call` bounds the cost.

**Cost.** If the asker dies in that moment, or the member dies soon after it has refused one, the rank is started again up to so much later.

**Wrong guesses.** The first test paused the successor when the old process stopped, but it had long joined by then. One scene still failed with the fix, and a longer wait did not help: its released process had been the only seed, so the successor could reach nobody. It now releases another rank.
