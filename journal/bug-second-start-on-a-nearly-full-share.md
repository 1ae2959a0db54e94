# Open: a second start on a new, nearly full shared store holds up all rounds

**Found by** the chaos test: `cargo xtask chaos --seconds 20 --seed 12000102`, in two runs of two.

**How it shows.** One of two hosts returns on an empty shared disk with 136 KiB free. Its ranks stop as *stores missing*, and join again with the loss declared. They then warn that they cannot save the log.
The survivors wait until there is room, where their rounds should fail as *disk*, and `status` lists nobody as short of copies. Nothing is lost.

**Cause.** The first start's state file holds the room. The second must make a file of its own to shut that one out, and a store that has never saved has no [reserve](bug-reserve-takes-the-states-room.md) to spend.

**No fix was tried.** A start that stops before its first save could give its room back.

**Test.** `known_issue_a_second_start_on_a_new_store_on_a_network_needs_room_for_a_second_state_file`.
