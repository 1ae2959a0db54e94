# Succession: which of two processes is the rank

A rank is started again while its last process may be dead, paused or cut off. The later start must win, and the
other must stop. Safety never hung on this: [founding](founding.md) is safe whichever wins, and its model lets
replaced processes come back. But the launcher watches only the newer process, and so does the user.

## The problem

The first version named each start by its wall clock, and the greater name won. A restart whose clock was behind
noticed that its predecessor claimed to have started in its future, and took a greater name. That rule cut both ways:

- An older process that had never joined saw a successor "from the future", and took the rank back.
- A dead predecessor's last post, arriving late with a greater name, evicted a healthy successor.

The simulator's judge excused both whenever clocks differed, and stopped checking such a run. Without the first
excuse, 6 of `cargo xtask sim --seeds 12000 --weather storm` failed.

## Options

| option | why not |
|---|---|
| Numbers handed out by a seed | A process that was cut off asks later, and gets the greater number. After a restart of the whole job all begin at 0 again, below any process that was left over. |
| The member keeps its seat while it answers | A restart beside a paused process would wait for the timeout, and promise 9 gives it 5 s. |
| Stop any process that was running while an epoch was founded without it | One number in the evidence. But the newer one loses if the older joins first, even with true clocks. |
| **Compare ages** | Chosen. None of the others was built. |

Every process knows how long it has run, and so does whoever has held its card. An age in a message is a lower bound,
since only the time in transit is missing. So *a rival that is older than I am* is a proof, and the newer process is
always the one that can have it. The rest follows from that (`commit/succession.rs`):

- A claim takes a seat only if it names the holder as settled with. A late post names nobody, and is refused.
  A restart pays one more exchange of posts.
- A process without a proof challenges the rival, who answers with its own. If there is no answer within 1 s, the
  process yields to a rival that has joined, and passes one that never did.
- Between two members of one history, the later epoch wins, with no ages at all. A frozen virtual machine can't tell its own.
- Names still order the channels. A winner with a lesser name takes a greater one, now even after it has joined:
  it seals its epoch, and the job sees a restart.

## What the simulator found in it

Each line is from `--weather storm`, with the excuses gone. Failures fell from 45 in 8,000 seeds to 1 in 60,000.

| what showed | cause | cure |
|---|---|---|
| No founding ended | A survivor dropped the frames of a restart with a lesser name. The seed refused the dead one's claim, and told only the dead one. | Tell the holder too, when another rank holds a greater name. |
| The same | A rank kept the claims that it had refused as they were, so their ages stood still. | They age too, and are announced. |
| The same | A roll call under a lower ballot was dropped unread. | Its rank 0 is questioned. |
| The same | An age was too great to yield to, and too small for a proof, for ever. | A time limit. |
| The older won | Our first cure for that took the sender's word for who was older. A delayed post had made the receiver look younger. | Never. |
| The newer stopped | A dead member's age was hearsay, from a post that had been a second on its way. | Only a rank that saw the rival join can make a process yield. |

**What can't be cured.** If two starts are closer than a post is slow, no message shows which was the first. We
had hoped to need no wall clock at all, but seed 15057 (starts 170 ms apart, a congested link) failed with true clocks,
which the first version got right. So wall clocks decide between starts less than half a second apart, by the ages
as they arrive. The judge lets either win if clocks differ and the starts are within 1 s, and goes on checking the run.
