# A permit is reserved for one store, and spent where it lives

**Rank 0 reserves the permit for its store before it saves the first epoch. A launcher that has drawn the id records the use in its own memory too.
A temporary store's close makes the folder `after-close-N`, and a permit serves a world once for each N.** This mends what [the second look](second-look-job-id.md#what-stays) had left.

| two starts of one id, in two subfolders | finding | chosen |
|---|---|---|
| each reads the permit as it opens its store, and spends it after its save (before) | a second history, in 7,723 states of the model | no |
| an exclusive mark before the save | a crash strands a new job, in 90 states | no |
| a lock from the opening to the spending | a second history, in 40,907 states: one saves and dies, the other begins, and the first resumes | no |
| a durable reservation that names the store, then the save, then the spending | none, in 595 and 218,379 states for 1 and 2 ranks with two starts at once, and in 707,976 for 3 ranks with one | yes |

The reservation is a folder with one empty file, which is renamed into place. No rename replaces such a folder, so it is exclusive and has its content from the first moment.
A file that is made exclusively and then written would be empty after a crash. A symbolic link would do, but not on CIFS. The store is named by its id, which its promise has already saved, so it may be moved.

## A launcher that has drawn the id

It is a permit itself, so a deleted store took the mark and left the permit. Restarted ranks then began again.

| option | what goes wrong | chosen |
|---|---|---|
| only a rank 0 that has not been restarted has the launcher's permit | a crash before the join strands the job | only where a container hides the ledger |
| the launcher writes the permit before it starts the ranks | a refused start changes the folder | no |
| the ledger records that the id was written | a script that clears its store between named cases is refused | no |
| the ledger records each world's beginning | nothing known | yes |

## A store that outlives its close

A rank that is killed in a close leaves its store. A resumed script then repeated the closed world on it, and stopped.

| option | what goes wrong | chosen |
|---|---|---|
| rank 0 removes the mark at a close (before) | nothing says that the store is out of date | no |
| that, and any rank makes `after-close-N` | if rank 0 is the one that was killed, the world has a new folder and no permit | no |
| any rank makes `after-close-N`, and N is part of the mark's name | nothing known. The ledger need not forget either | yes |

## Two things that came back

- **A whole live job keeps its seats against a younger history.** That check had been deleted, since no second history can begin. A copied permit still begins one, and the job then stopped for it.
  To let the older history win without a roll call would be shorter, but a paused leftover could then end a job that has run for hours.
- **A rank that is refused its store tells the others,** as one that lacks memory does. Launchers on other machines had waited out the join's timeout. The refusal now takes 2 s.
