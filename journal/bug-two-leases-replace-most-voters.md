# Two leases together replaced most voters

**Found by** a record of clients' requests under random kills, with spares.

**How it showed.** A host was killed while another, with a lease for its return, was loading its program. A spare got a second lease. The new ranks shut out a voter, and all stopped as *stores missing*.
No majority was left for another lease. Two returns at once were refused in the same way, with no fault at all.

**Cause.** Leases were kept apart by ranks and holders, but not by voters.

**Fix.** It has three parts, on top of [the rule for one lease](bug-move-beside-a-lost-host.md).

| when the host is lost | what happens |
|---|---|
| never | No voter records leases that together have half of the voters. |
| before the successors start | The drain or the return is revoked. The takeover follows once its launcher has ended them. |
| too late for that | Their predecessors' launcher starts those again on their stores. They vote for the takeover by post, and the first voter that still runs polls in the leader's place. |

The first two alone only narrow the gap: a silent host is missed after a whole timeout, and most programs start sooner. It would also close if a successor
[shut out nobody before it could join](bug-refused-start-ousts-a-holder.md), which was not tried. The third part also serves a job in which a voter crashes while a host is lost.

**Guessed wrongly.** The directory's newcomers were taken for all restarted voters. Those that rank 0 has enrolled are not among them, and eight of 100 seeds still hung.
And two restarted voters each kept the lease of another failed poll, so that they never voted together. They are now told which moves were given back.
The new polls also kept a rebooted absorber from starting its share again, so they leave out a host whose launcher is heard.

**Tests.** `two_hosts_with_most_voters_return_one_after_the_other`, `a_return_that_has_its_lease_gives_way_to_a_takeover_that_needs_its_voter_or_its_holder`,
`a_host_is_taken_over_that_is_lost_just_as_a_return_shuts_out_a_voter` and `a_restarted_voter_gives_away_a_host_only_if_it_misses_that_host_too`.

**Cost.** A move that gives way starts its program twice. The third case [is slow](bug-late-takeover-in-a-move.md), and no round fails meanwhile.

The case of two returns was repeated without its demand that both have a lease at once. The scenes of these three pages were not run on the old code: only the mix's seeds and the original cases were seen to fail.
