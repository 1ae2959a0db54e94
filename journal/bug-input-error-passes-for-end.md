# A reset of rank 0's input passed for its end

**Found by** a test of the clients. [Our own fix](bug-input-through-a-socket.md) had caused it.

**How it showed.** Under `--max-restarts`, the input was a TCP connection that was reset halfway. Half of it was committed, with the exit code 0.

**Cause.** The launcher handed the socket on through a pipe, and closed that after any error.

**Fix.** A socket is handed on through a socket, which is reset at the same place for each start. If the kept input cannot be given again, the launcher ends the job.
Ending the job at every reset was not chosen: most programs never read that far, and a logout can reset their input.

**Tests.** `test_each_start_of_rank_0_gets_the_reset_of_its_input_and_no_end`, which fails without the fix. A failure of the kept input has none.
