# Launchers with commits still let a job begin from nothing

**Found by** an outside test of [the first fix](bug-resuming-job-loses-to-empty-seeds.md), and by reading that.

**How it showed.** Spares had the job, and the seeds' hosts started on empty disks. Those committed from step 1, though a spare's launcher was up:

| when | cause |
|---|---|
| The program took 3 s or more to load. | The launcher fell silent once it had started its ranks. |
| The spares' ranks had crashed, and were loading again. | Only a new launcher looked for commits. |
| A rebooted spare had heard the job's last ranks before they died. | Any reply of a running job made it forget its commits. |
| The spare's states were damaged. | That counted as no commits. |

And an absorber that met such a new job struck its taken ranks from its note, so the old job did not resume.

**Fix.** A launcher tells the seeds of its commits for as long as a taken rank that may have some is stopped or loading, until it joins or the job has another process for it.
A job of another history has no say in the note.

**Tests.** All of `test_moves_fresh_starts.py`, with real processes. All five cases failed before.

**Cost.** A launcher makes offers while such a rank loads.

## Leads that led to no change

- Loops of three cases with a takeover in each pass, on emptied stores, on subfolders and on default stores.
- A rank never forgets that it has heard of commits. So a fresh job stops even if the old spare is ended meanwhile, and must be started again. To forget would lose to a spare that reboots.
- A launcher whose rank was superseded does not speak of that store, which the job has replaced. If it did, a move just before a case's end could make it stop the next case. This was not run.
