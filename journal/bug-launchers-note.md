# A launcher's note came too late, or said too little

**Found by** outside tests of moves and of the operator's commands, under random faults. Nothing was lost.

| how it showed | cause | fix |
|---|---|---|
| An absorber with half of the voters rebooted as its share joined. Nobody started that rank again. | The launcher noted a rank only once it had heard it join. | It notes the rank before it starts it, and strikes it out if it gives it back. |
| With the note, it took that rank back only after the timeout. | A voter sees closed ports only on its own rail. | One missed ping will do for a process whose launcher says that it has stopped. |
| One spare had replaced another. At a resume both started the rank, and one process was left over. | Each was told that the rank was absent. | A starting job asks only the launcher that names the latest process, unless that falls silent for 30 s. |
| A spare rebooted while the last seed's host was being taken over. It never found the job, which needed its ranks. | The job meets elsewhere only from the next epoch on. | A launcher that has taken ranks notes the voters too. |

**Tests.** `bindings/tests/test_moves_notes.py`.

**What stays,** by reading. A taken rank that is started again in place is still noted only once it has joined. And two spares that start their ranks because no seed answers do not hear of each other.
