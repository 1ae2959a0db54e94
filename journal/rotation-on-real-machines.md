# The rotation on real machines

Each question is written before its machines are borrowed.

## First question: what does a step cost two cores, once nobody keeps step?

One machine shows no gain from [the rotation](rotation.md): its cores are pooled, a packet costs little there, and its ranks do not take turns in one cache.
On real hosts our code took 2.5 times the trial's processor time, and one machine gives 1.4. Only the real job's fan-out on two cores can say where the rest goes,
and whether senders that drift keep 256 links full. We run the rotation, the trial and 05218b91 in turn on 256 machines, and profile three hosts.
