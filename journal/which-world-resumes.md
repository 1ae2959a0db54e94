# Which world resumes a default store

**Decision.** A world gets the open folder of a kept default store if it had that folder before, by name and count, or if the store has only ever had one world
and this one has neither a script nor a `COSCATTER_WORLD`. Otherwise it is refused, unless it is known to have closed. The error gives a command for each thing that it may be.

| option for a world that the open folder does not know | result |
|---|---|
| It takes the folder, and scripts must skip their finished cases | The last release. A script that is run whole gives its first case the second's results. |
| It starts from nothing | A job that is given more steps loses its place. |
| Always refused | Stops the commonest use: one job, resumed with more steps. |
| Refused if the store has seen several *names* | The first idea. A job that is given more steps twice has several names, and a program that loops over its cases has one. |
| **Refused if the store has had several *worlds*: a close, or a world's subfolder** | Chosen. |

## The problem

A script crashed in its second case, and was run again whole with more steps. So both cases had new names, and the first took the open folder:
[24 for 6](second-look-worlds.md). The new test shows it as a count of 3 for 1.

Reading the code gave a second way, with no argument changed. A program runs its cases in one process, so they differ only in their count. It crashes in the second, and
the printed command starts it again. Its first world was given the open folder, on the guess that the program had skipped a case. One that skips and one that repeats make the same call.

**The cost:** a program that does skip, as the manual asked, is now refused once at each such resume. With a `COSCATTER_WORLD` for each case it never is.

## How the user answers

| option | result |
|---|---|
| Give the old name | Offered, but a name is recorded only as a digest, and the last release recorded none. Nor does it help a program whose count differs. |
| Give the open folder as `--store` | The advice until now. A named store outlives its close, so the script's next case would resume it: another wrong sum. |
| A setting that names the folder | All cases of a script inherit it. |
| **Record the answer in the store** | Chosen. `touch` adds the name to the open folder, `mv` renames a world's subfolder, and `mkdir` gives a new world its own. The choice of a folder reads all three already. |

A store of 152685a9 has no names. With no `after-close-N` it has had one world, and resumes as before. With one, it resumes after the `touch`.

## An attempt to break it

A model that had not written the rule ran random scripts of up to four cases, which crashed, missed their joins, were edited, and were resumed by the printed command.
Six of 121 such sequences gave a case another's results, five of them with a `COSCATTER_WORLD` for each case, as the manual asks. Some had not edited anything:
the first case lacked its input and never joined, and the second crashed. So the store had had one world, and gave it to any name.

| option | result |
|---|---|
| Keep it as a limit | The limit said not to put another case in that place, and these users had not. |
| Any name, unless it is a `COSCATTER_WORLD` | Leaves the script whose cases differ in their arguments. |
| **Nor if the rank has a script** | Chosen. A wrapper without `exec` is now refused once when its job gets more steps, or if it changes its folder and is resumed from another. |

Reading gave one more way: a world that had stored nothing stayed among a folder's users, and so got what a later one stored there. Whoever takes an empty folder now removes those names.

## What stays

- A store that has had one world gives it to any arguments, if the launcher starts the program itself or a script does by `exec`. Another case in that place looks just like the same job with more steps.
  A store of 152685a9 gives it to any name.
- A new name that finds the open folder unused, or taken by another world of its launch, starts from nothing. Rank 0 says which results it has left alone.
- A world of one may use one name twice, and a later launch can't tell those two apart.
